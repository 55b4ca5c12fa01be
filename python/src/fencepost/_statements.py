"""What SQL's text says about a statement."""

import re
import sqlite3
from collections.abc import Iterator
from typing import Literal

_QUOTED_OR_COMMENT = re.compile(
    r"""'[^']*'|"[^"]*"|`[^`]*`|\[[^]]*]|--[^\n]*|/\*.*?\*/|[;\ufeff]""", re.DOTALL
)
_WRITE = re.compile(r"\s*(WITH\b.*\b)?(INSERT|UPDATE|DELETE|REPLACE)\b(?!\s*\()", re.I | re.DOTALL)
_PARAMETER = re.compile(rf"({_QUOTED_OR_COMMENT.pattern})|\?\d*|[:@]\w+|(?<![\w$])\$\w+", re.DOTALL)
_QUERY = re.compile(
    r"\s*(SELECT\b|VALUES\b|WITH\b|PRAGMA\b(?!.*(=|fencepost_|(user_version|application_id)\s*\()))",
    re.I | re.DOTALL,
)
_MARK = re.compile(r"\s*PRAGMA\s+(?:main\s*\.\s*)?(user_version|application_id)[\s;]*", re.I)
_REPORT = re.compile(r"\s*PRAGMA\b[^=]*\bfencepost_(error|confirm)\b", re.I)
_ROLLBACK = re.compile(r"\s*ROLLBACK\b(?!.*\bTO\b)", re.I | re.DOTALL)
_DEFINITION = re.compile(
    r"\s*(CREATE|DROP|ALTER|ANALYZE|REINDEX|SAVEPOINT|PRAGMA\b.*\b(user_version|application_id))\b",
    re.I | re.DOTALL,
)
_COPY = re.compile(
    r"\bCREATE\s+(TEMP(ORARY)?\s+TABLE\b|TABLE\s+(IF\s+NOT\s+EXISTS\s+)?temp\s*\.)[^(;]*\bAS\b",
    re.I,
)


def mark(sql: str) -> str | None:
    """The name of the application's own number in the header, if the statement reads just that."""
    match = _MARK.fullmatch(sql)
    return match[1].lower() if match else None


def kind(sql: str) -> Literal["write", "query", "other"]:
    """A write changes rows."""
    words = _QUOTED_OR_COMMENT.sub(" ", sql)
    if _WRITE.match(words):
        return "write"
    return "query" if _QUERY.match(words) else "other"


def only_asks(sql: str) -> bool:
    """Whether it is a query, or asks the extension about a failure."""
    return kind(sql) == "query" or _starts(_REPORT, sql)


def rolls_back(sql: str) -> bool:
    """Whether it undoes a whole transaction."""
    return _starts(_ROLLBACK, sql)


def defines(sql: str) -> bool:
    """Whether it changes the schema or the header, or makes a savepoint."""
    return kind(sql) == "other" and _starts(_DEFINITION, sql)


def _starts(pattern: re.Pattern[str], sql: str) -> bool:
    return pattern.match(_QUOTED_OR_COMMENT.sub(" ", sql)) is not None


def makes_copy(sql: str) -> bool:
    """Whether any of its statements makes a temporary table from a query."""

    def plain(match: re.Match[str]) -> str:
        return " temp " if match[0][1:-1].lower() == "temp" else ";" if match[0] == ";" else " "

    return _COPY.search(_QUOTED_OR_COMMENT.sub(plain, sql)) is not None


def unbound(sql: str) -> str:
    """The statement with a constant for each parameter."""
    return _PARAMETER.sub(lambda match: match[1] or "(NULL)", sql)


def quoted(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def split(script: str) -> Iterator[str]:
    start = 0
    for semicolon in re.finditer(";", script):
        if sqlite3.complete_statement(statement := script[start : semicolon.end()]):
            start = semicolon.end()
            yield statement
    yield script[start:]
