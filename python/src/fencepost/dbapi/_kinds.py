"""What a statement means for its transaction, going by its words."""

import re
from enum import Enum, auto
from functools import lru_cache
from itertools import islice

from .._statements import foreign_keys_setting, tokens_of, verb
from ._errors import ProgrammingError


class Kind(Enum):
    QUERY = auto()
    CHANGES_ROWS = auto()
    # Any other that may write.
    WRITE = auto()
    BEGIN = auto()
    COMMIT = auto()
    ROLLBACK = auto()
    # `RELEASE` too.
    SAVEPOINT = auto()
    ROLLBACK_TO = auto()
    # It works only outside a transaction, and is safe to repeat.
    VACUUM = auto()
    SETS_FOREIGN_KEYS = auto()
    # A pragma that concerns the connection, and not the volume. It begins no transaction.
    SETTING = auto()


_BY_VERB = {
    **dict.fromkeys(("SELECT", "VALUES", "EXPLAIN", ""), Kind.QUERY),
    **dict.fromkeys(("INSERT", "UPDATE", "DELETE", "REPLACE"), Kind.CHANGES_ROWS),
    **dict.fromkeys(("SAVEPOINT", "RELEASE"), Kind.SAVEPOINT),
    "VACUUM": Kind.VACUUM,
}
_CONTROLS = {
    Kind.BEGIN: re.compile(r"BEGIN( (DEFERRED|IMMEDIATE|EXCLUSIVE|READONLY))?( TRANSACTION)?"),
    Kind.COMMIT: re.compile(r"(COMMIT|END)( TRANSACTION)?"),
    Kind.ROLLBACK: re.compile(r"ROLLBACK( TRANSACTION)?"),
    Kind.ROLLBACK_TO: re.compile(r"ROLLBACK( TRANSACTION)? TO .*", re.DOTALL),
}
_WRITING_PRAGMA = re.compile(
    r"OPTIMIZE|INCREMENTAL_VACUUM|(USER_VERSION|APPLICATION_ID)\W* [=(]", re.DOTALL
)
_SETTING = re.compile(
    r"PRAGMA (\S+ \. )?(ANALYSIS_LIMIT|AUTOMATIC_INDEX|BUSY_TIMEOUT|CACHE_SIZE|FOREIGN_KEYS"
    r"|JOURNAL_MODE|JOURNAL_SIZE_LIMIT|MMAP_SIZE|PAGE_SIZE|SYNCHRONOUS|TEMP_STORE"
    r"|WAL_AUTOCHECKPOINT|WAL_CHECKPOINT)\b"
)
_SWITCH = re.compile(r"""(==?|\() ['"]?((?P<on>ON|YES|TRUE|1)|OFF|NO|FALSE|0)['"]?( \))?""")
# Longer texts are seldom the same twice, and would fill memory.
_CACHED_CHARS_MAX = 4096


def kind_of(sql: str) -> Kind:
    return _cached(sql) if len(sql) <= _CACHED_CHARS_MAX else _kind_of(sql)


def _kind_of(sql: str) -> Kind:
    first = verb(sql)
    if first in ("BEGIN", "COMMIT", "END", "ROLLBACK"):
        words = " ".join(tokens_of(sql))
        for kind, form in _CONTROLS.items():
            if form.fullmatch(words):
                return kind
        raise ProgrammingError(f"send {first} by itself, and without a name; got {sql[:80]!r}")
    if first == "PRAGMA":
        if foreign_keys_setting(sql):
            return Kind.SETS_FOREIGN_KEYS
        words = " ".join(islice(tokens_of(sql), 5))
        if _SETTING.match(words):
            return Kind.SETTING
        return Kind.WRITE if _WRITING_PRAGMA.search(words) else Kind.QUERY
    return _BY_VERB.get(first, Kind.WRITE)


_cached = lru_cache(maxsize=1024)(_kind_of)


def turns_foreign_keys_on(pragma: str) -> bool:
    if not (switch := _SWITCH.fullmatch(foreign_keys_setting(pragma))):
        raise ProgrammingError(f"send PRAGMA foreign_keys = ON or OFF alone; got {pragma[:80]!r}")
    return bool(switch["on"])


def mode_of(begin: str) -> str:
    """As in SQLite, a plain `BEGIN` is deferred."""
    word = next(islice(tokens_of(begin), 1, None), "TRANSACTION")
    return "DEFERRED" if word == "TRANSACTION" else word
