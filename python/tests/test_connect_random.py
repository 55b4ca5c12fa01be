"""Random programs on `fencepost.connect` beside a rival, with local files as the model.

Only the rival raises `stock.sold`. The program adds to `log`, and writes back a `sold` that it read
wherever the manual says that is safe. So a lost update lowers `sold`.
"""

import random
import sqlite3
from collections import Counter
from contextlib import ExitStack, closing, suppress

import pytest

import fencepost

SCHEMA = """
CREATE TABLE stock(item INTEGER PRIMARY KEY, sold);
CREATE TABLE log(id INTEGER PRIMARY KEY, item REFERENCES stock DEFERRABLE INITIALLY DEFERRED);
INSERT INTO stock VALUES (1, 0), (2, 0), (3, 0);
"""
CONTROLS = ["BEGIN", "BEGIN IMMEDIATE", "COMMIT", "ROLLBACK", "SAVEPOINT a", "RELEASE a"]
CONTROLS += ["ROLLBACK TO a"]
UNDONE = "the transaction of this `with connection:` block was rolled back"
NESTED = "they do not nest"


class File(sqlite3.Connection):
    """A local file with the manual's blocks."""

    is_undone = is_in_block = False

    def __enter__(self):
        if not self.in_transaction:
            self.execute("BEGIN IMMEDIATE")
        self.is_in_block = True

    def __exit__(self, kind, *_):
        is_undone, self.is_undone, self.is_in_block = self.is_undone, False, False
        try:
            if is_undone and not kind:
                raise sqlite3.OperationalError(UNDONE)
            if not kind:
                self.commit()
        finally:
            self.rollback()

    def go_on(self):
        """A block whose transaction has been ended begins another at its next read or write."""
        if self.is_in_block and not self.in_transaction and not self.is_undone:
            self.execute("BEGIN IMMEDIATE")

    def take(self, what, action, *, is_script):
        """Does one step of the program, and gives its outcome."""
        if what == "with" and self.is_in_block:
            return NESTED
        if what.startswith("end of with"):
            return outcome(action, self)
        if self.is_undone and what != "rollback":
            return UNDONE
        if is_script and (failure := self.take("commit", File.commit, is_script=False)) != "done":
            return failure
        had_transaction = self.in_transaction
        result = outcome(action, self)
        if result == "done" and what.lower() == "rollback":
            self.is_undone = False
        elif had_transaction and not self.in_transaction and result != "done":
            self.is_undone = self.is_in_block
        return result


def outcome(action, db):
    try:
        action(db)
    except sqlite3.Error as error:
        return next((it for it in (UNDONE, NESTED) if it in str(error)), str(error))
    return "done"


def contents(db):
    return [db.execute(f"SELECT * FROM {table}").fetchall() for table in ("stock", "log")]


class Program:
    """Of its two databases it writes `target`, and may only read the other."""

    def __init__(self, seed, db, model, rivals, target):
        self.random = random.Random(seed)
        self.db, self.model, self.rivals, self.target = db, model, rivals, target
        self.cursors, self.depth, self.last_id = [], 0, 0
        self.sales, self.outcomes = Counter(), Counter()
        self.held = None
        self.may_be_refused = False
        self.steps_left = 0
        # Once the open block is to end, the arguments of its `__exit__`.
        self.ending = None

    def run(self):
        while self.steps_left and not self.ending:
            self.steps_left -= 1
            self.step()

    def step(self):
        steps = [self.sell, self.read, self.open, self.fetch, self.write, self.write_back] * 2
        steps += [self.control, self.end, self.enter, self.leave, self.leave, self.start_afresh]
        step = self.random.choice(steps)
        step()
        self.check()

    def check(self):
        assert self.db.in_transaction == self.model.in_transaction
        ours, theirs = map(contents, self.rivals[self.target])
        assert ours == theirs
        assert {sold for _, sold in ours[0]} == {self.sales[self.target]}

    def both(self, what, action, *, is_script=False):
        had_transaction = self.db.in_transaction
        return self.compare(what, action, had_transaction, outcome(action, self.db), is_script)

    def compare(self, what, action, had_transaction, result, is_script=False):
        print(what, "->", result)
        if result.startswith("database is locked"):
            assert self.may_be_refused
            if is_script:
                self.model.take("commit", File.commit, is_script=False)
            self.model.is_undone = self.model.is_in_block and self.model.in_transaction
            self.model.rollback()
            self.held, result = None, "refused"
        else:
            assert result == self.model.take(what, action, is_script=is_script)
        is_covered = self.db.isolation_level is not None and self.depth
        if had_transaction and not self.db.in_transaction and not is_covered:
            self.held = None
        self.outcomes[result] += 1
        return result

    def sell(self):
        name = self.random.choice([self.target, *self.rivals])
        if not self.db.in_transaction:
            print("the rival sells in", name)
            for rival in self.rivals[name]:
                rival.execute("UPDATE stock SET sold = sold + 1")
            self.sales[name] += 1
            self.may_be_refused |= name in ("main", self.target)

    def open(self):
        name = self.random.choice([self.target, *self.rivals])
        print("a query of", name)
        self.model.go_on()
        cursor = self.db.execute(f"SELECT sold FROM {name}.stock WHERE item > ?", [0])
        self.cursors.append((cursor, name, self.sales[name]))

    def read(self):
        self.open()
        self.take(*self.cursors.pop(), "fetchall")

    def fetch(self):
        if self.cursors:
            how = self.random.choice(["fetchmany", "fetchmany", "fetchall"])
            self.take(*self.random.choice(self.cursors), how)

    def take(self, cursor, name, sold, how):
        rows = getattr(cursor, how)()
        print(how, "of", name, "->", rows)
        assert set(rows) <= {(sold,)}
        is_covered = self.db.isolation_level is not None or self.db.in_transaction
        if rows and name == self.target and is_covered:
            self.held = sold

    def insert(self):
        self.last_id += 1
        conflict = self.random.choice(["ABORT", "FAIL", "ROLLBACK"])
        more = self.random.choice(["", "", "", ", (0, 1), (0, 1)", f", (-{self.last_id}, 404)"])
        return f"INSERT OR {conflict} INTO {self.target}.log VALUES ({self.last_id}, ?){more}"

    def write(self):
        self.send(self.insert(), 1)

    def write_back(self):
        if self.held is not None:
            # With no isolation level, a script's first commit parts the read from the write.
            may_script = self.db.isolation_level is not None
            self.send(f"UPDATE {self.target}.stock SET sold = ?", self.held, may_script)

    def send(self, sql, value, may_script=True):
        how = self.random.choice(["execute", "executemany", "returning"] + ["script"] * may_script)
        if how != "script":
            self.model.go_on()
        if how == "script":
            parts = [sql.replace("?", str(value)), self.insert().replace("?", "2")]
            script = self.random.choice(["{}; {}", "BEGIN; {}; {}; COMMIT", "BEGIN; {}; {}"])
            script = script.format(*parts)
            self.both(script, lambda db: db.executescript(script), is_script=True)
        elif how == "executemany":
            self.both(f"many {sql}", lambda db: db.executemany(sql, iter([[value]])))
        else:
            sql += " RETURNING 1" * (how == "returning")
            self.both(sql, lambda db: db.execute(sql, [value]).fetchall())
        self.held = None

    def control(self):
        sql = self.random.choice(CONTROLS)
        if sql.startswith("SAVEPOINT"):
            self.model.go_on()
        self.both(sql, lambda db: db.execute(sql))

    def end(self):
        how = self.random.choice(["commit", "commit", "rollback"])
        self.both(how, lambda db: getattr(db, how)())
        if how == "rollback":
            self.held = None

    def enter(self):
        """The next steps run inside a real `with` statement."""
        had_transaction, is_nested = self.db.in_transaction, self.depth

        def block(db):
            nonlocal had_transaction
            with suppress(KeyError), db:
                self.compare("with", File.__enter__, had_transaction, "done")
                self.depth = 1
                self.check()
                try:
                    self.run()
                except (sqlite3.Error, KeyError) as error:
                    raise AssertionError("this is no outcome of the block") from error
                self.ending = self.ending or (None, None, None)
                self.depth, had_transaction = 0, db.in_transaction
                if self.ending[0]:
                    raise KeyError

        result = outcome(block, self.db)
        if is_nested or not self.ending:
            return self.compare("with", File.__enter__, had_transaction, result)
        error, self.ending = self.ending, None
        what = f"end of with, {error[0]}"
        self.compare(what, lambda db: db.__exit__(*error), had_transaction, result)
        self.held = None

    def leave(self):
        if self.depth:
            endings = [(None, None, None)] * 3 + [(KeyError, KeyError(), None)]
            self.ending = self.random.choice(endings)

    def start_afresh(self):
        while self.cursors:
            self.cursors.pop()[0].close()
        self.both("commit, with cursors closed", lambda db: db.commit())
        self.both("rollback", lambda db: db.rollback())
        self.held, self.may_be_refused = None, False


@pytest.mark.parametrize("seed", [1])
@pytest.mark.parametrize("target", ["main", "other"])
@pytest.mark.parametrize("level", ["IMMEDIATE", "DEFERRED", "EXCLUSIVE", None])
def test_no_write_and_no_update_is_lost(extension, cluster, volume, tmp_path, level, target, seed):
    def uris(name, mode):
        own = fencepost.sqlite_uri(f"{volume}-{name}", cluster.urls, mode=mode)
        return own, f"file:{tmp_path / name}?mode={mode}"

    with ExitStack() as stack:

        def connect(uri, **more):
            db = stack.enter_context(closing(sqlite3.connect(uri, uri=True, **more)))
            db.execute("PRAGMA synchronous = OFF")
            return db

        rivals, places = {}, {}
        for name in ("main", "other"):
            rivals[name] = [connect(uri, isolation_level=None) for uri in uris(name, "rwc")]
            for rival in rivals[name]:
                rival.execute("PRAGMA journal_mode = WAL")
                rival.executescript(SCHEMA)
            places[name] = uris(name, "rw" if name == target else "ro")
        pair = []
        for side, factory in enumerate([fencepost.Connection, File]):
            pair.append(connect(places["main"][side], factory=factory, isolation_level=level))
            pair[side].execute("ATTACH ? AS other", [places["other"][side]])
            pair[side].execute("PRAGMA other.synchronous = OFF")
            pair[side].execute("PRAGMA foreign_keys = ON")
        program = Program(f"{level} {target} {seed}", *pair, rivals, target)
        wanted = {"done", "refused", "FOREIGN KEY constraint failed", NESTED, UNDONE}
        for _ in range(10):
            program.steps_left = 500
            program.run()
            if program.outcomes.keys() >= wanted:
                break
        assert program.outcomes.keys() >= wanted
