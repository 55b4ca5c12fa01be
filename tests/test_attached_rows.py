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
    assert counts(cluster.urls[0])["decoded"] == 0
    assert len(rows_of(cluster.urls[0], "shop", 8)) == 8
    assert counts(cluster.urls[0])["decoded"] == 8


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


def rows_of(url, volume, count, tables=(), after=1):
    with (
        fencepost.Client(url) as client,
        client.follow({volume: after}, rows=True, tables=list(tables)) as feed,
    ):
        parts = []
        for part in feed:
            parts.append((part.lsn, part.origin, part.schema, part.rows))
            if part.lsn == after + count and not part.more:
                return parts


def decoded_afresh(cluster, *feed):
    """No node keeps rows through a restart."""
    for node in cluster.nodes:
        node.kill()
    cluster.nodes[0].start()
    events = rows_of(cluster.urls[0], *feed)
    assert counts(cluster.urls[0])["attached"] == 0
    return events


def execute(url, sql):
    body = json.dumps({"requests": [{"type": "sequence", "sql": sql}, {"type": "close"}]})
    with OPENER.open(f"{url}/v1/volumes/shop/sql/v3/pipeline", body.encode()) as answer:
        assert json.load(answer)["results"][0]["type"] == "ok"


def test_a_subscriber_that_comes_back_late_to_another_node_has_nothing_decoded(start_cluster):
    """It stays away for more commits than get their rows attached."""
    cluster, sales = start_cluster(nodes=3, latency="0", node_args=["--feed-window=1MiB"]), 1400
    home, before, after = cluster.urls
    execute(home, f"BEGIN; {SCHEMA}; COMMIT")
    with fencepost.Client(before) as client, client.follow({"shop": 1}, rows=True) as feed:
        for sql in statements(random.Random(3), 20):
            execute(home, f"BEGIN; {sql}; COMMIT")
            next(feed)
    decoded = counts(home)["decoded"]
    for number in range(sales):
        execute(home, f"INSERT INTO sales(item, note) VALUES ({number % 40}, hex(randomblob(99)))")

    feeds = [("shop", sales, tables, 21) for tables in ([], ["stock"])]
    late = [rows_of(after, *feed) for feed in feeds]
    assert counts(after)["decoded"] == 0
    assert counts(home)["decoded"] == decoded
    assert late == [decoded_afresh(cluster, *feed) for feed in feeds]


def test_the_home_decodes_a_commit_of_many_rows_once_for_all_followers(start_cluster):
    cluster = start_cluster(nodes=3)
    home, *followers = cluster.urls
    numbers = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500)"
    tables = [f"CREATE TABLE {it} AS {numbers} SELECT i, 'pear' name FROM n" for it in "ab"]
    execute(home, f"BEGIN; {'; '.join(tables)}; COMMIT")
    execute(home, "BEGIN; UPDATE a SET i = -i; UPDATE b SET name = 'plum'; COMMIT")

    feeds = [("shop", 1, tables) for tables in ([], ["b"])]
    taken = [rows_of(url, *feed) for url, feed in zip(followers, feeds, strict=True)]
    assert [counts(url)["decoded"] for url in cluster.urls] == [1, 0, 0]
    assert len(taken[0]) > len(taken[1]) > 1
    assert taken == [decoded_afresh(cluster, *feed) for feed in feeds]


def test_the_home_does_not_go_through_a_table_for_rows_that_it_would_not_keep(start_cluster):
    cluster = start_cluster(nodes=2)
    home, follower = cluster.urls
    execute(home, "BEGIN; CREATE TABLE sales AS SELECT 1 pence; COMMIT")
    execute(home, "ALTER TABLE sales ADD till DEFAULT 7")
    assert rows_of(follower, "shop", 1)
    assert [counts(url)["decoded"] for url in cluster.urls] == [0, 1]


def test_kept_rows_pass_to_no_other_history(start_cluster):
    """A fork has the LSNs of its parent, and a restore brings its old states back."""
    cluster, dice = start_cluster(nodes=2), random.Random(4)
    home, follower = cluster.urls

    def sell(volume):
        for sql in statements(dice, 4):
            cluster.run("sql", volume, f"BEGIN; {sql}; COMMIT", "--node", home)

    execute(home, f"BEGIN; {SCHEMA}; COMMIT")
    with fencepost.Client(home) as client, client.follow({"shop": 1}, rows=True):
        sell("shop")
        cluster.run("fork", "shop", "copy", "--lsn", "2")
        sell("copy")
        cluster.run("restore", "shop", "--lsn", "2")
        sell("shop")
    feeds = [("shop", 9), ("copy", 4)]
    taken = [rows_of(follower, *feed) for feed in feeds]
    assert counts(follower)["attached"] >= 12
    assert taken == [decoded_afresh(cluster, *feed) for feed in feeds]
