"""The little of SQL's grammar that the connection needs: where a statement ends, and its verb."""

import re
from collections.abc import Iterator
from itertools import islice

# The package's one tokenizer. It cuts where SQLite does, and group 1 is a token that is no blank.
# To SQLite, every character outside ASCII is a letter, but for a byte order mark at a word's start.
_LETTER = r"[^\x00-#%-/:-@\[-^`{-\x7f]"
_COMMENT = r"--[^\n]* | /\*.*?\*/ | /\*.+"
_QUOTED = r"""'[^']*(?:''[^']*)*'? | "[^"]*(?:""[^"]*)*"? | `[^`]*(?:``[^`]*)*`? | \[[^]]*]?"""
_NAME = rf"(?:::)* (?:{_LETTER}+ (?:::{_LETTER}*)* (?:\([^) \t-\r]*\)?)?)?"
_PIECE = re.compile(
    rf"""
    [ \t\n\f\r][ \t-\r]* | \ufeff | {_COMMENT}
    | (
        [xX]'[^']*'? | {_QUOTED}
      | (?:[0-9][0-9_]*(?:\.[0-9_]*)? | \.[0-9][0-9_]*) (?:[eE][+-][0-9])? {_LETTER}*
      | \?[0-9]* | [:@$\#]{_NAME} | {_LETTER}+ | ->>? | [<>=!]= | <[<>] | >> | \|\| | .
    )""",
    re.DOTALL | re.VERBOSE,
)
# It passes over all other tokens, which is much quicker than to list them.
_PARAMETER = re.compile(
    rf"{_COMMENT} | {_QUOTED} | :({_NAME}) | @({_NAME}) | \$(?<!{_LETTER}\$)({_NAME})",
    re.DOTALL | re.VERBOSE,
)
_TRIGGER = re.compile(r"(EXPLAIN (QUERY PLAN )?)?CREATE (TEMP |TEMPORARY )?TRIGGER ")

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
    return _unquoted([token for token in _PIECE.findall(sql) if token not in ("", ";")][-1])


def foreign_keys_setting(pragma: str) -> str:
    """What follows the name in a `PRAGMA foreign_keys`, such as `= OFF`. Empty for any other."""
    words = list(tokens_of(pragma))[1:]
    name, *rest = (words[2:] if words[1:2] == ["."] else words) or [""]
    return " ".join(rest) if _unquoted(name) == "FOREIGN_KEYS" else ""


def tokens_of(sql: str) -> Iterator[str]:
    """In upper case, and without semicolons."""
    return (it.upper() for piece in _PIECE.finditer(sql) if (it := piece[1]) and it != ";")


def parameter_names(sql: str) -> set[str]:
    return set(map("".join, _PARAMETER.findall(sql))) - {""}


def assigns(sql: str) -> bool:
    return not {"=", "=="}.isdisjoint(_PIECE.findall(sql))


def _unquoted(token: str) -> str:
    mark = token[:1]
    if mark in ("'", '"', "`"):
        return token[1:-1].replace(mark * 2, mark)
    return token[1:-1] if mark == "[" else token


def quoted(text: str, mark: str = '"') -> str:
    return mark + text.replace(mark, mark * 2) + mark


def split(script: str) -> Iterator[str]:
    """A semicolon ends any statement but a trigger, which ends only with `; END ;`."""
    start, before_last, last = 0, "", ""
    for piece in _PIECE.finditer(script):
        if piece[1] == ";" and (
            (before_last, last.upper()) == (";", "END") or not _is_trigger(script, start)
        ):
            yield script[start : piece.end()]
            start = piece.end()
        if piece[1]:
            before_last, last = last, piece[1]
    yield script[start:]


def _is_trigger(script: str, start: int) -> bool:
    tokens = (piece[1] for piece in _PIECE.finditer(script, start) if piece[1])
    return bool(_TRIGGER.match(" ".join(islice(tokens, 7)).upper()))
