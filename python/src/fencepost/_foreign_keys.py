"""`PRAGMA foreign_keys`, which SQLite ignores in a transaction.

In plain `sqlite3` a block has no transaction until it changes a row, so programs set it there.
"""

import sqlite3
from contextlib import closing
from dataclasses import dataclass

from ._asking import Statement
from ._guard import Guard
from ._statements import drops_table, foreign_keys_setting


@dataclass
class ForeignKeys:
    """Follows the statements of one transaction."""

    # Whether a file would have no transaction yet.
    is_early: bool = False
    # Whether it can no longer be ended and begun again unnoticed.
    is_used: bool = False
    has_ignored_off: bool = False

    def needs_new_transaction(self, db: Guard, statement: Statement) -> bool:
        """Whether the statement is that pragma, and is to run between two. Raises if it cannot."""
        if statement.verb != "PRAGMA" or not (setting := foreign_keys_setting(statement.sql)):
            self._follow(statement, db._commits_by_itself())
            return False
        with closing(sqlite3.connect(":memory:")) as blank:
            blank.execute(f"PRAGMA foreign_keys {setting}")
            wanted = blank.execute("PRAGMA foreign_keys").fetchall()
        differs = wanted != db._ask("PRAGMA foreign_keys")
        self.has_ignored_off = differs and wanted == [(0,)]
        if differs and self.is_early and self.is_used:
            raise sqlite3.OperationalError(
                "PRAGMA foreign_keys cannot change in the middle of a transaction; run it before "
                "the other statements of the `with connection:` block"
            )
        return differs and self.is_early

    def _follow(self, statement: Statement, autocommits: bool) -> None:
        if self.has_ignored_off and drops_table(statement.sql):
            raise sqlite3.OperationalError(
                "foreign keys are still on, so DROP TABLE could delete other tables' rows; run "
                "PRAGMA foreign_keys = OFF before the transaction begins"
            )
        if statement.verb == "SAVEPOINT" or (statement.changes_rows and not autocommits):
            self.is_early = False
        elif self.is_early and statement.verb == "PRAGMA":
            # A commit turns this one off.
            defers = "defer_foreign_keys" in statement.sql.lower()
            self.is_used |= defers or bool(statement.effects.volumes)
        elif self.is_early:
            # In that mode no read is checked later.
            self.is_used |= autocommits or not statement.asks
