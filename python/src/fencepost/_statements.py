"""The little of SQL's grammar that the connection needs: where a statement ends, and its verb."""

import re
from collections.abc import Iterator
from itertools import islice

_COMMENT = r"--[^\n]*|/\*.*?(?:\*/|\Z)"
_QUOTED = r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]"""
_TOKEN = re.compile(rf"[\s;\ufeff]+|{_COMMENT}|({_QUOTED}|\w+|.)", re.DOTALL)
_PARAMETER = re.compile(rf"{_COMMENT}|{_QUOTED}|[:@$]([\w$]+)", re.DOTALL)
_SEMICOLON = re.compile(rf"{_COMMENT}|{_QUOTED}|(;)", re.DOTALL)

CHANGES_ROWS = ("INSERT", "UPDATE", "DELETE", "REPLACE")
CHANGES_SCHEMA = ("CREATE", "DROP", "ALTER")
ASKS = ("SELECT", "VALUES")
CONTROLS = ("BEGIN", "COMMIT", "END", "ROLLBACK", "SAVEPOINT", "RELEASE")


def verb(sql: str) -> str:
    """The first keyword, after any `WITH name(columns) AS (query), ...`."""
    tokens = tokens_of(sql)
    last, depth = next(tokens, ""), 0
    if last != "WITH":
        return last
    for token in tokens:
        if depth == 0 and last == ")" and token not in (",", "AS"):
            return token
        last, depth = token, depth + (token == "(") - (token == ")")
    return ""


def drops_table(sql: str) -> bool:
    return list(islice(tokens_of(sql), 2)) == ["DROP", "TABLE"]


def ends_transaction(sql: str) -> bool:
    first, *rest = list(islice(tokens_of(sql), 4)) or [""]
    return first in ("COMMIT", "END") or (first == "ROLLBACK" and "TO" not in rest)


def has_returning(sql: str) -> bool:
    return "returning" in sql.lower() and "RETURNING" in tokens_of(sql)


def last_name(sql: str) -> str:
    """Without its quotes."""
    name: str = [word for word in _TOKEN.findall(sql) if word][-1]
    return name.strip("'\"`[]")


def foreign_keys_setting(pragma: str) -> str:
    """What follows the name in a `PRAGMA foreign_keys`, such as `= OFF`. Empty for any other."""
    words = list(tokens_of(pragma))[1:]
    name, *rest = (words[2:] if words[1:2] == ["."] else words) or [""]
    return " ".join(rest) if name.strip("'\"`[]") == "FOREIGN_KEYS" else ""


def tokens_of(sql: str) -> Iterator[str]:
    return (match[1].upper() for match in _TOKEN.finditer(sql) if match[1])


def parameter_names(sql: str) -> set[str]:
    return set(_PARAMETER.findall(sql)) - {""}


def assigns(sql: str) -> bool:
    return "=" in _TOKEN.findall(sql)


def quoted(text: str, mark: str = '"') -> str:
    return mark + text.replace(mark, mark * 2) + mark


def split(script: str) -> Iterator[str]:
    # The DB-API driver uses the rest of this module, and must work without `sqlite3`.
    import sqlite3

    start = 0
    for semicolon in _SEMICOLON.finditer(script):
        if semicolon[1] and sqlite3.complete_statement(
            statement := script[start : semicolon.end()]
        ):
            start = semicolon.end()
            yield statement
    yield script[start:]
