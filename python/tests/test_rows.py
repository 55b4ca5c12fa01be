"""Rows in the feed, through Python, HTTP and the command."""

import json
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from itertools import islice
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

import pytest

import fencepost
from fencepost import PAGE_BYTES, Row, SchemaChange, Write

ITEMS = "CREATE TABLE items(id INTEGER PRIMARY KEY, name TEXT, price REAL, photo)"
MANY = "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < {})"


class Shop:
    """A local database, each of whose transactions becomes a commit of the pages that differ."""

    def __init__(self, client, volume, path):
        self.client, self.volume, self.path = client, volume, path
        self.db, self.lsn, self.content = sqlite3.connect(path), 0, b""

    def run(self, sql):
        self.db.executescript(f"PRAGMA synchronous = OFF; BEGIN; {sql}; COMMIT")
        old, self.content = self.content, self.path.read_bytes()
        spans = [slice(at, at + PAGE_BYTES) for at in range(0, len(self.content), PAGE_BYTES)]
        writes = [
            Write(n, self.content[s]) for n, s in enumerate(spans) if self.content[s] != old[s]
        ]
        self.lsn = self.client.commit(self.volume, self.lsn, writes)


@pytest.fixture
def shop(client, volume, tmp_path):
    shop = Shop(client, volume, tmp_path / "shop.db")
    shop.run(f"{ITEMS}; CREATE TABLE log(line); INSERT INTO items VALUES (1, 'pear', 2, x'00ff')")
    shop.run("UPDATE items SET price = 2.5; INSERT INTO log VALUES (9223372036854775807), (9e999)")
    yield shop
    shop.db.close()


def http_events(cluster, path):
    with build_opener(ProxyHandler({})).open(f"{cluster.urls[1]}/v1/{path}", timeout=60) as feed:
        for line in feed:
            if line.startswith(b"data: "):
                yield json.loads(line[6:])


def test_rows_in_python(shop, other, volume):
    shop.run("DROP TABLE items")
    pear = {"id": 1, "name": "pear", "price": 2.0, "photo": b"\x00\xff"}
    dearer = pear | {"price": 2.5}
    with other.follow({volume: 0}, tables="ITEMS") as feed:
        made, changed, dropped = islice(feed, 3)
    assert made.rows == [Row("items", "insert", {"id": 1}, None, pear)]
    assert changed.rows == [Row("items", "update", {"id": 1}, pear, dearer)]
    assert dropped.rows == [Row("items", "delete", {"id": 1}, dearer, None)]
    assert [made.schema, changed.schema] == [[SchemaChange("items", None, ITEMS)], ()]
    assert isinstance(made.rows[0].after["price"], float) and made.origin is None


def test_http_and_the_command_give_the_same_json(shop, cluster, volume):
    pear = {"id": 1, "name": "pear", "price": 2.0, "photo": {"base64": "AP8="}}
    update = {"table": "items", "op": "update", "key": {"id": 1}, "before": pear}
    inserts = [
        {"table": "log", "op": "insert", "key": {"rowid": n}, "before": None, "after": {"line": v}}
        for n, v in [(1, 2**63 - 1), (2, {"real": "Infinity"})]
    ]
    events = list(islice(http_events(cluster, f"volumes/{volume}/feed?after=0&rows=true"), 2))
    assert events[1]["rows"] == [update | {"after": pear | {"price": 2.5}}, *inserts]
    assert events[1]["pages"] == [{"page": page} for page in range(3)]
    printed = cluster.run("follow", volume, "--rows", "--after=0", "--limit=2", "--json")
    assert [json.loads(line) for line in printed.splitlines()] == events
    _, filtered = islice(http_events(cluster, f"feed?volume={volume}:1&table=log"), 2)
    assert filtered["rows"] == inserts
    printed = cluster.run("follow", volume, "--table=items", "--after=1", "--limit=1")
    assert printed.splitlines()[1:] == ["  update items id=1  price: 2.0 -> 2.5"]


def test_a_change_of_schema_is_one_event_unless_rows_are_restated(shop, cluster, client, volume):
    steps = ["RENAME name TO title", "ADD stock INT DEFAULT 7", "RENAME TO goods"]
    shop.run(";".join(f"ALTER TABLE items {step}" for step in steps))
    shop.run("ALTER TABLE goods DROP price")
    with client.follow({volume: 2}, rows=True) as feed:
        renamed, dropped = islice(feed, 2)
    assert not renamed.rows and not dropped.rows
    (change,) = renamed.schema
    assert (change.table, change.renamed_from) == ("goods", "items")
    assert (change.renamed_columns, change.added_columns) == ({"name": "title"}, {"stock": 7})
    assert dropped.schema[0].dropped_columns == ("price",)
    (event,) = islice(http_events(cluster, f"volumes/{volume}/feed?after=2&rows=true"), 1)
    assert (event["rows"], event["schema"][0]["added_columns"]) == ([], {"stock": 7})
    with client.follow({volume: 2}, restate=True) as feed:
        found = [[(row.table, row.op) for row in event.rows] for event in islice(feed, 2)]
    assert found == [[("items", "delete"), ("goods", "insert")], [("goods", "update")]]


def test_transactions_over_http_have_rows_and_no_origin(cluster, client, volume):
    cluster.run("sql", volume, "CREATE TABLE t(x); INSERT INTO t VALUES (1);")
    cluster.run("sql", volume, "UPDATE t SET x = 2; UPDATE t SET x = 3;")
    with client.follow({volume: 0}, rows=True) as feed:
        found = [(e.origin, [row.after for row in e.rows]) for e in islice(feed, 2)]
    assert found == [(None, [{"x": 1}]), (None, [{"x": 3}])]


def test_an_import_and_a_restore_are_marked(shop, cluster, client, volume):
    shop.db.executescript("DELETE FROM log; DELETE FROM items")
    client.import_file(volume, shop.path, replace=True, note="nightly")
    cluster.run("restore", volume, "--lsn=1")
    events = islice(http_events(cluster, f"volumes/{volume}/feed?after=2&rows=true"), 2)
    found = [(event["origin"], [row["op"] for row in event["rows"]]) for event in events]
    assert found == [("import", ["delete"] * 3), ("restore", ["insert"])]


def test_what_is_no_database_or_a_malformed_one_is_refused(shop, cluster, client, volume):
    client.commit(volume, 2, [Write(1, b"\x07" * PAGE_BYTES)])
    with client.follow({volume: 0}, rows=True) as feed:
        assert [event.lsn for event in islice(feed, 2)] == [1, 2]
        with pytest.raises(fencepost.MalformedDatabase, match=f"{volume}: .* LSN 3: page 1"):
            next(feed)
    client.commit(volume, 3, [Write(0, b"\x07" * PAGE_BYTES)])
    with pytest.raises(fencepost.NotADatabase):
        client.follow(volume, rows=True)
    with pytest.raises(HTTPError) as refusal:
        next(http_events(cluster, f"volumes/{volume}/feed?rows=true"))
    with refusal.value as answer:
        assert (answer.code, json.load(answer)["error"]) == (422, "not_a_database")


def test_a_volume_in_trouble_is_reported_and_the_others_go_on(shop, cluster, client, volume):
    bad, reports = f"{volume}-bad", []
    client.commit(bad, 0, [Write(0, b"\x07" * PAGE_BYTES)])
    with (
        client.follow({volume: 2, bad: 0}, rows=True, on_trouble=reports.append) as calling,
        client.follow({volume: 2, bad: 0}, rows=True) as raising,
    ):
        with pytest.raises(fencepost.NotADatabase, match=bad):
            next(raising)
        events = http_events(cluster, f"feed?volume={volume}:2&volume={bad}:0&rows=true")
        _, report = islice(events, 2)
        assert (report["volume"], report["error"]) == (bad, "not_a_database")
        shop.run("INSERT INTO log VALUES (1)")
        assert next(events)["lsn"] == next(raising).lsn == 3
        assert list(raising.troubles) == [bad]
        while not reports:
            assert next(calling).volume == volume
            shop.run("INSERT INTO log VALUES (2)")
        assert [(t.volume, t.after, type(t.error)) for t in reports] == [
            (bad, 0, fencepost.NotADatabase)
        ]
        client.delete(bad)
        passed = islice((event for event in calling if event.volume == bad), 2)
        assert [(event.lsn, list(event.rows)) for event in passed] == [(1, []), (2, [])]
        assert not calling.troubles


def test_a_snapshot_has_the_rows_that_exist_in_every_client(shop, cluster, client, volume):
    pear = {"id": 1, "name": "pear", "price": 2.5, "photo": b"\x00\xff"}
    (event,) = islice(http_events(cluster, f"volumes/{volume}/feed?after=0&snapshot=true"), 1)
    assert (event["lsn"], event["origin"], len(event["schema"])) == (2, "snapshot", 2)
    assert [row["op"] for row in event["rows"]] == ["insert"] * 3
    assert json.loads(cluster.run("follow", volume, "--snapshot", "--limit=1", "--json")) == event
    with client.follow(volume, tables="items", snapshot=True) as feed:
        shop.run("DELETE FROM items")
        first, second = islice(feed, 2)
    assert (first.lsn, first.origin, second.lsn, second.origin) == (2, "snapshot", 3, None)
    assert first.rows == [Row("items", "insert", {"id": 1}, None, pear)]
    assert second.rows == [Row("items", "delete", {"id": 1}, pear, None)]


def test_feeds_of_many_volumes_from_many_cursors_agree(client, other, volume, tmp_path):
    shops = [Shop(client, f"{volume}-{n}", tmp_path / f"{n}.db") for n in range(3)]

    def follow(after):
        with other.follow({shop.volume: after for shop in shops}, rows=True) as feed:
            events = islice(feed, 3 * (30 - after))
            return sorted((e.volume, e.lsn, [row.after for row in e.rows]) for e in events)

    def sell(lsns):
        for lsn in lsns:
            for shop in shops:
                shop.run(f"CREATE TABLE IF NOT EXISTS t(x); INSERT INTO t VALUES ({lsn})")

    sell(range(1, 16))
    cursors = [15, 15, 0, 0, 3, 6, 9, 12]
    with ThreadPoolExecutor(len(cursors)) as pool:
        feeds = pool.map(follow, cursors)
        sell(range(16, 31))
        for after, events in zip(cursors, feeds, strict=True):
            lsns = range(after + 1, 31)
            assert events == [(shop.volume, n, [{"x": n}]) for shop in shops for n in lsns]
    for shop in shops:
        shop.db.close()


@pytest.mark.parametrize("snapshot", [False, True])
def test_a_large_commit_comes_in_parts_and_each_row_once_when_its_node_dies(
    start_cluster, tmp_path, snapshot
):
    cluster, count = start_cluster(2), 40_000
    db = sqlite3.connect(tmp_path / "large.db")
    fill = f"{MANY.format(count)} INSERT INTO t SELECT printf('%1000d', n) FROM r"
    db.executescript(f"CREATE TABLE t(x); {fill}")
    db.close()
    with fencepost.Client(cluster.urls) as client:
        client.import_file("large", tmp_path / "large.db")
        (whole,) = islice(http_events(cluster, "volumes/large/feed?after=0&rows=true"), 1)
        assert [int(row["after"]["x"]) for row in whole["rows"]] == list(range(1, count + 1))
        with client.follow({"large": 0}, rows=True, snapshot=snapshot) as feed:
            parts = [next(feed)]
            serving = feed._stream.node.url
            cluster.nodes[cluster.urls.index(serving)].kill()
            while parts[-1].more:
                assert feed.cursors == {"large": 0}
                parts.append(next(feed))
            assert feed._stream.node.url != serving
    assert [row.key["rowid"] for part in parts for row in part.rows] == list(range(1, count + 1))
    assert {part.origin for part in parts} == {"snapshot" if snapshot else "import"}
    assert sum(len(part.schema) for part in parts) == 1 and max(len(p.rows) for p in parts) < 300


def test_a_string_may_name_several_tables(shop, client, volume):
    with client.follow({volume: 1}, tables="items, log") as feed:
        assert {row.table for row in next(feed).rows} == {"items", "log"}
    with pytest.raises(fencepost.Invalid, match="names no table"):
        client.follow(volume, tables=" ")
    with pytest.raises(fencepost.Invalid, match="empty name"):
        client.follow(volume, tables=[""])
