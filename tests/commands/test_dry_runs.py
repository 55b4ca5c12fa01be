"""A dry run of `migrate` reports its own changes, and all of them."""

import sqlite3
from contextlib import closing

import fencepost


def test_it_starts_again_if_a_rival_has_written_to_its_fork(cluster, commands, volume):
    fork = f"fencepost-dry-run.{volume}"
    commands.values("CREATE TABLE prices(cents)")
    for number in range(10, 60):
        (commands.folder / f"{number}.sql").write_text(f"CREATE TABLE t{number}(n)")
    (commands.folder / "60.sql").write_text("INSERT INTO offers VALUES (1)")
    migrate = ("migrate", commands.folder, "--volume", volume, "--dry-run")
    with fencepost.Client(cluster.urls) as client, commands.start(*migrate) as dry:
        while not list(client.volumes(fork)) and dry.poll() is None:
            pass
        cluster.run("sql", fork, "CREATE TABLE offers(n)")
        assert "no such table: offers" in dry.communicate()[0]


def test_it_gives_no_total_that_leaves_a_shop_out(cluster, commands, volume):
    for number, size in enumerate([10, 17_000_000]):
        with closing(sqlite3.connect(path := commands.folder / f"{number}.db")) as db:
            db.executescript(f"CREATE TABLE scans AS SELECT zeroblob({size})")
        cluster.run("import", f"{volume}-{number}", path)
    (script := commands.folder / "1.sql").write_text("DELETE FROM scans")
    code, printed = commands.run("migrate", script, "--prefix", volume, "--dry-run")
    assert code == 0 and "unknown. Rows: no total" in printed, printed
    assert f"{volume}-0  migrated  rows: 0 inserted, 0 updated, 1 deleted" in printed
    assert f"the rows that change in {volume}-1 cannot be counted" in printed
