"""A change of the schema that failed leaves nothing on the connection, which all clients share."""

import pytest

JAM = "INSERT INTO stock VALUES ('jam', 1)"
ALL = "SELECT * FROM stock"


def batch(sql):
    return {"type": "batch", "batch": {"steps": [{"stmt": {"sql": sql}}]}}


def fail(till, sql):
    [result] = till.send(batch(sql))
    assert result["step_errors"][0]


@pytest.mark.parametrize("end", [[], ["COMMIT"]])
def test_a_change_that_failed_is_gone(till, end):
    till.run("BEGIN IMMEDIATE")
    fail(till, "ALTER TABLE stock ADD z DEFAULT 1 CHECK(z > 5)")
    assert till.run(*end, JAM, ALL)[-1] == [("tea", 10), ("jam", 1)]


@pytest.mark.parametrize(
    "end",
    [
        [batch("ROLLBACK")],
        [batch("ROLLBACK TO before")],
        [batch("INSERT OR ROLLBACK INTO stock(item) VALUES ('tea')"), batch("BEGIN")],
        [{"type": "close"}],
    ],
    ids=["rollback", "savepoint", "conflict", "close"],
)
def test_so_is_an_earlier_one_that_is_then_rolled_back(till, end):
    till.run("BEGIN IMMEDIATE", "SAVEPOINT before", "ALTER TABLE stock ADD vat")
    fail(till, "ALTER TABLE stock RENAME count TO item")
    assert till.run(ALL) == [[("tea", 10, None)]]
    till.send(*end)
    assert till.run(JAM, ALL)[-1] == [("tea", 10), ("jam", 1)]
