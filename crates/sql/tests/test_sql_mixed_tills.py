"""A busy shop whose tills use both the extension and SQL over HTTP."""

import random
import re
import sqlite3
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from hrana import COUNT_TO, HTTP, SELL, SHOP, Stream

import fencepost

KEYS = "SELECT count(*) FROM keys"


def reads_of_pages(url):
    with HTTP.open(f"{url}/metrics") as answer:
        return re.search(r"^fencepost_read_seconds_count (\d+)", answer.read().decode(), re.M)[1]


def test_a_sale_over_http_costs_the_extension_no_cached_page(start_cluster, extension):
    # A lone node asks the bucket for each fresh head, by when the shop is no longer busy.
    cluster = start_cluster(nodes=3, latency="100")
    url = cluster.urls[0]
    keys = f"INSERT INTO keys {COUNT_TO.format(300)} SELECT i FROM n"
    Stream(url, "shop").script(f"{SHOP}; CREATE TABLE keys(i PRIMARY KEY) WITHOUT ROWID; {keys}")
    uri, is_over = fencepost.sqlite_uri("shop", url, unsaved=True), threading.Event()

    def sell():
        while not is_over.wait(random.uniform(0, 0.1)):
            Stream(url, "shop").run(SELL)

    with closing(sqlite3.connect(uri, uri=True)) as till:
        till.execute(KEYS).fetchall()
        with ThreadPoolExecutor(24) as pool:
            sales = [pool.submit(sell) for _ in range(24)]
            try:
                # It is enough that one of these finds the shop busy.
                till.executescript(f"{SELL};" * 10)
            finally:
                is_over.set()
        assert not any(sale.exception() for sale in sales)
        till.execute(KEYS).fetchall()
        Stream(url, "shop").run("INSERT INTO keys VALUES (0)")
        till.executescript("BEGIN; PRAGMA user_version")
        before = reads_of_pages(url)
        assert till.execute(KEYS).fetchall() == [(301,)]
        assert reads_of_pages(url) == before
