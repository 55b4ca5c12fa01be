"""`PRAGMA foreign_keys`, which SQLite ignores in a transaction.

In plain `sqlite3` a block has no transaction until it changes a row, so programs set it there.
"""

import sqlite3
from contextlib import closing
from dataclasses import dataclass

from ._asking import Statement
from ._guard import Guard
from ._statements import drops_table, foreign_keys_setting, last_name

_KEYS = "SELECT 1 FROM sqlite_master, pragma_foreign_key_list(name) WHERE type = 'table'"
_CASCADES = f"""{_KEYS} AND "table" = ? COLLATE NOCASE AND "table" != name COLLATE NOCASE
    AND on_delete NOT IN ('NO ACTION', 'RESTRICT')"""


@dataclass
class ForeignKeys:
    """Follows the statements of one transaction."""

    # Whether a file would have no transaction yet.
    is_early: bool = False
    # Whether it can no longer be ended and begun again unnoticed.
    is_used: bool = False
    has_ignored_off: bool = False
    # A pragma that a file would have heeded, and that has to wait for the transaction's end.
    due: str = ""

    def catch_up(self, db: Guard) -> None:
        if self.due:
            db._run(self.due)
            self.due = ""

    def needs_new_transaction(self, db: Guard, statement: Statement) -> bool:
        """Whether the statement is that pragma, and is to run between two. Raises if it cannot."""
        if statement.verb != "PRAGMA" or not (setting := foreign_keys_setting(statement.sql)):
            self._follow(db, statement)
            return False
        with closing(sqlite3.connect(":memory:")) as blank:
            blank.execute(f"PRAGMA foreign_keys {setting}")
            wanted = blank.execute("PRAGMA foreign_keys").fetchall()
        differs = wanted != db._ask("PRAGMA foreign_keys")
        self.has_ignored_off = differs and wanted == [(0,)]
        if self.is_early and self.is_used:
            self.due = statement.sql if differs else ""
        return differs and self.is_early and not self.is_used

    def _follow(self, db: Guard, statement: Statement) -> None:
        sql, autocommits = statement.sql, db._commits_by_itself()
        if self.due and statement.changes_rows and db._ask(_KEYS):
            raise sqlite3.OperationalError(
                "PRAGMA foreign_keys cannot change in the middle of a transaction; run it before "
                "the other statements of the `with connection:` block"
            )
        if self.has_ignored_off and drops_table(sql) and db._ask(_CASCADES, [last_name(sql)]):
            raise sqlite3.OperationalError(
                "foreign keys are still on, so DROP TABLE could delete other tables' rows; run "
                "PRAGMA foreign_keys = OFF before the transaction begins"
            )
        if statement.verb == "SAVEPOINT" or (statement.changes_rows and not autocommits):
            self.is_early = False
        elif self.is_early and statement.verb == "PRAGMA":
            # A commit turns this one off.
            effects, defers = statement.effects, "defer_foreign_keys" in sql.lower()
            self.is_used |= defers or bool(effects.volumes if autocommits else effects.writes)
        elif self.is_early:
            # In that mode no read is checked later.
            self.is_used |= autocommits or not statement.asks
