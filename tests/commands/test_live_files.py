"""Imports and exports while others use the file or the volume."""

import os
import pickle
import shutil
import socket
import sqlite3
import subprocess
import threading
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest

import fencepost

LARGE = 32 << 20


@pytest.fixture
def relay(cluster):
    """Starts a relay to a node. It calls `midway` once 1 MiB has passed in one direction, and holds
    the rest back until that returns. If it returns true, that connection is cut."""

    def start(midway):
        once = threading.Lock()
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))

        def pump(source, target):
            passed = 0
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    passed += len(data)
                    if passed > 1 << 20 and once.acquire(blocking=False) and midway():
                        break
                    target.sendall(data)
            for end in source, target:
                with suppress(OSError):
                    end.shutdown(socket.SHUT_RDWR)

        def accept():
            with suppress(OSError):
                while True:
                    near = stack.enter_context(listener.accept()[0])
                    far = socket.create_connection(("127.0.0.1", cluster.nodes[0].port))
                    for way in (near, stack.enter_context(far)), (far, near):
                        threading.Thread(target=pump, args=way, daemon=True).start()

        threading.Thread(target=accept, daemon=True).start()
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        return f"http://127.0.0.1:{listener.getsockname()[1]}"

    with ExitStack() as stack:
        yield start


@pytest.fixture
def client(cluster):
    with fencepost.Client(cluster.urls) as client:
        yield client


@pytest.fixture
def large(tmp_path):
    (path := tmp_path / "large").write_bytes(os.urandom(LARGE))
    return path


def sell(client, volume):
    return client.commit(volume, 0, [fencepost.Write(0, b"s" * 4096)])


def test_an_import_that_is_sent_again_replaces_no_commit_that_got_in_first(
    commands, client, volume, relay, large, cluster
):
    nodes = f"{relay(lambda: sell(client, volume))},{cluster.urls[1]}"
    code, printed = commands.run("import", volume, large, "--node", nodes)
    assert (code, client.head(volume).lsn) == (1, 1), printed


def test_an_import_replaces_no_commit_that_got_in_while_its_pipe_was_read(commands, client, volume):
    with commands.start("import", volume, "-") as importer:
        # More than a pipe holds, so the command is reading by now.
        importer.stdin.write("x" * (2 << 20))
        sell(client, volume)
        printed = importer.communicate()
    assert (importer.returncode, client.head(volume).lsn) == (1, 1), printed


def test_an_import_misses_no_sale_that_goes_to_the_wal_meanwhile(commands, volume, relay, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "shop.db", check_same_thread=False)) as db:
        db.executescript(f"CREATE TABLE t AS SELECT randomblob({LARGE}); PRAGMA journal_mode = WAL")
        node = relay(lambda: not db.executescript("INSERT INTO t VALUES ('a sale')"))
        code, printed = commands.run("import", volume, path, "--node", node)
    assert code == 1 and "changed while it was read" in printed


def test_nor_one_in_a_wal_that_is_beside_another_path(commands, volume, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        db.executescript("CREATE TABLE t(a); PRAGMA journal_mode = WAL; INSERT INTO t VALUES (7)")
        os.link(path, link := tmp_path / "mounted.db")
        code, printed = commands.run("import", volume, link)
        assert code == 1 and "-wal file is not beside" in printed
    link.unlink()
    assert commands.run("import", volume, path)[0] == 0
    assert commands.values("SELECT a FROM t") == [7]


@pytest.fixture
def dead(tmp_path):
    """A database whose program has died with a commit in its -wal."""
    with closing(sqlite3.connect(tmp_path / "live.db")) as db:
        db.executescript("CREATE TABLE t(a); PRAGMA journal_mode = WAL; INSERT INTO t VALUES (7)")
        for suffix in "", "-wal":
            shutil.copy(tmp_path / f"live.db{suffix}", tmp_path / f"dead.db{suffix}")
    return tmp_path / "dead.db"


def test_nor_one_in_a_wal_that_a_dead_program_left_there(commands, volume, dead):
    os.link(dead, link := dead.with_name("linked.db"))
    code, printed = commands.run("import", volume, link)
    assert code == 1 and "-wal file is not beside" in printed


def test_nor_if_the_file_is_mounted_by_itself(cluster, binary, volume, dead):
    apart = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
    (mounted := dead.with_name("mounted.db")).touch()
    mount = f"mount --bind {dead} {mounted}"
    if not shutil.which("unshare") or subprocess.run([*apart, mount]).returncode:
        pytest.skip("this user cannot mount")
    command = f"{mount} && {binary} import {volume} {mounted} --node {cluster.urls[0]}"
    done = subprocess.run([*apart, command], capture_output=True, text=True)
    assert done.returncode == 1 and "-wal file is not beside" in done.stderr


def test_pages_of_an_open_transaction_are_not_imported(commands, client, volume, tmp_path):
    with closing(sqlite3.connect(path := tmp_path / "shop.db")) as db:
        db.executescript("""PRAGMA journal_mode = MEMORY; PRAGMA cache_size = 1;
            CREATE TABLE t AS SELECT zeroblob(400000) a;
            BEGIN; UPDATE t SET a = randomblob(400000)""")
        code, printed = commands.run("import", volume, path)
        assert code == 1 and "locked for writing" in printed
        with pytest.raises(fencepost.Invalid, match="locked for writing"):
            client.import_file(volume, path)
        db.commit()
        assert commands.run("import", volume, path)[0] == 0


@pytest.fixture
def crashed(tmp_path):
    """A database with a hot journal, as a program leaves it that dies in a large transaction."""
    with closing(sqlite3.connect(tmp_path / "live.db")) as db:
        db.executescript("""PRAGMA cache_size = 1; CREATE TABLE t AS SELECT zeroblob(400000) a;
            BEGIN; UPDATE t SET a = randomblob(400000)""")
        for suffix in "", "-journal":
            shutil.copy(tmp_path / f"live.db{suffix}", tmp_path / f"shop.db{suffix}")
    return tmp_path / "shop.db"


def test_a_file_on_standard_input_is_checked_like_one_that_is_named(commands, volume, crashed):
    with crashed.open() as file, commands.start("import", volume, "-", stdin=file) as importer:
        assert "shop.db-journal" in importer.communicate()[1]
    assert importer.returncode == 1


@pytest.mark.xfail(strict=True, reason="these pages fit each other, and a pipe shows no journal")
def test_half_a_transaction_is_not_imported_from_a_pipe(commands, volume, crashed):
    with (
        subprocess.Popen(["cat", crashed], stdout=subprocess.PIPE) as cat,
        commands.start("import", volume, "-", stdin=cat.stdout) as importer,
    ):
        importer.communicate()
    assert importer.returncode == 1


def test_a_journal_that_cannot_be_read_counts_as_live(commands, client, volume, crashed):
    journal = crashed.with_name("shop.db-journal")
    # Unlike a mode, a loop of links also stops root.
    journal.unlink()
    journal.symlink_to(journal)
    assert commands.run("import", volume, crashed)[0] == 1
    with pytest.raises(OSError, match="journal"):
        client.import_file(volume, crashed)


def test_an_unknown_outcome_outlives_its_client(volume, relay, large):
    with (
        pytest.raises(fencepost.OutcomeUnknown) as unknown,
        fencepost.Client(relay(lambda: True), timeout=0) as cut,
    ):
        cut.import_file(volume, large)
    assert unknown.value.settle() == 1
    assert pickle.loads(pickle.dumps(unknown.value)).id == unknown.value.id


def test_an_import_that_breaks_leaves_no_file_for_the_collector_to_close(volume, relay, large):
    with fencepost.Client(relay(lambda: True), timeout=0) as cut:
        with pytest.raises(fencepost.OutcomeUnknown):
            cut.import_file(volume, large)
        assert large not in {entry.resolve() for entry in Path("/dev/fd").iterdir()}


def test_python_imports_no_file_that_changes_meanwhile(client, volume, relay, large):
    def change():
        with large.open("r+b") as file:
            file.write(b"changed")

    with fencepost.Client(relay(change)) as slow, pytest.raises(fencepost.Error, match="changed"):
        slow.import_file(volume, large)
    with pytest.raises(fencepost.NoSuchVolume):
        client.head(volume)


def test_settling_an_import_never_sends_another_file(client, volume, relay, large):
    with fencepost.Client(relay(lambda: True), timeout=0) as cut:
        with pytest.raises(fencepost.OutcomeUnknown) as unknown:
            cut.import_file(volume, large)
        large.write_bytes(os.urandom(LARGE + 4096))
        with pytest.raises(fencepost.OutcomeUnknown, match="changed"):
            unknown.value.settle()
        sell(client, volume)
        with pytest.raises(fencepost.Conflict):
            unknown.value.settle()


@pytest.mark.parametrize("way", ["command", "python"])
@pytest.mark.parametrize("opening", ["PRAGMA journal_mode = WAL", "BEGIN"])
def test_an_export_keeps_a_file_that_a_program_starts_to_write(
    commands, client, volume, relay, large, tmp_path, way, opening
):
    client.import_file(volume, large)
    with closing(sqlite3.connect(path := tmp_path / "shop.db", check_same_thread=False)) as db:
        db.execute("CREATE TABLE t(a)")
        node = relay(lambda: not db.executescript(f"{opening}; INSERT INTO t VALUES (1)"))
        if way == "command":
            assert commands.run("export", volume, path, "--node", node)[0] == 1
        else:
            with fencepost.Client(node) as slow, pytest.raises(fencepost.Invalid):
                slow.snapshot(volume).export(path)
        assert path.stat().st_size < LARGE


def test_an_export_keeps_the_old_files_mode(commands, client, volume, tmp_path):
    sell(client, volume)
    (path := tmp_path / "copy").touch()
    path.chmod(0o666)
    assert commands.run("export", volume, path)[0] == 0
    assert path.stat().st_mode & 0o777 == 0o666


def test_an_export_to_a_named_pipe_fails_if_its_reader_dies(commands, client, volume, large):
    client.import_file(volume, large)
    os.mkfifo(pipe := commands.folder / "pipe")
    with commands.start("export", volume, pipe) as exporter:
        pipe.open("rb").close()
        assert "cannot export" in exporter.communicate()[1]
    assert exporter.returncode == 1


@pytest.mark.parametrize("mode", ["DELETE", "MEMORY"])
@pytest.mark.parametrize("size", [1, 400000], ids=["cached", "spilled"])
def test_a_file_in_its_first_transaction_is_not_imported(
    commands, client, volume, tmp_path, mode, size
):
    def is_refused(path):
        with pytest.raises(fencepost.Invalid):
            client.import_file(volume, path)
        return commands.run("import", volume, path)[0] == 1

    with closing(sqlite3.connect(path := tmp_path / "live.db")) as db:
        db.executescript(f"""PRAGMA journal_mode = {mode}; PRAGMA cache_size = 20;
            BEGIN; CREATE TABLE t AS SELECT randomblob({size}) a""")
        assert is_refused(path)
        if mode == "DELETE":
            for suffix in "", "-journal":
                shutil.copy(tmp_path / f"live.db{suffix}", tmp_path / f"shop.db{suffix}")
            assert is_refused(tmp_path / "shop.db")
    (empty := tmp_path / "empty").touch()
    assert client.import_file(volume, empty) == 1
    assert empty.stat().st_size == 0


@pytest.mark.parametrize("lacking", ["os.defpath", "sys.base_exec_prefix"], ids=["bare", "frozen"])
def test_python_imports_on_a_system_that_has_no_tools(
    client, volume, tmp_path, monkeypatch, lacking
):
    (path := tmp_path / "pages").write_bytes(b"".join(b"%4d" % page * 1024 for page in range(600)))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(lacking, str(tmp_path))
    assert client.import_file(volume, path) == 1
    client.snapshot(volume).export(tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == path.read_bytes()


def test_python_imports_with_a_path_that_has_no_tools(client, volume, tmp_path, monkeypatch):
    (path := tmp_path / "page").write_bytes(b"p" * 4096)
    monkeypatch.setenv("PATH", str(tmp_path))
    assert client.import_file(volume, path) == 1
