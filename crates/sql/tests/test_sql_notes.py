"""`fencepost_note()`."""

import json

import pytest
from hrana import HTTP, SELL, SHOP, TEA, SqlError, naming

NOTE = "SELECT fencepost_note('by maria')"


def notes(stream):
    """Those of the commits after the first."""
    with HTTP.open(f"{stream.node}/v1/volumes/{stream.volume}/commits?after=1") as answer:
        return [commit.get("note", "") for commit in json.load(answer)["commits"]]


@pytest.mark.parametrize(
    "requests",
    [
        [[NOTE, SELL]],
        [[SELL, NOTE]],
        [["BEGIN", "SELECT fencepost_note('draft')", SELL, NOTE, "COMMIT"]],
        [["BEGIN"], [NOTE], [SELL], ["COMMIT"]],
        [[NOTE, "BEGIN IMMEDIATE"], [SELL], ["COMMIT"]],
        [["BEGIN", naming(7), NOTE], ["COMMIT"]],
    ],
)
def test_a_note_goes_with_one_commit(till, requests):
    for request in [*requests, [SELL]]:
        till.run(*request)
    assert notes(till) == ["by maria", ""]


def test_a_note_ends_with_its_transaction(till):
    till.run("BEGIN", NOTE, SELL, "ROLLBACK", SELL)
    till.run("BEGIN", NOTE, "COMMIT")
    till.run(NOTE, "DELETE FROM stock WHERE item = 'rice'")
    till.run(SELL)
    assert notes(till) == ["", ""]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
@pytest.mark.parametrize("end", [[], ["ROLLBACK"], ["COMMIT"]])
def test_a_note_does_not_hide_the_error_that_rolled_its_sale_back(
    till, cluster, volume, begin, end
):
    cluster.make_busy(volume)
    before = notes(till)
    till.run(begin)
    with pytest.raises(SqlError, match="SQLITE_CONSTRAINT"):
        till.run("INSERT OR ROLLBACK INTO stock SELECT * FROM stock", NOTE, *end)
    till.run("BEGIN", SELL, "COMMIT")
    assert notes(till) == [*before, ""]


def test_a_note_that_cannot_be_saved_is_refused(till):
    for arguments in ["printf('%.1025c', 'x')", "x'ff'", "", "'a', 'b'"]:
        with pytest.raises(SqlError, match=r"INVALID.*at most 1024 bytes"):
            till.run(SELL, f"SELECT fencepost_note({arguments})")
    with pytest.raises(SqlError, match="needs a commit"):
        till.run(NOTE)
    assert till.one(TEA) == 10


@pytest.mark.parametrize(
    "statements",
    [
        ["BEGIN", NOTE, SELL, "COMMIT", SELL],
        [SELL, "BEGIN", NOTE, SELL, "COMMIT"],
        ["BEGIN", NOTE, "COMMIT", SELL],
        ["BEGIN", NOTE, SELL, "COMMIT", "SELECT fencepost_note('another')", SELL],
    ],
)
def test_a_transaction_with_a_note_shares_its_commit_with_no_other(till, statements):
    with pytest.raises(SqlError, match=r"INVALID.*a request of its own"):
        till.run(*statements)
    assert till.one(TEA) == 10
    till.run(TEA, "BEGIN", NOTE, SELL, "COMMIT", TEA)
    till.run(SELL, SELL)
    assert notes(till) == ["by maria", ""]


@pytest.mark.parametrize("begin", ["BEGIN", "BEGIN IMMEDIATE"])
@pytest.mark.parametrize("was_deleted", [False, True])
def test_the_transaction_that_makes_a_volume_may_have_a_note(cluster, stream, begin, was_deleted):
    till = stream()
    if was_deleted:
        till.script(SHOP).run(SELL)
        cluster.run("delete", till.volume)
    till.run(begin, *SHOP.split(";"), NOTE, "COMMIT")
    assert till.one(TEA) == 10
