"""A node checks the imports of clients that cannot rebuild an index."""

import base64
import json
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import fencepost

from .test_foreign_files import FOREIGN
from .test_records import ADD, CUT, NEWER, ROWS

TABLE = "CREATE TABLE t(a REAL, b TEXT); INSERT INTO t VALUES (2.675, 'x');"
ROUNDED = "CREATE INDEX rounded ON t(round(a, 2));"
# Its statement starts in pages that lie before its row, and ends in later ones.
WIDE = f"""CREATE TABLE gone AS SELECT zeroblob(9000);
    {"".join(f"CREATE TABLE t{n}({'c' * 900});" for n in range(12))}
    DELETE FROM gone; CREATE VIEW wide AS SELECT '{"w" * 30000}';"""
UNFIT = {
    "`fencepost import`": lambda file: file(TABLE + ROUNDED),
    '"rounded"': lambda file: file(TABLE + WIDE + ROUNDED),
    "rare values": lambda file: file(TABLE + "CREATE INDEX i ON t(substr(b, 2))"),
    "was cut": lambda file: file(ROWS.format("") + CUT + NEWER),
    "in quotes": lambda file: file(ROWS.format("") + ADD + NEWER),
    "cannot check": FOREIGN["decrypted"],
    **{name: FOREIGN[name] for name in ("similar", "own()", "encrypted")},
}


def by_python(cluster, volume, path):
    with fencepost.Client(cluster.urls) as client:
        try:
            client.import_file(volume, path)
        except fencepost.Invalid as error:
            return str(error)


def by_http(cluster, volume, path):
    data = path.read_bytes()
    writes = [
        {"page": at // 4096, "data": base64.b64encode(data[at : at + 4096]).decode()}
        for at in range(0, len(data), 4096)
    ]
    body = json.dumps({"base": 0, "origin": "import", "writes": writes}).encode()
    url = f"{cluster.urls[0]}/v1/volumes/{volume}/commits"
    request = Request(url, body, {"Content-Type": "application/json"})
    try:
        build_opener(ProxyHandler({})).open(request).close()
    except HTTPError as error:
        return json.load(error)["message"]


@pytest.mark.parametrize("send", [by_python, by_http])
@pytest.mark.parametrize("cause", UNFIT)
def test_what_a_node_would_misread_is_refused(commands, cluster, file, send, cause):
    assert cause in (send(cluster, commands.volume, UNFIT[cause](file)) or "it was imported")
    assert commands.run("head", commands.volume)[0] == 1


@pytest.mark.parametrize("send", [by_python, by_http])
def test_a_database_with_shared_indexes_passes(commands, cluster, file, send):
    more = "CREATE INDEX i ON t(lower(b)); CREATE VIRTUAL TABLE words USING fts5(a)"
    assert send(cluster, commands.volume, file(TABLE + WIDE + more)) is None
    assert commands.values("PRAGMA integrity_check") == ["ok"]


def test_an_upload_is_refused_at_its_end(commands, cluster, file):
    path = file(f"{TABLE} CREATE TABLE big AS SELECT randomblob(20000000); {WIDE} {ROUNDED}")
    assert "`fencepost import`" in by_python(cluster, commands.volume, path)
    assert commands.run("head", commands.volume)[0] == 1
    assert commands.run("import", commands.volume, path)[0] == 0
