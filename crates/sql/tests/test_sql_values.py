"""Every value comes back bit for bit, whichever way it is written and whichever way it is read."""

import base64
import json
import math
import random
import re
import sqlite3
import struct
import time
from contextlib import closing

import duckdb
import libsql
import pytest
from hrana import COUNT_TO, HTTP, SqlError

import fencepost

TABLE = "CREATE TABLE t(id INTEGER PRIMARY KEY, i INTEGER, r, t TEXT, b BLOB)"
INSERT, SELECT = "INSERT INTO t VALUES (?, ?, ?, ?, ?)", "SELECT * FROM t ORDER BY id"
QUOTED = re.compile(r'"(?:[^"\\]|\\.)*"')
EDGES = [
    (2**63 - 1, -0.0, "", b""),
    (-(2**63), 5e-324, "\0\ufeff\\u0041\\/", b"\xff\xff\xfb\xef"),
    (2**53 + 1, 1.7976931348623157e308, "x'00'", b"\0"),
    (0, 2.0**63, "1.50", b"1.50"),
    (None, None, None, None),
]


def draw_row(draws):
    real = struct.unpack("d", draws.randbytes(8))[0]
    if not math.isfinite(real) or draws.random() < 0.5:
        real = draws.randrange(100_000) / 100 * 1.2
    ranges = [(0, 0x80), (0x80, 0xD800), (0xE000, 0x110000)]
    text = "".join(chr(draws.randrange(*draws.choice(ranges))) for _ in range(draws.randrange(12)))
    integer = draws.randrange(-(2**63), 2**63) >> draws.randrange(64)
    return integer, real, text, draws.randbytes(draws.randrange(12))


def bits(rows):
    """`repr` tells -0.0 from 0.0, and 1.0 from 1."""
    return [[repr(value) for value in row] for row in rows]


def to_hrana(value):
    match value:
        case None:
            return {"type": "null"}
        case int():
            return {"type": "integer", "value": str(value)}
        case bytes():
            return {"type": "blob", "base64": base64.b64encode(value).decode()}
    return {"type": "float" if isinstance(value, float) else "text", "value": value}


def from_json(cell):
    """A value of Hrana or of the row feed."""
    match cell:
        case {"base64": text}:
            return base64.b64decode(text + "==")
        case {"type": "integer", "value": text}:
            return int(text)
        case {"type": _}:
            return cell.get("value")
    return cell


def steps(rows):
    return [{"stmt": {"sql": INSERT, "args": list(map(to_hrana, row))}} for row in rows]


def cursor(till, steps):
    lines = till.post("v3/cursor", json.dumps({"batch": {"steps": steps}}).encode()).splitlines()
    return [json.loads(line) for line in lines]


@pytest.fixture(params=range(2))
def written(request, stream, extension, cluster, volume):
    """The rows of a volume, a share of which each kind of writer has written."""
    draws, till = random.Random(request.param), stream().script(TABLE)
    # JavaScript would round these ids, if they came as numbers.
    ids = iter(range(2**53, 2**54))
    shares = [
        [(next(ids), *row) for row in EDGES + [draw_row(draws) for _ in range(100)]]
        for _ in range(4)
    ]
    body = json.dumps({"requests": [{"type": "batch", "batch": {"steps": steps(shares[0])}}]})
    # JSON may escape any character of a string, and PHP, .NET and Gson escape some of these.
    for letter, escape in {"-": "\\u002d", "/": "\\/", "+": "\\u002B", "=": "\\u003d"}.items():
        body = QUOTED.sub(lambda text, a=letter, b=escape: text[0].replace(a, b), body)
    till.post("v3/pipeline", body.encode())
    assert cursor(till, steps(shares[1]))[-1]["last_insert_rowid"] == str(shares[1][-1][0])
    remote = libsql.connect(f"{cluster.urls[1]}/v1/volumes/{volume}/sql/")
    # This client itself turns an integer past 32 bits into a double, so they go as text.
    spelled = [[str(v) if isinstance(v, int) else v for v in row] for row in shares[2]]
    with closing(fencepost.connect(volume, cluster.urls)) as local:
        for db, rows in [(remote, spelled), (local, shares[3])]:
            marks = ", ".join(["(?, ?, ?, ?, ?)"] * len(rows))
            db.execute(f"INSERT INTO t VALUES {marks}", [value for row in rows for value in row])
            db.commit()
    return bits(row for share in shares for row in share)


def test_values_come_back_through_sql(written, stream, cluster, volume):
    [result] = stream(2).send({"type": "execute", "stmt": {"sql": SELECT}})
    assert bits(map(from_json, row) for row in result["rows"]) == written
    entries = cursor(stream(), [{"stmt": {"sql": SELECT}}])
    assert bits(map(from_json, entry["row"]) for entry in entries if "row" in entry) == written
    remote = libsql.connect(f"{cluster.urls[1]}/v1/volumes/{volume}/sql/")
    assert bits(remote.execute(SELECT).fetchall()) == written
    with closing(fencepost.connect(volume, cluster.urls)) as local:
        assert bits(local.execute(SELECT)) == written
    printed = cluster.run("sql", volume, "--json", SELECT).split("\n")[:-1]
    rows = [json.loads(line) for line in printed]
    blobs = [row["b"] and bytes.fromhex(row["b"][2:-1]) for row in rows]
    shown = ([*map(row.get, ["id", *"irt"]), blob] for row, blob in zip(rows, blobs, strict=True))
    assert bits(shown) == written


def test_values_come_back_through_feeds_and_copies(written, cluster, volume, tmp_path):
    def inserted(events):
        rows = []
        while len(rows) < len(written):
            rows += next(events)
        return bits([from_json(row[name]) for name in ["id", *"irtb"]] for row in rows)

    def afters(lines):
        return ([row["after"] for row in json.loads(line).get("rows", [])] for line in lines)

    with fencepost.Client(cluster.urls) as client, client.follow({volume: 0}, rows=True) as feed:
        assert inserted([row.after for row in event.rows] for event in feed) == written
    with HTTP.open(f"{cluster.urls[1]}/v1/volumes/{volume}/feed?after=0&rows=true") as feed:
        assert inserted(afters(line[6:] for line in feed if line.startswith(b"data: "))) == written
    printed = cluster.run("follow", volume, "--after=0", "--limit=5", "--rows", "--json")
    assert inserted(afters(printed.split("\n"))) == written
    cluster.run("export", volume, tmp_path / "copy.db")
    with closing(sqlite3.connect(tmp_path / "copy.db")) as copy:
        assert bits(copy.execute(SELECT)) == written
    cluster.run("sink", tmp_path / "lake", "--prefix", volume, "--once")
    files = f"read_parquet('{tmp_path}/lake/t/*.parquet', union_by_name = true)"
    with duckdb.connect() as lake:
        rows = lake.execute(f"SELECT after.* FROM {files} ORDER BY after.id").fetchall()
    assert bits(rows) == written


def test_a_statements_statistics_are_true_or_absent(till):
    till.run("CREATE TABLE log(a)")
    till.run("CREATE TRIGGER t UPDATE ON stock BEGIN INSERT INTO log VALUES (1); END")
    scan = f"UPDATE stock SET count = ({COUNT_TO.format(200_000)} SELECT count(*) FROM n)"
    began = time.monotonic()
    one, batch = till.send(
        {"type": "execute", "stmt": {"sql": scan}},
        {"type": "batch", "batch": {"steps": [{"stmt": {"sql": scan}}]}},
    )
    took_ms = 1000 * (time.monotonic() - began)
    for result in one, *batch["step_results"]:
        assert (result["affected_row_count"], result["rows_written"]) == (1, 2)
        assert 1 < result["query_duration_ms"] < took_ms and "rows_read" not in result
    assert one["replication_index"] == batch["replication_index"] == str(till.lsn)


def by_position(till, parameters, count, **named):
    args = [{"type": "integer", "value": str(n + 1)} for n in range(count)]
    named = [{"name": it, "value": {"type": "text", "value": named[it]}} for it in named]
    stmt = {"sql": f"SELECT concat({parameters})", "args": args, "named_args": named}
    return till.send({"type": "execute", "stmt": stmt})[0]["rows"][0][0]["value"]


@pytest.mark.parametrize("parameters", [":a, :b", "@a, @b", "$a, $b", "?, :b", "$1, $2"])
def test_a_value_by_position_is_refused_for_a_name(till, parameters):
    with pytest.raises(SqlError, match=r"ARGS_INVALID.*came by position"):
        by_position(till, parameters, 2)
    with pytest.raises(SqlError, match=r"ARGS_INVALID.*came by position"):
        by_position(till, f"{parameters}, :c", 2, c="c")


def test_a_value_by_position_is_taken_for_a_place_or_the_only_name(till):
    assert by_position(till, "?, ?", 2) == "12"
    assert by_position(till, "?2, ?1", 2) == "21"
    assert by_position(till, ":a, :a", 1) == "11"
    assert by_position(till, "?, :b", 1, b="b") == "1b"
