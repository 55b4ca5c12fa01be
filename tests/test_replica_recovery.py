"""What `fencepost replica` does about strays: in its file, in its volume, and among its readers."""

import os
import shutil
import sqlite3
import subprocess
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest
from independent.proxy import Proxy
from test_replica import Site, until

import fencepost
from fencepost import Write

PRICES = "CREATE TABLE tea AS SELECT 1 AS pence; CREATE TABLE jam AS SELECT 1 AS pence"


@pytest.fixture
def site(cluster, binary, volume, tmp_path):
    with Site(cluster, binary, volume, tmp_path) as site:
        site.load(PRICES)
        assert site.once().returncode == 0
        yield site


def set_price(site, item, pence):
    site.cluster.run("sql", site.volume, f"UPDATE {item} SET pence = {pence}")


def prices(file):
    with closing(sqlite3.connect(file, timeout=60)) as db:
        return db.execute("SELECT * FROM tea, jam").fetchone()


def test_a_file_that_is_copied_over_it_gets_no_commit(site):
    backup = shutil.copyfile(site.file, site.folder / "backup.db")
    set_price(site, "tea", 2)
    replica = site.start()
    replica.stdout.readline()
    shutil.copyfile(backup, site.file)
    set_price(site, "jam", 2)
    until(lambda: replica.poll() is not None or prices(site.file) != (1, 1))
    assert (prices(site.file), replica.poll()) == ((1, 1), 1)
    assert site.once().returncode == 0 and prices(site.file) == (2, 2)


def test_new_permissions_are_no_write(site):
    site.start().stdout.readline()
    site.file.chmod(0o640)
    set_price(site, "tea", 2)
    until(lambda: prices(site.file) == (2, 1))


@pytest.mark.parametrize("offset", [0, 16, 21, 44])
def test_it_passes_a_broken_header_once_that_is_mended(site, offset):
    with fencepost.Client(site.cluster.urls) as client:
        client.commit(site.volume, 1, [Write(0, b"oops", offset)])
    assert "at LSN 2 the volume is not an SQLite database" in site.once().stderr
    assert prices(site.file) == (1, 1)
    site.cluster.run("restore", site.volume, "--lsn", "1")
    set_price(site, "tea", 2)
    assert site.once().stderr == "" and prices(site.file) == (2, 1)


def test_it_stops_at_a_state_that_stays_unfit_though_the_head_always_moves(site):
    # A round trip is long enough for another commit.
    site.command[-1] = Proxy(site.cluster.nodes[0].port, delay_s=0.3).address
    replica = site.start()
    replica.stdout.readline()
    with fencepost.Client(site.cluster.urls) as client:
        bases = count(1)
        spoil = [Write(0, b"oops", 0)]
        until(lambda: client.commit(site.volume, next(bases), spoil) and replica.poll() == 1)


def test_it_warns_when_its_volume_is_emptied(site):
    replica = site.start(stderr=subprocess.STDOUT)
    replica.stdout.readline()
    (site.folder / "empty").touch()
    site.cluster.run("import", site.volume, site.folder / "empty")
    site.load(PRICES.replace("1", "2"))
    until(lambda: prices(site.file) == (2, 2))
    replica.kill()
    assert b"has no pages at LSN 2" in replica.stdout.read()


@pytest.mark.parametrize("page_size", [1024, 8192])
def test_it_replaces_a_file_that_was_given_other_pages(site, page_size):
    with closing(sqlite3.connect(site.file)) as db:
        db.executescript(
            f"PRAGMA journal_mode = DELETE; PRAGMA page_size = {page_size}; VACUUM;"
            "UPDATE jam SET pence = 9"
        )
    assert site.once().returncode == 0
    [kept] = site.folder.glob("replica.db-changed-*")
    assert prices(kept) == (1, 9)
    site.assert_equal_to_the_volume()


def test_short_readers_that_may_not_write_let_a_long_log_be_emptied(site):
    site.start().stdout.readline()
    name = f"file:{site.file}?mode=ro&readonly_shm=1"
    readers = [
        site.enter_context(closing(sqlite3.connect(name, uri=True, timeout=60))) for _ in range(2)
    ]

    def read_in_relay():
        readers.reverse()
        readers[0].execute("BEGIN")
        [(pence,)] = readers[0].execute("SELECT * FROM tea")
        readers[1].rollback()
        return pence

    read_in_relay()
    for pence in 2, 3, 4:
        if pence == 4:
            # Only the log's length counts, and a hole takes no disk.
            os.truncate(f"{site.file}-wal", 2 << 30)
        set_price(site, "tea", pence)
        until(lambda pence=pence: read_in_relay() == pence)


def test_it_goes_on_when_it_cannot_print(site):
    with closing(sqlite3.connect(site.file)) as db:
        db.executescript("UPDATE jam SET pence = 9")
    with Path("/dev/full").open("w") as full:
        command = [*site.command, "--once"]
        subprocess.run(command, env=site.cluster.env, stdout=full, stderr=full, check=True)
    assert prices(site.file) == (1, 1)
