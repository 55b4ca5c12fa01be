"""The node that runs a commit's SQL attaches its rows, so that followers need not decode it."""

import json
import random
import re
import sqlite3
from contextlib import ExitStack, closing
from itertools import islice
from urllib.request import ProxyHandler, build_opener

import fencepost

SCHEMA = """
    CREATE TABLE sales(id INTEGER PRIMARY KEY AUTOINCREMENT, item, price REAL, note TEXT);
    CREATE INDEX by_item ON sales(item);
    CREATE TABLE stock(item TEXT PRIMARY KEY, sold) WITHOUT ROWID;
    CREATE TABLE returns(what);
    CREATE TRIGGER sell AFTER INSERT ON sales BEGIN
        INSERT INTO stock VALUES (new.item, 1) ON CONFLICT DO UPDATE SET sold = sold + 1; END;
    CREATE TRIGGER refund AFTER DELETE ON sales BEGIN INSERT INTO returns VALUES (old.id); END
"""
WANTED = [[], ["Stock"], ["sqlite_sequence", "returns"]]
OPENER = build_opener(ProxyHandler({}))


def statements(dice, count):
    for _ in range(count):
        item, note = dice.randrange(40), dice.randbytes(dice.choice([3, 3, 300, 5000])).hex()
        sale = f"INSERT INTO sales(item, price, note) VALUES ('é{item}', {item / 4}, '{note}');"
        some = f"WHERE id = (SELECT max(id) FROM sales) - {dice.randrange(1, 9)}"
        yield sale + dice.choice(
            [
                "",
                f"UPDATE sales SET price = price + 1 {some} AND length(note) < 99",
                f"DELETE FROM sales {some} AND length(note) < 99",
                f"DELETE FROM stock WHERE item = 'é{dice.randrange(40)}'",
            ]
        )


def counts(url):
    with OPENER.open(f"{url}/metrics") as answer:
        found = re.findall(r'row_commits_total\{source="(\w+)"\} (\d+)', answer.read().decode())
    return {source: int(count) for source, count in found}


def follow(stack, url):
    """Feeds of every kind from LSN 1, each of which gives what it learns from a commit."""
    client = stack.enter_context(fencepost.Client(url))
    feeds = [stack.enter_context(client.follow({"shop": 1}, rows=True, tables=it)) for it in WANTED]
    lines = stack.enter_context(OPENER.open(f"{url}/v1/volumes/shop/feed?after=1&rows=true"))
    events = (json.loads(line[5:]) for line in lines if line.startswith(b"data:"))
    return [
        *(((it.lsn, it.origin, it.schema, it.rows) for it in feed) for feed in feeds),
        (event for event in events if "rows" in event),
    ]


def test_attached_rows_are_those_of_the_pages(start_cluster):
    cluster, dice = start_cluster(nodes=2), random.Random(1)
    cluster.run("sql", "shop", f"BEGIN; {SCHEMA}; COMMIT")
    script = [*statements(dice, 90), "ALTER TABLE sales ADD till DEFAULT 7", *statements(dice, 50)]
    with ExitStack() as stack:
        feeds, live = follow(stack, cluster.urls[1]), []
        for sql in script:
            cluster.run("sql", "shop", f"BEGIN; {sql}; COMMIT")
            live.append(tuple(map(next, feeds)))
    # Each list of tables counts once. That with a table of SQLite's own decodes every commit.
    assert counts(cluster.urls[1])["attached"] > 1.5 * len(script)
    assert counts(cluster.urls[1])["decoded"] < 1.5 * len(script)

    for node in cluster.nodes:
        node.kill()
    cluster.nodes[0].start()
    with ExitStack() as stack:
        late = zip(*follow(stack, cluster.urls[0]), strict=False)
        assert list(islice(late, len(live))) == live
    assert counts(cluster.urls[0])["attached"] == 0


def test_a_shop_without_feeds_of_rows_gets_none_attached(start_cluster):
    cluster = start_cluster(nodes=1)
    for sql in [SCHEMA, *statements(random.Random(2), 8)]:
        cluster.run("sql", "shop", f"BEGIN; {sql}; COMMIT")
    with ExitStack() as stack:
        assert [lsn for lsn, *_ in islice(follow(stack, cluster.urls[0])[0], 8)][-1] == 9
    assert counts(cluster.urls[0])["attached"] == 0


def test_the_first_sale_of_a_new_home_has_its_rows(start_cluster, tmp_path):
    """One commit without them would make the follower fetch the shop's pages."""
    cluster, file = start_cluster(nodes=2), tmp_path / "shop.db"
    home, follower = cluster.urls
    numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 9000)"
    with closing(sqlite3.connect(file)) as shop:
        for table in ("items", "stock"):
            shop.execute(f"CREATE TABLE {table} AS {numbers} SELECT i, zeroblob(900) z FROM n")
    for name in ("other", "shop"):
        cluster.run("import", name, file, "--node", follower)
    with fencepost.Client(follower) as client:
        feed = client.follow({"other": 1, "shop": 1}, rows=True)

        def sell(name):
            cluster.run("sql", name, "UPDATE stock SET i = -i WHERE rowid = 4000", "--node", home)
            assert len(next(feed).rows) == 1
            return counts(follower)

        # The home parses these tables once, for whichever shop has them first.
        before = next(it for it in map(sell, ["other"] * 20) if it["attached"])
        assert sell("shop") == before | {"attached": before["attached"] + 1}
        feed.close()
