"""The package's tokenizer, against SQLite itself, on seeded random text."""

import random
import sqlite3
from contextlib import closing

import pytest

from fencepost._statements import _PIECE, foreign_keys_setting, last_name, parameter_names, split

FRAGMENTS = [
    *" \t\n\r\v\f\xa0\u3000\ufeff\u093e\x01'\"`[]();,.\\-+*/<>=!|&~?:@$#01eExfaé€",
    *["--", "/*", "*/", "''", "->", "::", "1e", "0x", "X'", "a_", "end", ":a("],
]


def first_token(db: sqlite3.Connection, sql: str) -> str | None:
    """SQLite names the token that it cannot take, and here it can take none but a semicolon."""
    try:
        db.execute(f"EXPLAIN COMMIT TRANSACTION[t]{sql}")
    except (sqlite3.Warning, sqlite3.ProgrammingError):
        return None
    except sqlite3.OperationalError as error:
        message = str(error)
        return message[message.index('"') + 1 : message.rindex('"')]
    return None


def test_each_token_is_the_one_that_sqlite_reads() -> None:
    rng = random.Random(1)
    with closing(sqlite3.connect(":memory:")) as db:
        for _ in range(10_000):
            sql, end = "".join(rng.choices(FRAGMENTS, k=rng.randrange(1, 12))), 0
            for piece in _PIECE.finditer(sql):
                if piece[1]:
                    ours = None if piece[1] == ";" else piece[1]
                    # Versions differ on where a number with an underscore or an x ends.
                    if not (piece[1][0] in ".01" and {"_", "x", "X"} & set(piece[1])):
                        assert ours == first_token(db, sql[end:]), sql
                    end = piece.end()
            assert first_token(db, sql[end:]) is None, sql


def test_a_script_is_cut_into_its_statements() -> None:
    statements = [
        "SELECT 'a'';\n;', \"b;\", `c;`, [d;], $a(;');",
        "\n\ufeffCREATE TRIGGER t INSERT ON a BEGIN SELECT CASE WHEN 1 THEN 2 END; END;",
        ";",
        "explain create temp trigger t INSERT ON a BEGIN SELECT 1; /* ; */ end ;",
        " END;",
        "SELECT 1 -- ;",
    ]
    assert list(split("".join(statements))) == statements


@pytest.mark.parametrize("name", ["ग्राहक", "cafe\u0301s", "price€", "a$b", '"a""b"', "[a']"])
def test_a_name_is_read_whole(name: str) -> None:
    with closing(sqlite3.connect(":memory:")) as db:
        db.execute(f"CREATE TABLE {name}(a)")
        [(stored,)] = db.execute("SELECT name FROM sqlite_master")
    assert last_name(f"DROP TABLE main.{name};") == stored


def test_a_parameter_and_a_setting_are_read_whole() -> None:
    assert parameter_names("SELECT a$b, :नाम, @x, ':y' -- :z") == {"नाम", "x"}
    assert foreign_keys_setting("PRAGMA foreign_keys==off") == "== OFF"
