"""The rule that keeps a connection from losing another writer's update.

A write is refused if a read that no write has been checked against since is no longer true.

`_remember` takes in a read, `_check` is the rule, and `_end_reads` says when a read stops counting.
"""

import sqlite3
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar
from weakref import WeakSet

from ._asking import Asking, Effects, Statement, names_a_table
from ._statements import drops_table, has_returning, quoted

if TYPE_CHECKING:
    from ._blobs import ReadBlob
    from ._fetching import Rows

_VERSION = "data_version"

T = TypeVar("T")


class Fact(NamedTuple):
    """What a read rests on: the volume's `data_version`, or a number such as `user_version`."""

    volume: str
    pragma: str
    value: int


Facts = frozenset[Fact]


class StaleError(Exception):
    """A write breaks the rule."""


class Guard(Asking):
    # Whether the rule holds in autocommit mode too. A framework that gets this class as a factory
    # uses that mode for reads and writes that have nothing to do with each other.
    _checks_lone_reads = False

    def __init__(self, *arguments: Any, **named: Any) -> None:
        super().__init__(*arguments, **named)
        self._unchecked: set[Fact] = set()
        # Those that a definition has passed. Of later ones, only DROP TABLE needs to.
        self._defined_on: set[Fact] = set()
        # The open transaction's own reads, which SQLite keeps true until it ends.
        self._inside: set[Fact] = set()
        # Cursors with rows left, and open blobs, which keep the whole connection at their snapshot.
        self._unfinished: WeakSet[Rows | ReadBlob] = WeakSet()
        # Those whose snapshot was ended. SQLite itself would refuse writes while they have rows.
        self._overtaken: WeakSet[Rows | ReadBlob] = WeakSet()
        self._is_in_the_past = False

    def _remember(self, facts: Facts) -> None:
        """A query is about to run, or has given a row."""
        if self.in_transaction:
            self._inside |= facts
        if self.in_transaction or self._counts_reads():
            self._unchecked |= facts
            self._defined_on -= facts

    def _check(self, written: Iterable[str], definition: Statement | None = None) -> None:
        """Raises `StaleError`. An attached volume counts only for a write to it."""
        volumes = {"main", *written}
        builds = definition is not None and not drops_table(definition.sql)
        due = {fact for fact in self._pending(builds=builds) if fact.volume in volumes}
        if any(self._look(fact.volume, fact.pragma) != fact for fact in due):
            raise StaleError
        if definition:
            self._defined_on |= {fact for fact in due if fact.pragma == _VERSION}
        else:
            self._unchecked -= due

    def _end_reads(self, *, goes_on: bool) -> None:
        """A transaction has ended, and with it all reads, unless its block or script goes on."""
        self._unchecked = self._unchecked | self._inside if goes_on else set()
        self._inside, self._defined_on = set(), set()

    def _forget(self, is_void: Callable[[Fact], bool]) -> None:
        void = set(filter(is_void, self._unchecked | self._inside))
        self._unchecked, self._inside = self._unchecked - void, self._inside - void

    def _pending(self, *, builds: bool = False) -> set[Fact]:
        with self._lock:
            own = self._unchecked - self._defined_on if builds else self._unchecked
            return own.union(*(rows._facts for rows in self._overtaken if rows._aside))

    def _apply(self, statement: Statement, run: Callable[[], T], *, in_script: bool = False) -> T:
        """Runs a statement that is no query under the rule."""
        if not statement.changes_rows:
            self._catch_up()
            # The name of a detached volume may be used again.
            self._forget(lambda it: it.volume != "main" and not self._volumes_named(it.volume))
            if statement.defines or statement.verb in ("ANALYZE", "REINDEX", "SAVEPOINT"):
                self._resume()
            if not statement.defines:
                return run()
        if self.in_transaction:
            self._check_write(statement, in_script=in_script)
            return run()
        if statement.verb == "CREATE" and statement.effects.writes_temp:
            self._read(statement)
            return run()
        before = set(self._unchecked), set(self._defined_on)
        try:
            if (in_script or self._commits_by_itself()) and self._gives_rows(statement):
                return self._write_alone(statement, run)
            if statement.defines or in_script:
                return self._write_alone(statement, run) if self._pending() else run()
            if self._commits_by_itself():
                if self._unchecked and self._can_wrap():
                    return self._write_alone(statement, run)
                self._check_write(statement)
                return run()
            return self._write_first(statement, run)
        except BaseException:
            # The program may write something else from the same reads, in another turn.
            self._unchecked, self._defined_on = self._unchecked | before[0], before[1]
            raise

    def _check_write(self, statement: Statement, *, in_script: bool = False) -> None:
        facts = self._pending()
        if not facts:
            return
        if statement.changes_rows and {fact[:2] for fact in facts} == {("main", _VERSION)}:
            return self._check([])
        effects = statement.effects
        # A write to no volume has no turn, and a later one may need to wait for it.
        if effects.writes_other and not effects.writes and (in_script or statement.defines):
            return
        if self.in_transaction and effects.is_known and any(f.pragma != _VERSION for f in facts):
            # The check reads, and a transaction that has read fails if it must wait for its turn.
            # This is the one statement that takes the turn and needs no table.
            for volume in effects.writes:
                self._ask(f"PRAGMA {quoted(volume)}.incremental_vacuum(1)")
        try:
            self._check(effects.writes, statement if statement.defines else None)
        except StaleError:
            # Programs try a definition, and look for an error such as "already exists".
            if statement.changes_rows or statement.may_change:
                raise
            if not self._with_current_schema(statement).effects.is_invalid:
                raise
        self._forget(lambda it: it.pragma == effects.sets and it.volume in effects.writes)

    def _write_first(self, statement: Statement, run: Callable[[], T]) -> T:
        """Begins a transaction for `commit` to end. A write that could not run leaves none."""
        changes = self.total_changes
        try:
            self._begin()
            self._check_write(statement)
            return run()
        except BaseException as error:
            has_run = isinstance(error, sqlite3.IntegrityError) or self.total_changes != changes
            if self.in_transaction and not has_run:
                self._run("ROLLBACK")
            raise

    def _write_alone(self, statement: Statement, run: Callable[[], T]) -> T:
        """Puts a statement that would commit by itself in one transaction with its check.

        `run` must take all its rows. As for any lone write, an earlier transaction's failure
        refuses it, and its own failure refuses nothing.
        """
        is_to_volume = bool(statement.effects.writes)
        if is_to_volume:
            self._run_pragma("fencepost_check_lone_write")
        try:
            # It may write to an attached file, which a write lock on the volume would forbid.
            self._ask("BEGIN")
            if statement.defines and not (
                statement.effects.writes or statement.effects.writes_other
            ):
                # `IF EXISTS` has found nothing to do, but by a schema that may be out of date.
                statement = self._with_current_schema(statement)
            if statement.changes_rows or statement.effects.writes:
                self._check_write(statement)
            try:
                result = run()
            except sqlite3.IntegrityError:
                if self.in_transaction:  # OR FAIL keeps the rows before.
                    self._ask("COMMIT")
                raise
            self._ask("COMMIT")
            return result
        except BaseException:
            if self.in_transaction:
                self._ask("ROLLBACK")
            if is_to_volume:
                self._allow_lone_writes()
            raise

    def _gives_rows(self, statement: Statement) -> bool:
        """The extension refuses such a write outside a transaction."""
        has_rows = statement.changes_rows and (has_returning(statement.sql) or self._counts_rows())
        return has_rows and bool(statement.effects.writes) and self._can_wrap()

    def _can_wrap(self) -> bool:
        """Whether a write that commits by itself may be put in a transaction."""
        return True

    def _counts_rows(self) -> bool:
        return self._ask("PRAGMA count_changes") == [(1,)]

    def _allow_lone_writes(self) -> None:
        """Tells the extension that the program has given up any transaction that has failed."""
        self._run_pragma("fencepost_resume")

    def _with_current_schema(self, statement: Statement) -> Statement:
        """The open transaction then keeps to that schema."""
        for volume in statement.effects.volumes:
            self._load_schema(volume)
        return Statement(self, statement.sql, may_change=statement.may_change)

    def _begin(self) -> None:
        self._catch_up()
        self._run("BEGIN IMMEDIATE")

    def _resume(self) -> None:
        """With `autocommit=False`, Python begins no transaction after a failure has ended one."""
        if getattr(self, "autocommit", None) is False and not self.in_transaction:
            self._run("BEGIN")

    def _before_query(self, query: Statement) -> Facts:
        """Returns what its rows will rest on."""
        # A query of no table must not ask for the head: that changes what `fencepost_lsn()` gives.
        if self._unfinished and not self.in_transaction and query.effects.reads:
            self._catch_up()
        return self._read(query)

    def _with_current_views(self, query: Statement) -> str:
        """Gives the text to run.

        A query that reads only views of no table takes no lock, so SQLite would keep its program
        for ever. So its text gets the schemas' versions, and it counts as a read.
        """
        if not names_a_table(query.sql) or query.effects.volumes or query.effects.reads_other:
            return query.sql
        self._catch_up()
        query._effects, versions = Effects(reads=frozenset(self._volumes().values())), []
        for volume in sorted(query.effects.reads):
            versions.append(self._look(volume, "schema_version").value)
            self._load_schema(volume)
        return f"/* {versions} */ {query.sql}"

    def _load_schema(self, volume: str) -> None:
        self._ask(f"SELECT 1 FROM {quoted(volume)}.sqlite_master LIMIT 1")

    def _before_copy(self, name: str) -> None:
        """A database is about to be read with no statement."""
        with self._lock:
            self._catch_up()
            if self._counts_reads():
                self._remember(frozenset(map(self._look, self._volumes_named(name))))

    def _read(self, statement: Statement) -> Facts:
        if not self._counts_reads():
            return frozenset()
        known = self._inside if self.in_transaction else self._unchecked
        facts = self._facts(statement, known)
        self._remember(facts)
        return facts

    def _facts(self, query: Statement, known: Iterable[Fact] = ()) -> Facts:
        """What a query rests on. A fact that is known saves a round trip, and is no newer."""
        is_lone_pragma = query.verb == "PRAGMA" and not self.in_transaction
        pragma = (is_lone_pragma and query.effects.gets) or _VERSION
        facts = {fact.volume: fact for fact in known if fact.pragma == pragma}
        if "main" in facts and len(self._volumes()) == 1:
            return frozenset([facts["main"]])
        return frozenset(facts.get(n) or self._look(n, pragma) for n in query.effects.volumes)

    def _catch_up(self) -> None:
        """Ends the snapshot of unfinished cursors, if a volume has moved on from it."""
        with self._lock:
            if not self.in_transaction and self._unfinished and self._is_behind():
                self._set_all_aside()

    def _renew(self, end: str) -> None:
        """With `autocommit=False`, Python has just begun a transaction at the cursors' snapshot."""
        if getattr(self, "autocommit", None) is False and self._unfinished:
            self._run(end)
            try:
                self._set_all_aside()
            finally:
                self._resume()

    def _set_all_aside(self) -> None:
        for rows in list(self._unfinished):
            if not rows._facts and rows._query:
                rows._facts = self._facts(rows._query)
            self._overtaken.add(rows)
            rows._set_aside()

    def _is_behind(self) -> bool:
        query = "SELECT fencepost_head(?) = fencepost_lsn(?)"
        try:
            live = [n for n in self._volumes().values() if n != "main" or not self._is_in_the_past]
            return any(self._ask(query, [name] * 2) != [(1,)] for name in live)
        except sqlite3.OperationalError:
            return True  # Should no node answer, the statement itself will say so.

    def _look(self, volume: str, pragma: str = _VERSION) -> Fact:
        [(value,)] = self._ask(f"PRAGMA {quoted(volume)}.{pragma}")
        return Fact(volume, pragma, value)

    def _counts_reads(self) -> bool:
        """Whether a read outside a transaction counts against a later write."""
        return self._checks_lone_reads or not self._commits_by_itself()

    def _commits_by_itself(self) -> bool:
        mode = getattr(self, "autocommit", None)
        return mode if isinstance(mode, bool) else self.isolation_level is None
