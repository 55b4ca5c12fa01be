"""Settings, attachments and URIs: each works, or is refused with its cause and changes nothing."""

import socket
import sqlite3
from contextlib import closing

import pytest
from volumes import assert_sound, fails, fill, in_another_thread, one, sell, tea, uri


@pytest.mark.parametrize(
    ("pragma", "answer"),
    [
        ("journal_mode = WAL", "delete"),
        ("journal_mode = MEMORY", "memory"),
        ("journal_mode = PERSIST", "persist"),
        ("journal_mode = TRUNCATE", "truncate"),
        ("locking_mode = Exclusive", "normal"),
        ("synchronous = OFF", None),
        ("page_size = 4096", None),
        ("auto_vacuum = FULL", None),
        ("mmap_size = 100000000", None),
        ("temp_store = FILE", None),
    ],
)
def test_a_setting_that_works(connect, pragma, answer):
    db, other = connect(0), connect(1)
    rows = db.execute(f"PRAGMA {pragma}").fetchall()
    assert answer is None or rows == [(answer,)]
    db.executescript("PRAGMA cache_size = 5; CREATE TABLE t(x)")
    fill(db, "t", 200)
    fill(other, "t", 200)
    db.executescript("BEGIN; DELETE FROM t WHERE rowid % 2; ROLLBACK")
    db.execute("DELETE FROM t WHERE rowid > 300")
    assert one(other, "SELECT count(*) FROM t") == 300
    assert_sound(other)


@pytest.mark.parametrize(
    ("pragma", "cause"),
    [("page_size = 8192", "pages are 4096 bytes"), ("JOURNAL_MODE = off", "without a journal")],
)
def test_a_setting_that_is_refused(shop, pragma, cause):
    with pytest.raises(sqlite3.Error, match=cause):
        shop.execute(f"PRAGMA {pragma}")
    shop.execute("VACUUM")
    assert (tea(shop), one(shop, "PRAGMA page_size")) == (10, 4096)


@pytest.mark.parametrize(
    ("setting", "works"),
    [("journal_mode=WAL", True), ("page_size=1024", False), ("page_size=8192", False)],
)
def test_the_backup_interface(shell, shop, tmp_path, setting, works):
    with closing(sqlite3.connect(tmp_path / "other.db")) as local:
        local.executescript(
            f"PRAGMA {setting}; CREATE TABLE stock(item, count); INSERT INTO stock VALUES('tea', 3)"
        )
    run = shell(".restore other.db\nUPDATE stock SET count = count - 1;\n.backup copy.db\n")
    assert run.stderr == "" if works else "PRAGMA page_size=4096; VACUUM" in run.stderr
    with closing(sqlite3.connect(tmp_path / "copy.db")) as copy:
        assert tea(copy) == tea(shop) == (2 if works else 9)
    assert_sound(shop)


def test_local_files_and_temporary_tables_stay_local(shop, tmp_path):
    shop.executescript("PRAGMA temp_store = FILE; CREATE TEMP TABLE big(x)")
    fill(shop, "big", 10_000)
    assert len(shop.execute("SELECT x FROM big ORDER BY x").fetchall()) == 10_000
    shop.execute("VACUUM INTO ?", [str(tmp_path / "copy.db")])
    shop.execute("ATTACH ? AS copy", [str(tmp_path / "copy.db")])
    shop.execute("INSERT INTO copy.stock SELECT 'more ' || item, count FROM main.stock")
    assert one(shop, "SELECT fencepost_head()") == 1
    shop.execute("INSERT OR IGNORE INTO main.stock SELECT * FROM copy.stock")
    assert one(shop, "SELECT sum(count) FROM main.stock") == 20


def test_a_statement_that_only_reads_the_volume_keeps_no_writer_waiting(connect, shop):
    sell(connect(1))
    shop.executescript("BEGIN; CREATE TEMP TABLE copy AS SELECT * FROM stock")
    in_another_thread(sell, connect(1))
    assert (tea(shop), one(shop, "SELECT count FROM copy")) == (9, 9)
    with fails("SQLITE_BUSY_SNAPSHOT"):
        sell(shop)


@pytest.mark.parametrize(
    ("name", "parameters", "cause"),
    [
        ("shop/", {}, "a name is 1 to 128 characters"),
        ("x" * 600, {}, "a name is 1 to 128 characters"),
        ("absent", {"mode": "ro"}, "no such volume"),
        ("absent", {"mode": "rw"}, "no such volume"),
        ("shop", {"lsn": "-1"}, "lsn is not valid"),
        ("shop", {"lsm": "1"}, 'no parameter "lsm"'),
        ("shop", {"nolock": "1"}, 'no parameter "nolock"'),
        ("shop", {"immutable": "1"}, 'no parameter "immutable"'),
        ("shop", {"cache": "shared"}, "shared cache"),
        ("shop", {"turn": "nan"}, "turn is not valid"),
        ("shop", {"page_cache": "lots"}, "page_cache is not valid"),
        ("shop", {"ca_file": "ca.pem"}, "would not use TLS"),
    ],
)
def test_a_bad_uri_names_its_cause(connect, capfd, name, parameters, cause):
    with fails("SQLITE_CANTOPEN"):
        connect(name=name, **parameters)
    assert cause in capfd.readouterr().err


def test_a_bare_name_is_neither_taken_for_a_volume_nor_for_a_file(shop, capfd):
    with fails("SQLITE_CANTOPEN"):
        shop.execute("ATTACH 'other.db' AS other")
    assert "write ./other.db for a local file" in capfd.readouterr().err


def test_a_node_that_is_down_is_named_or_passed_over(cluster, volume, shop, capfd, monkeypatch):
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        down = f"http://127.0.0.1:{unused.getsockname()[1]}"
        with fails("SQLITE_CANTOPEN"):
            sqlite3.connect(uri(volume, down), uri=True)
        assert down in capfd.readouterr().err
        monkeypatch.setenv("FENCEPOST_NODE", f"{down}, {cluster.urls[1]}/\r\n")
        with closing(sqlite3.connect(f"file:{volume}?vfs=fencepost", uri=True)) as db:
            assert tea(db) == 10


def test_a_volume_of_other_pages_is_left_alone(connect, cluster, volume, tmp_path):
    (tmp_path / "page").write_bytes(b"not SQLite".ljust(4096, b"\xee"))
    cluster.run("write", volume, "0", tmp_path / "page")
    db = connect()
    with fails("SQLITE_NOTADB"):
        db.execute("CREATE TABLE t(x)")
    assert len(cluster.run("log", volume, "--json").splitlines()) == 1


def test_loading_twice_and_asking_a_local_database(shell, extension):
    run = shell(
        f".load {extension}\n.vfsname\nSELECT fencepost_lsn();SELECT fencepost_lsn('temp');"
    )
    assert run.stdout == "fencepost\n0\n"
    assert '"temp" is not a Fencepost volume' in run.stderr


def test_tokens_and_tls(extension, start_cluster, volume, tmp_path, monkeypatch, capfd):
    cluster = start_cluster(nodes=1, node_args=["--guard"])
    node = cluster.urls[0].replace("http:", "https:")

    def token(*scope):
        return cluster.run("token", "--store", cluster.store_url, *scope).strip()

    def connect(**parameters):
        return closing(sqlite3.connect(uri(volume, node, **parameters), uri=True))

    (tmp_path / "ca.pem").write_text(token("--ca"))
    writer = token("--volume", volume, "--write")
    with connect(token=writer, ca_file=tmp_path / "ca.pem") as db:
        db.executescript("CREATE TABLE stock(item, count); INSERT INTO stock VALUES('tea', 10)")
    with fails("SQLITE_CANTOPEN"):
        connect(token=writer)
    monkeypatch.setenv("FENCEPOST_CA_FILE", str(tmp_path / "ca.pem"))
    for parameters in {}, {"token": token("--volume", "another", "--write")}:
        with fails("SQLITE_CANTOPEN"):
            connect(**parameters)
    monkeypatch.setenv("FENCEPOST_TOKEN", token("--volume", volume) + "\n")
    with connect() as db:
        db.execute("CREATE TEMP TABLE copy AS SELECT * FROM stock")
        with fails("SQLITE_PERM"):
            sell(db)
        assert tea(db) == 10
    assert writer not in capfd.readouterr().err


def test_a_mode_that_sqlite_would_ignore_is_refused(connect, shop):
    with fails("SQLITE_CANTOPEN"):
        connect(Mode="ro")
