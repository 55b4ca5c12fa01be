"""`fencepost replica`, with readers that keep the file open."""

import json
import random
import shutil
import sqlite3
import subprocess
import threading
import time
from contextlib import ExitStack, closing, suppress

import pytest

import fencepost

BANK = """
CREATE TABLE accounts(id INTEGER PRIMARY KEY, pence, padding);
WITH n(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 300)
INSERT INTO accounts SELECT id, 100, randomblob(2000) FROM n;
CREATE TABLE steps(count); INSERT INTO steps VALUES (0);
"""


def until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


class Site(ExitStack):
    """A volume, and its replica in a file."""

    def __init__(self, cluster, binary, volume, folder):
        super().__init__()
        self.cluster, self.volume, self.folder = cluster, volume, folder
        self.file = folder / "replica.db"
        self.command = [binary, "replica", volume, self.file, "--node", ",".join(cluster.urls)]

    def load(self, script):
        """Replaces the volume with a new database."""
        (path := self.folder / "source.db").unlink(missing_ok=True)
        with closing(sqlite3.connect(path)) as db:
            db.executescript(script)
        with fencepost.Client(self.cluster.urls) as client:
            client.import_file(self.volume, path, replace=True)

    def start(self, stderr=None):
        process = subprocess.Popen(
            self.command, env=self.cluster.env, stdout=subprocess.PIPE, stderr=stderr
        )
        self.enter_context(process)
        self.callback(process.kill)
        return process

    def once(self):
        command = [*self.command, "--once"]
        return subprocess.run(command, env=self.cluster.env, capture_output=True, text=True)

    def reader(self):
        db = sqlite3.connect(self.file, isolation_level=None, timeout=60, check_same_thread=False)
        return self.enter_context(closing(db))

    def assert_equal_to_the_volume(self):
        self.cluster.run("export", self.volume, self.folder / "export.db")
        assert self.reader().serialize()[100:] == (self.folder / "export.db").read_bytes()[100:]
        assert self.reader().execute("PRAGMA integrity_check").fetchall() == [("ok",)]


@pytest.fixture
def site(cluster, binary, volume, tmp_path):
    with Site(cluster, binary, volume, tmp_path) as site:
        yield site


def test_a_mistyped_volume_does_not_claim_the_file(site, volume):
    site.load(BANK)
    site.command[2] = f"{volume}x"
    assert site.once().returncode != 0
    site.command[2] = volume
    done = site.once()
    assert (done.returncode, done.stderr) == (0, "")
    site.assert_equal_to_the_volume()


def test_readers_see_only_whole_commits_while_it_is_killed_again_and_again(site, extension):
    site.load(BANK)
    assert site.once().returncode == 0
    draws, done, seen, failures = random.Random(1), threading.Event(), [0], []
    log = site.file.with_name("replica.db-wal")

    def write():
        db, draws = fencepost.connect(site.volume, nodes=site.cluster.urls), random.Random(2)
        while not done.is_set():
            with db:
                for sign in 1, -1:
                    change = "UPDATE accounts SET pence = pence + ?, padding = randomblob(?)"
                    which = draws.randrange(10)
                    db.execute(f"{change} WHERE id % 10 = ?", [sign, draws.randrange(6000), which])
                db.execute("UPDATE steps SET count = count + 1")
            if draws.random() < 0.1:
                db.execute("VACUUM")

    def read():
        db = site.reader()
        while not done.wait(0.005):
            query = "SELECT sum(pence), (SELECT count FROM steps) FROM accounts"
            [(total, steps)] = db.execute(query)
            assert total == 30_000 and steps >= seen[-1]
            assert db.execute("PRAGMA quick_check").fetchall() == [("ok",)]
            seen.append(steps)

    def guard(work):
        try:
            work()
        except BaseException as error:
            failures.append(error)

    def is_overwriting():
        """Whether a kill would fall into a commit or its checkpoint."""
        status = log.stat()
        return status.st_size > 0 and status.st_mtime_ns != written

    threads = [threading.Thread(target=guard, args=[work]) for work in (write, read)]
    for thread in threads:
        thread.start()
    try:
        for life in range(30):
            replica = site.start()
            time.sleep(draws.random() * 0.3)
            written = log.stat().st_mtime_ns
            while life % 2 and not is_overwriting():
                assert replica.poll() is None and not failures
            replica.kill()
            replica.wait()
    finally:
        done.set()
        for thread in threads:
            thread.join()
    assert not failures and len(set(seen)) >= 5
    assert site.once().returncode == 0
    site.assert_equal_to_the_volume()


def test_an_open_reader_follows_imports_that_repeat_the_headers_counters(site):
    site.load("CREATE TABLE prices(item, pence); INSERT INTO prices VALUES ('tea', 1)")
    assert b"at LSN 1." in site.start().stdout.readline()
    db = site.reader()
    query = "SELECT item, pence FROM prices"
    assert db.execute(query).fetchall() == [("tea", 1)]
    site.load("CREATE TABLE prices(item, pence); INSERT INTO prices VALUES ('tea', 2)")
    until(lambda: db.execute(query).fetchall() != [("tea", 1)])
    site.load("CREATE TABLE prices(pence, item); INSERT INTO prices VALUES (3, 'tea')")
    until(lambda: db.execute(query).fetchall() != [("tea", 2)])
    assert db.execute(query).fetchall() == [("tea", 3)]
    site.assert_equal_to_the_volume()


def test_a_long_read_keeps_its_state_and_holds_nobody_up(site):
    site.load(BANK)
    site.start().stdout.readline()
    long, other = site.reader(), site.reader()
    long.execute("BEGIN")
    long.execute("SELECT * FROM steps").fetchall()
    site.load(f"{BANK} UPDATE steps SET count = 1; DELETE FROM accounts; VACUUM")
    until(lambda: other.execute("SELECT * FROM steps").fetchall() == [(1,)])
    # These fill several blocks of the log's index.
    for step in 2, 3:
        site.load(f"{BANK.replace('300', '12000')} UPDATE steps SET count = {step}")
        until(lambda step=step: other.execute("SELECT * FROM steps").fetchall() == [(step,)])
        site.assert_equal_to_the_volume()
    assert long.execute("SELECT count(*) FROM accounts").fetchall() == [(300,)]
    assert long.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    long.execute("COMMIT")
    site.cluster.run("sql", site.volume, "UPDATE steps SET count = 4")
    until(lambda: site.file.with_name("replica.db-wal").stat().st_size == 0)
    until(lambda: other.execute("SELECT * FROM steps").fetchall() == [(4,)])
    site.assert_equal_to_the_volume()


def test_it_stays_current_under_readers_that_never_all_pause(site):
    site.load(BANK)
    site.start().stdout.readline()
    readers = [site.reader(), site.reader()]

    def read_in_relay():
        readers.reverse()
        readers[0].execute("BEGIN")
        [(count,)] = readers[0].execute("SELECT * FROM steps")
        readers[1].rollback()
        return count

    for step in range(1, 6):
        site.cluster.run("sql", site.volume, "UPDATE steps SET count = count + 1")
        until(lambda step=step: read_in_relay() == step)


@pytest.mark.parametrize(
    "pragma",
    ["journal_mode = WAL", "journal_mode = DELETE", "wal_checkpoint(TRUNCATE)", "user_version = 0"],
)
def test_a_pragma_that_changes_no_data_is_no_local_write(site, pragma):
    def run():
        with closing(sqlite3.connect(site.file, timeout=0.1)) as db:
            db.execute(f"PRAGMA {pragma}").fetchall()

    site.load(BANK)
    assert site.once().stderr == ""
    run()
    site.start().stdout.readline()
    for step in range(1, 4):
        with suppress(sqlite3.OperationalError):
            run()
        site.cluster.run("sql", site.volume, "UPDATE steps SET count = count + 1")
        db = site.reader()
        until(lambda db=db, step=step: db.execute("SELECT * FROM steps").fetchall() == [(step,)])
    site.assert_equal_to_the_volume()
    assert not list(site.folder.glob("*-changed-*"))


def test_a_log_that_nobody_has_open_is_recovered(site):
    site.load(BANK)
    replica = site.start()
    replica.stdout.readline()
    long, other = site.reader(), site.reader()
    long.executescript("BEGIN; SELECT * FROM steps")
    for step in 1, 2:
        site.cluster.run("sql", site.volume, "UPDATE steps SET count = count + 1")
        until(lambda step=step: other.execute("SELECT * FROM steps").fetchall() == [(step,)])
    replica.kill()
    replica.wait()
    # As after a power cut, the index is gone.
    for suffix in "", "-wal", "-replica":
        shutil.copy(f"{site.file}{suffix}", site.folder / f"after.db{suffix}")
    site.file = site.command[3] = site.folder / "after.db"
    assert site.reader().execute("SELECT * FROM steps").fetchall() == [(2,)]
    assert site.once().stderr == ""


@pytest.mark.parametrize("was_changed", [False, True])
def test_it_goes_on_in_a_replica_of_release_0_2(site, was_changed):
    site.load(BANK)
    site.once()
    with closing(sqlite3.connect(site.file, isolation_level=None)) as db:
        db.execute("PRAGMA journal_mode = DELETE")
        notes = site.file.with_name("replica.db-replica")
        content = json.loads(notes.read_text())
        del content["positions"][1:], content["positions"][0]["sum"]
        content["positions"][0]["counter"] = int.from_bytes(site.file.read_bytes()[24:28])
        notes.write_text(json.dumps(content))
        if was_changed:
            db.execute("DELETE FROM accounts")
    site.cluster.run("sql", site.volume, "UPDATE steps SET count = 1")
    assert ("is kept in" in site.once().stderr) == was_changed
    site.assert_equal_to_the_volume()


@pytest.mark.parametrize("write", ["UPDATE steps SET count = 9", "PRAGMA user_version = 9"])
def test_a_local_write_between_two_runs_is_reported_and_kept(site, write):
    site.load(BANK)
    site.once()
    with closing(sqlite3.connect(site.file, isolation_level=None)) as db:
        db.execute(write)
    said = site.once().stderr
    [copy] = site.folder.glob("replica.db-changed-*")
    assert f"is kept in {copy}" in said and site.once().stderr == ""
    with closing(sqlite3.connect(copy)) as db:
        query = "SELECT count + user_version FROM steps, pragma_user_version"
        assert db.execute(query).fetchall() == [(9,)]
    site.assert_equal_to_the_volume()


def test_it_serves_while_cut_off_and_follows_a_bucket_that_was_put_back(
    start_cluster, binary, tmp_path
):
    cluster = start_cluster(nodes=1)
    with Site(cluster, binary, "shop", tmp_path) as site:
        site.load(BANK)
        assert site.once().returncode == 0
        for process in (*cluster.nodes, cluster.store):
            process.kill()
        replica, db = site.start(), site.reader()
        time.sleep(1)
        assert db.execute("SELECT * FROM steps").fetchall() == [(0,)] and replica.poll() is None
        # The store forgets all, so LSN 1 comes again with other content.
        replica.kill()
        for process in (cluster.store, *cluster.nodes):
            process.start()
        site.load(f"{BANK} UPDATE steps SET count = 7")
        assert "copying the volume anew" in site.once().stderr
        assert db.execute("SELECT * FROM steps").fetchall() == [(7,)]
        site.assert_equal_to_the_volume()


def test_a_local_write_is_noticed_and_undone(site):
    site.load(BANK)
    replica = site.start()
    replica.stdout.readline()
    site.reader().execute("DELETE FROM accounts")
    site.cluster.run("restore", site.volume, "--lsn", "1")
    assert replica.wait(60) == 1
    again = site.once()
    assert again.returncode == 0 and "is kept in" in again.stderr
    site.assert_equal_to_the_volume()
    [position, *_] = json.loads(site.file.with_name("replica.db-replica").read_text())["positions"]
    assert position["cursor"].startswith("2-")


def test_refusals(site):
    assert "no volume" in site.once().stderr
    with fencepost.Client(site.cluster.urls) as client:
        client.transact(site.volume, lambda tx: tx.write(0, b"plain bytes"))
        assert "not an SQLite database" in site.once().stderr
        site.load(BANK)
        replica = site.start()
        replica.stdout.readline()
        assert "another `fencepost replica`" in site.once().stderr
        client.delete(site.volume)
    assert replica.wait(60) == 1
    assert site.reader().execute("SELECT count(*) FROM accounts").fetchall() == [(300,)]
    site.command[2] = "other"
    assert f"a replica of {site.volume}" in site.once().stderr
    site.command[3] = site.folder / "source.db"
    assert "is not a replica" in site.once().stderr
