"""A token for the metrics alone, and a token's file that changes."""

import sqlite3
import ssl
import subprocess
import time
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import pytest

OLD = Path(__file__).parents[4] / ".tools/release-0.6/fencepost"
SELECT = b'{"requests": [{"type": "execute", "stmt": {"sql": "SELECT * FROM t"}}]}'
BEYOND_METRICS = [
    ("/", None),
    ("/v1/status", None),
    ("/v1/volumes/shop", None),
    ("/v1/volumes/shop/status", None),
    ("/v1/volumes/shop/pages/0", None),
    ("/v1/volumes/shop/feed?after=0", None),
    ("/v1/volumes/shop/sql/v3/pipeline", SELECT),
    ("/v1/volumes?prefix=s", None),
    ("/v1/consumers/audit", None),
]


def status(cluster, node, token, path, body=None):
    tls = ssl.create_default_context(cafile=cluster.env["FENCEPOST_CA_FILE"])
    request = Request(node.url + path, body, {"Authorization": f"Bearer {token}"})
    try:
        with build_opener(ProxyHandler({}), HTTPSHandler(context=tls)).open(request) as answer:
            return answer.status
    except HTTPError as error:
        return error.code


def refusal(cluster, *args):
    with pytest.raises(AssertionError) as failure:
        cluster.run(*args)
    return str(failure.value)


def test_a_metrics_token_gets_nothing_else(guarded):
    guarded.run("sql", "shop", "CREATE TABLE t(a)")
    token, node = guarded.run("token", "--metrics").strip(), guarded.nodes[0]
    assert status(guarded, node, token, "/metrics") == 200
    for path, body in [*BEYOND_METRICS, ("/v1/volumes", None), ("/v1/status/volumes", None)]:
        assert status(guarded, node, token, path, body) == 403, path
    for command in ["volumes"], ["follow", "--prefix", "s"], ["consumers"], ["log", "shop"]:
        assert "covers only /metrics" in refusal(guarded, *command, "--token", token)
    for wider in ["--write"], ["--till"], ["--all"], ["--consumer", "audit"]:
        assert "cannot be used with" in refusal(guarded, "token", "--metrics", *wider)


@pytest.mark.skipif(not OLD.exists(), reason="needs scripts/build-last-release")
def test_release_0_6_gives_it_nothing_and_reads_its_revocation(start_cluster, end_tokens):
    cluster = start_cluster(nodes=1, node_args=["--guard"], release=OLD)
    (authority := cluster.folder / "ca.pem").write_text(cluster.run("token", "--ca"))
    token, [node] = cluster.run("token", "--metrics").strip(), cluster.nodes
    node.url = node.url.replace("http:", "https:")
    wide = cluster.run("token", "--all", "--write").strip()
    cluster.env |= {"FENCEPOST_CA_FILE": str(authority), "FENCEPOST_TOKEN": wide}
    cluster.run("sql", "shop", "CREATE TABLE t(a)")
    for path, body in BEYOND_METRICS:
        assert status(cluster, node, token, path, body) == 403, path
    with suppress(AssertionError):
        if cluster.run("volumes", "--token", token).count("shop"):
            pytest.fail("it lists the volume")
    end_tokens(cluster, "--revoke", token)
    assert [status(cluster, node, it, "/metrics") for it in (token, wide)] == [401, 200]


def test_commands_go_on_with_the_new_token_in_their_file(guarded, binary, eventually, tmp_path):
    guarded.run("sql", "shop", "CREATE TABLE t(a)")
    file, replica = tmp_path / "token", tmp_path / "shop.db"
    lasting = guarded.env["FENCEPOST_TOKEN"]
    env = guarded.env | {"FENCEPOST_NODE": ",".join(guarded.urls), "FENCEPOST_TOKEN": ""}
    first = guarded.run("token", "--all", "--write", "--expires", "15s").strip()
    file.write_text(first)
    stale = tmp_path / "stale"
    stale.write_text(first)

    def rows():
        with suppress(sqlite3.Error), closing(sqlite3.connect(replica)) as db:
            return db.execute("SELECT a FROM t").fetchall()

    with ExitStack() as stack:

        def start(*args, token=file):
            pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
            command = [binary, *args, "--token-file", token]
            process = stack.enter_context(subprocess.Popen(command, env=env, text=True, **pipes))
            stack.callback(process.kill)
            return process

        follow = ["follow", "shop", "--rows", "--after", "0"]
        feeds = [
            start(*follow),
            start("follow", "--prefix", "sh", "--rows", "--consumer", "a"),
            start("follow", "--prefix", "sh", "--rows", "--consumer", "b", "--worker"),
        ]
        copying, shell = start("replica", "shop", replica), start("sql", "shop")
        left_behind = start(*follow, token=stale)
        print("SELECT 'open';", file=shell.stdin, flush=True)
        assert any("open" in line for line in shell.stdout)
        assert all(feed.stdout.readline() for feed in feeds)
        eventually(replica.exists)

        (tmp_path / "next").write_text(lasting + "\r\n")
        (tmp_path / "next").replace(file)
        assert left_behind.wait() == 1 and "has expired" in left_behind.stderr.read()
        file.write_text("")
        time.sleep(1)
        file.write_text(lasting)
        assert shell.communicate("INSERT INTO t VALUES ('later');")[1] == ""
        for feed in feeds:
            assert any("later" in line for line in feed.stdout), feed.stderr.read()
        eventually(lambda: rows() == [("later",)] or copying.poll() is not None)
        assert [process.poll() for process in [*feeds, copying]] == [None] * 4


def test_a_file_without_a_token_is_refused_at_once(cluster, tmp_path):
    (tmp_path / "empty").write_text("\n")
    (tmp_path / "two").write_text("a\nb\n")
    causes = {"empty": "is empty", "two": "one line", "none": "No such file", ".": "regular file"}
    for name, cause in causes.items():
        said = refusal(cluster, "volumes", "--token-file", tmp_path / name)
        assert "cannot read a token from" in said and cause in said
    assert "not both" in refusal(cluster, "volumes", "--token-file", "a", "--token", "b")
