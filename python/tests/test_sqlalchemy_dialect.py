"""What SQLAlchemy's own suite does not try: URLs, modes, and commits that fail."""

from pathlib import Path

import pytest
import tomllib
from sqlalchemy import NullPool, create_engine, event, exc, text
from sqlalchemy.dialects import registry

PROJECT = tomllib.loads((Path(__file__).parents[1] / "pyproject.toml").read_text())["project"]
for name, target in PROJECT["entry-points"]["sqlalchemy.dialects"].items():
    registry.register(name, *target.split(":"))

COUNT = text("SELECT count(*) FROM line")


@pytest.fixture
def engine(cluster, volume, sql_path):
    engine = create_engine(f"fencepost://127.0.0.1:{cluster.nodes[0].port}/{volume}", pool_size=1)
    with engine.begin() as db:
        db.exec_driver_sql("CREATE TABLE item(id INTEGER PRIMARY KEY)")
        db.exec_driver_sql("CREATE TABLE line(item REFERENCES item DEFERRABLE INITIALLY DEFERRED)")
    yield engine
    engine.dispose()


def test_a_failed_commit_leaves_nothing_for_the_pools_next_user(engine):
    with engine.connect() as db:
        db.exec_driver_sql("INSERT INTO line VALUES (7)")
        with pytest.raises(exc.IntegrityError):
            db.commit()
    with engine.begin() as db:
        db.exec_driver_sql("INSERT INTO item VALUES (7)")
        assert db.scalar(COUNT) == 0


def test_a_mode_lasts_until_its_connection_goes_back_to_the_pool(engine):
    reports = engine.execution_options(fencepost_mode="READONLY")
    with reports.begin() as db, pytest.raises(exc.OperationalError, match="READONLY"):
        db.exec_driver_sql("INSERT INTO line VALUES (NULL)")
    with engine.begin() as db:
        db.exec_driver_sql("INSERT INTO line VALUES (NULL)")
    with reports.begin() as db:
        assert db.scalar(COUNT) == 1


@pytest.mark.parametrize("is_first", [False, True])
@pytest.mark.parametrize("sql", ["PRAGMA busy_timeout = 5000", "SELECT 1", "PRAGMA optimize"])
def test_a_listener_for_new_connections_defeats_no_option(engine, sql, is_first):
    fresh = create_engine(engine.url, poolclass=NullPool)
    event.listen(fresh, "connect", lambda db, _: db.cursor().execute(sql), insert=is_first)
    reports = fresh.execution_options(fencepost_mode="READONLY")
    with reports.begin() as db, pytest.raises(exc.OperationalError, match="READONLY"):
        db.exec_driver_sql("INSERT INTO line VALUES (NULL)")
    with fresh.execution_options(isolation_level="AUTOCOMMIT").connect() as db:
        db.exec_driver_sql("INSERT INTO line VALUES (NULL)")
    with engine.connect() as db:
        assert db.scalar(COUNT) == 1


def test_a_listeners_writes_are_saved_and_those_that_a_user_left_are_not(engine):
    fresh = create_engine(engine.url, pool_size=1, pool_reset_on_return=None)
    event.listen(fresh, "connect", lambda db, _: db.execute("INSERT INTO line VALUES (NULL)"))
    for _ in range(2):
        raw = fresh.raw_connection()
        raw.cursor().execute("INSERT INTO line VALUES (NULL)")
        raw.close()
    fresh.dispose()
    with engine.connect() as db:
        assert db.scalar(COUNT) == 1


def test_an_engine_that_never_rolls_back_keeps_no_snapshot(engine):
    lone = create_engine(engine.url, isolation_level="AUTOCOMMIT", skip_autocommit_rollback=True)
    with lone.connect() as db:
        assert db.scalar(COUNT) == 0
        with engine.begin() as other:
            other.exec_driver_sql("INSERT INTO line VALUES (NULL)")
        assert db.scalar(COUNT) == 1
    lone.dispose()


def test_a_url_has_the_nodes_the_token_and_the_authority(guarded):
    first, second = (f"127.0.0.1:{node.port}" for node in guarded.nodes)
    guarded.run("sql", "shop", "CREATE TABLE line(item)")
    reader, ca_file = guarded.run("token", "--all").strip(), guarded.env["FENCEPOST_CA_FILE"]
    guarded.nodes[0].stop()
    query = f"node={second}&ca_file={ca_file}&mode=READONLY"
    engine = create_engine(f"fencepost+https://:{reader}@{first}/shop?{query}", pool_pre_ping=True)
    for _ in range(2):
        with engine.connect() as db:
            assert db.scalar(COUNT) == 0
    engine.dispose()


@pytest.mark.parametrize(
    ("url", "words"),
    [("fencepost:///shop?nodes=a", "may only have"), ("fencepost://token@a/shop", ":TOKEN@")],
)
def test_a_slip_in_a_url_is_named(url, words):
    with pytest.raises(exc.ArgumentError, match=words):
        create_engine(url)
