"""The DB-API driver on healthy nodes."""

import datetime
import enum
import os
import pickle
import struct
import subprocess
import sys
from contextlib import closing
from decimal import Decimal

import pytest

from fencepost import dbapi

STOCK = "SELECT item, count FROM stock ORDER BY item"
SELL = "UPDATE stock SET count = count - 1 WHERE item = 'tea'"


@pytest.fixture
def db(cluster, volume, sql_path):
    with closing(dbapi.connect(volume, cluster.urls)) as db:
        with db:
            db.execute("CREATE TABLE stock(item TEXT PRIMARY KEY, count INT CHECK (count >= 0))")
            db.execute("INSERT INTO stock VALUES ('tea', 10)")
        yield db


@pytest.fixture
def saved(cluster, volume):
    """Runs a statement on another connection."""
    with closing(dbapi.connect(volume, cluster.urls[::-1], autocommit=True)) as other:
        yield lambda sql=STOCK: other.execute(sql).fetchall()


def test_values_come_back_exactly(db, saved):
    integers = [0, -1, 2**31, 2**53 + 1, 2**63 - 1, -(2**63)]
    floats = [0.1, 3.0, 1e22, 5e-324, 1.7976931348623157e308, -0.0, 2.0**63]
    texts = ["", "a\0b", '"\\\n\x1f\u2028', "née 🍵", "007", "x" * 300_000]
    blobs = [b"", b"\0", b"\xff\xfe", bytes(range(256)), os.urandom(300_001)]
    values = [None, *integers, *floats, *texts, *blobs]
    db.execute("CREATE TABLE anything(value)")
    db.executemany("INSERT INTO anything VALUES (?)", ([value] for value in values))
    db.commit()

    def exact(value):
        return type(value), struct.pack("d", value) if isinstance(value, float) else value

    assert [exact(it) for (it,) in saved("SELECT * FROM anything")] == list(map(exact, values))


def test_other_types_become_sqlites(db):
    size, name = enum.IntEnum("Size", "S M"), enum.Enum("Name", {"A": "a"}, type=str)
    moment = datetime.datetime(2027, 1, 5, 9, 30, 0, 17)
    given = [True, size.M, name.A, Decimal("0.10"), moment, moment.date(), memoryview(b"abc")[::2]]
    expected = (1, 2, "a", "0.10", "2027-01-05 09:30:00.000017", "2027-01-05", b"ac")
    assert db.execute("SELECT ?, ?, ?, ?, ?, ?, ?", given).fetchone() == expected
    assert db.execute("SELECT :b, :a", {"a": 1, "b": 2, "c": 3}).fetchone() == (2, 1)


def test_a_name_in_a_text_or_a_comment_is_no_parameter(db):
    cursor = db.execute("SELECT :a, ':b' AS [:c] -- :d", dict.fromkeys("abcd", 1))
    assert cursor.fetchone() == (1, ":b")


@pytest.mark.parametrize("setting", ["isolation_level", "row_factory"])
def test_a_setting_of_sqlite3_is_refused_and_not_ignored(setting):
    with pytest.raises(AttributeError, match=setting):
        setattr(dbapi.connect("shop", "127.0.0.1:1"), setting, None)


@pytest.mark.parametrize(
    ("parameters", "kind", "words"),
    [
        ([2**63], dbapi.DataError, "64 bits"),
        ([float("nan")], dbapi.DataError, "nan"),
        ([float("-inf")], dbapi.DataError, "-inf"),
        (["\ud800"], dbapi.DataError, "surrogate"),
        ([object()], dbapi.ProgrammingError, "type object"),
        ("a", dbapi.ProgrammingError, "tuple"),
        ([1, 2], dbapi.ProgrammingError, "2 values"),
    ],
)
def test_a_bad_parameter_is_refused_and_the_transaction_goes_on(db, saved, parameters, kind, words):
    db.execute(SELL)
    with pytest.raises(kind, match=words):
        db.execute("INSERT INTO stock VALUES ('rice', ?)", parameters)
    db.commit()
    assert saved() == [("tea", 9)]


def test_a_cursor_follows_pep_249(db):
    cursor = db.executemany("INSERT INTO stock VALUES (?, 1)", [["a"], ["b"], ["c"]])
    assert (cursor.rowcount, cursor.lastrowid, cursor.description) == (3, 4, None)
    assert cursor.execute("UPDATE stock SET count = 2 WHERE item = 'none'").rowcount == 0
    cursor.execute(STOCK)
    assert [it[:2] for it in cursor.description] == [
        ("item", dbapi.STRING),
        ("count", dbapi.NUMBER),
    ]
    assert (cursor.rowcount, cursor.fetchone(), cursor.fetchmany()) == (-1, ("a", 1), [("b", 1)])
    assert (list(cursor), cursor.fetchall()) == ([("c", 1), ("tea", 10)], [])
    cursor.close()
    with pytest.raises(dbapi.ProgrammingError, match="cursor is closed"):
        cursor.fetchone()
    db.close()
    with pytest.raises(dbapi.ProgrammingError, match="connection is closed"):
        db.commit()


@pytest.mark.parametrize("end", ["rollback", "close"])
def test_nothing_is_saved_before_commit(db, saved, end):
    db.execute(SELL)
    db.execute("CREATE TABLE more(a)")
    assert saved() == [("tea", 10)]
    getattr(db, end)()
    assert saved("SELECT count, (SELECT count(*) FROM pragma_table_list('more')) FROM stock") == [
        (10, 0)
    ]


def test_a_transaction_that_only_reads_makes_no_commit(db, client, volume):
    db.execute(STOCK)
    db.commit()
    assert client.snapshot(volume).lsn == db.lsn == 1


def test_a_failed_statement_leaves_the_rest_to_its_program(db, saved):
    with pytest.raises(dbapi.IntegrityError) as caught:
        db.executemany("INSERT INTO stock VALUES (?, 1)", [["rice"], ["tea"], ["salt"]])
    assert pickle.loads(pickle.dumps(caught.value)).code == "SQLITE_CONSTRAINT_PRIMARYKEY"
    db.commit()
    assert saved() == [("rice", 1), ("tea", 10)]


@pytest.mark.parametrize(
    "ender", ["INSERT OR ROLLBACK INTO stock VALUES ('tea', 1)", "SELECT 9e999"]
)
def test_nothing_is_saved_after_an_error_has_ended_the_transaction(db, saved, ender):
    db.execute(SELL)
    with pytest.raises(dbapi.DatabaseError):
        db.execute(ender)
    for call in lambda: db.execute(SELL), db.commit, db.commit, lambda: db.execute(SELL):
        with pytest.raises(dbapi.OperationalError):
            call()
    db.rollback()
    assert db.execute(STOCK).fetchall() == saved() == [("tea", 10)]


def test_a_commit_that_breaks_a_deferred_key_fails_each_time(db, saved):
    db.execute("CREATE TABLE line(item REFERENCES stock DEFERRABLE INITIALLY DEFERRED)")
    db.commit()
    db.execute("INSERT INTO line VALUES ('rice')")
    with pytest.raises(dbapi.IntegrityError):
        db.commit()
    with pytest.raises(dbapi.OperationalError, match="call rollback"):
        db.commit()
    db.rollback()
    db.execute("PRAGMA foreign_keys = OFF")
    db.execute("INSERT INTO line VALUES ('salt')")
    db.commit()
    assert saved("SELECT * FROM line") == [("salt",)]


def test_with_autocommit_each_call_is_a_transaction(db, saved):
    db.autocommit = True
    assert db.execute(f"{SELL} RETURNING count").fetchall() == saved("SELECT count FROM stock")
    with pytest.raises(dbapi.IntegrityError):
        db.executemany("INSERT INTO stock VALUES (?, 1)", [["rice"], ["tea"]])
    with pytest.raises(dbapi.ProgrammingError, match="needs a transaction"):
        db.execute("SAVEPOINT one")
    db.execute("PRAGMA user_version = 7")
    db.execute("VACUUM")
    for sql in "; /* x */ begin immediate transaction;", SELL, "ROLLBACK", "BEGIN", SELL, "end":
        db.execute(sql)
    assert (saved(), saved("PRAGMA user_version")) == ([("tea", 8)], [(7,)])


@pytest.mark.parametrize("sql", [f"COMMIT; {SELL}", f"{SELL}; COMMIT", f"BEGIN; {SELL}", ""])
def test_a_call_takes_one_statement(db, saved, sql):
    db.execute(SELL)
    with pytest.raises(dbapi.ProgrammingError):
        db.execute(sql)
    assert saved() == [("tea", 10)]


def test_many_rows_go_in_several_requests_of_one_transaction(db, saved):
    db.autocommit = True
    rows = [[f"{number:0500}"] for number in range(5000)]
    with pytest.raises(dbapi.IntegrityError):
        db.executemany("INSERT INTO stock VALUES (?, 1)", [*rows, ["tea"]])
    assert db.executemany("INSERT INTO stock VALUES (?, 1)", rows).rowcount == 5000
    assert saved("SELECT count(*) FROM stock") == [(5001,)]


def test_transact_runs_again_after_a_rival(db, saved):
    db.mode, counts = "DEFERRED", []

    def sell(db):
        counts.append(db.execute("SELECT count FROM stock").fetchone()[0])
        if len(counts) == 1:
            saved(SELL)
        db.execute("UPDATE stock SET count = ?", [counts[-1] - 1])

    db.transact(sell)
    assert (counts, saved()) == ([10, 9], [("tea", 8)])


def test_a_long_transaction_that_fails_names_the_limit(db, saved, monkeypatch):
    monkeypatch.setattr("fencepost.dbapi._transaction._LONG_S", 0.0, raising=False)
    db.mode = "DEFERRED"
    db.execute(STOCK)
    saved(SELL)
    with pytest.raises(dbapi.RolledBack, match="had been open for"):
        db.execute(SELL)


def test_the_past_and_readonly_refuse_writes(db, cluster, volume):
    with db:
        db.execute(SELL)
    now = datetime.datetime.now(datetime.timezone(datetime.timedelta(hours=2)))
    pasts = [({"at": at}, count) for at, count in ((1, 10), (now, 9), (now.isoformat(), 9))]
    for options, count in *pasts, ({"mode": "readonly"}, 9):
        with closing(dbapi.connect(volume, cluster.urls, **options)) as reader:
            with pytest.raises(dbapi.OperationalError, match="READONLY"):
                reader.execute("VACUUM")
            assert reader.execute(STOCK).fetchall() == [("tea", count)]
            with pytest.raises(dbapi.OperationalError):
                reader.execute(SELL)


def test_what_a_node_cannot_do_says_so(db):
    with pytest.raises(dbapi.NotSupportedError, match="temporary"):
        db.execute("CREATE TEMP TABLE t(a)")
    with pytest.raises(dbapi.OperationalError, match="use the extension"):
        db.execute("SELECT 'a' REGEXP 'a'")


def test_a_forked_process_has_its_own_socket_and_not_the_transaction(db, saved):
    db.execute(SELL)
    if not (child := os.fork()):
        try:
            with pytest.raises(dbapi.ProgrammingError, match="forked"):
                db.commit()
            db.rollback()
            db.autocommit = True
            os._exit(any(db.execute("SELECT ?", [n]).fetchone() != (n,) for n in range(50)))
        finally:
            os._exit(2)
    assert all(db.execute("SELECT ?", [-n]).fetchone() == (-n,) for n in range(50))
    db.commit()
    assert (os.waitpid(child, 0)[1], saved()) == (0, [("tea", 9)])


@pytest.mark.parametrize(
    ("options", "words"),
    [
        ({"volume": "shop/7"}, "name has"),
        ({"nodes": "http://127.0.0.1:1/v1/volumes/shop/sql/"}, "HOST:PORT"),
        ({"nodes": "127.0.0.1:74000"}, "HOST:PORT"),
        ({"nodes": []}, "at least one"),
        ({"mode": "fast"}, "IMMEDIATE"),
        ({"token": "a\nb"}, "line break"),
        ({"ca_file": __file__, "nodes": "https://127.0.0.1:1"}, "PEM"),
        ({"ca_file": __file__, "nodes": "127.0.0.1:1"}, "https://"),
        ({"at": datetime.datetime(2027, 1, 1)}, "time zone"),
    ],
)
def test_a_bad_setting_is_refused_at_once(options, words):
    with pytest.raises(dbapi.InterfaceError, match=words):
        dbapi.connect(**{"volume": "shop", **options})


def test_tokens_and_tls(guarded, monkeypatch):
    token, ca_file = guarded.env["FENCEPOST_TOKEN"], guarded.env["FENCEPOST_CA_FILE"]
    reader = guarded.run("token", "--all").strip()

    def run(sql, **options):
        options = {"token": token, "ca_file": ca_file, "timeout": 600, **options}
        with closing(dbapi.connect("shop", guarded.urls, **options)) as db, db:
            return db.execute(sql).fetchall()

    run("CREATE TABLE stock AS SELECT 'tea' item, 10 count")
    assert run(STOCK, token=reader, mode="DEFERRED") == [("tea", 10)]
    for options, words in [
        ({"token": reader}, "READONLY"),
        ({"token": "wrong"}, "token"),
        ({"ca_file": None}, "ca_file"),
    ]:
        with pytest.raises(dbapi.OperationalError, match=words):
            run(SELL, **options)


def test_a_statement_that_is_too_long_fails_without_a_replay(db):
    db.execute(SELL)
    with pytest.raises(dbapi.OperationalError, match="may take 5 s") as caught:
        db.execute(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT 1 FROM n) SELECT max(i) FROM n"
        )
    assert not isinstance(caught.value, dbapi.RolledBack)


def test_it_needs_neither_sqlite3_nor_grpc(cluster, volume):
    program = """if True:
        import sys
        sys.modules.update(sqlite3=None, grpc=None)
        from fencepost import dbapi
        print(dbapi.connect(*sys.argv[1:]).execute("SELECT 7").fetchall())
    """
    command = [sys.executable, "-c", program, volume, cluster.urls[0]]
    assert subprocess.check_output(command, text=True) == "[(7,)]\n"
