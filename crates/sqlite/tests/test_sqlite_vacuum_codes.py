"""A VACUUM that loses its turn fails with the code of any other lost transaction."""

import sqlite3
from itertools import count
from types import SimpleNamespace

import pytest
from volumes import assert_sound, fill


def test_a_vacuum_whose_node_dies_while_it_copies(own_cluster, connect):
    writer = connect(1, on=own_cluster)
    writer.execute("CREATE TABLE receipts(x PRIMARY KEY)")
    fill(writer, "receipts", 3000)
    # With other nodes it does not share the writer's pages.
    db, looks = connect(None, on=SimpleNamespace(urls=own_cluster.urls[:2])), count()
    db.set_progress_handler(lambda: next(looks) == 100 and own_cluster.nodes[0].kill(), 1)
    # Python picks another class for a code that it has not asked for.
    with pytest.raises(sqlite3.OperationalError) as raised:
        db.execute("VACUUM")
    assert raised.value.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
    db.set_progress_handler(None, 0)
    with pytest.raises(sqlite3.IntegrityError):
        db.execute("INSERT INTO receipts SELECT x FROM receipts LIMIT 1")
    db.execute("VACUUM")
    assert_sound(db)
