"""The status page, in a real browser."""

import os
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from playwright.sync_api import expect, sync_playwright

import fencepost
import fencepost.dbapi

expect.set_options(timeout=30_000)


@pytest.fixture
def visit():
    """Opens a page. At the end, no script may have failed, and no other host been asked."""
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name it in CHROMIUM"
    faults = []
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=["--disable-quic"])

        def open_page(url, **options):
            page = browser.new_page(**options)
            page.on("pageerror", faults.append)
            page.on("request", lambda sent: sent.url.startswith(url) or faults.append(sent.url))
            page.goto(url)
            return page

        yield open_page
    assert faults == []


def test_it_shows_lanes_lag_and_live_traffic(lagging, visit):
    page = visit(lagging.urls[0])
    expect(page.locator("#health")).to_have_text("Serving")
    expect(page.locator("#lanes td").nth(1)).to_have_text(f"127.0.0.1:{lagging.nodes[0].port}")
    expect(page.locator("#consumers td")).to_have_text(
        ["audit", "1", "290", "store-7", re.compile(r"^\d+$")]
    )
    expect(page.locator("#subscribers td").first).to_have_text(lagging.stalled)

    client = fencepost.Client(lagging.urls)
    while "store-9" not in page.locator("#hottest").inner_text() or not re.search(
        r"p99 \d", page.locator("#latency .legend").inner_text()
    ):
        client.transact("store-9", lambda tx: tx.write(0, b"sale"))
    for plot in ("rate", "latency", "store"):
        expect(page.locator(f"#{plot} path").first).to_have_attribute(
            "d", re.compile(r"^M[\d. hLM]+L[\d. hLM]+$")
        )


def test_it_tells_when_its_node_is_gone_and_recovers(start_cluster, visit):
    [node] = start_cluster(nodes=1).nodes
    health = visit(node.url).locator("#health")
    expect(health).to_have_text("Serving")
    node.kill()
    expect(health).to_have_text("This node does not answer")
    node.start()
    expect(health).to_have_text("Serving")


def test_it_takes_a_token_as_the_password(guarded, visit):
    login = {"username": "", "password": guarded.run("token", "--all").strip()}
    page = visit(guarded.urls[0], http_credentials=login, ignore_https_errors=True)
    expect(page.locator("#node")).to_contain_text(guarded.urls[0])
    expect(page.locator("#members li")).to_have_count(2)


def test_text_stays_text(cluster, visit):
    markup = "<img src=x><b>bold</b>"

    def plant(route):
        report = route.fetch().json()
        behind = {"name": markup, "volumes": 1, "commits": 1, "worst_volume": markup}
        report["lanes"][0] |= {"sequencer": markup, "hottest": [[markup, 1]]}
        report["members"][0]["address"] = report["address"] = markup
        report["subscribers"]["furthest"] = [behind]
        report["consumers"]["error"] = markup
        route.fulfill(json=report)

    page = visit(cluster.urls[0])
    expect(page.locator("#lanes td").first).to_be_visible()
    page.route("**/v1/status*", plant)
    for part in ("node", "lanes", "hottest", "subscribers", "consumers", "members"):
        expect(page.locator(f"#{part}")).to_contain_text(markup)
    expect(page.locator("img, b")).to_have_count(0)


def test_it_shows_the_slow_and_the_blocked_shops_of_other_nodes(start_cluster, visit):
    cluster = start_cluster(nodes=1)
    cluster.add_node("--no-lanes")
    hub, home = cluster.nodes
    cluster.set_transactions("serial")
    count = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000)"
    cluster.run(
        "sql", "slow", f"CREATE TABLE t AS {count} SELECT max(i) FROM n", "--node", home.url
    )
    cluster.run("sql", "stuck", "CREATE TABLE t(a)", "--node", home.url)
    page = visit(hub.url)
    expect(page.locator("#slowest td").first).to_have_text("slow")
    expect(page.locator("#slowest td").nth(2)).to_contain_text("WHERE i < ?")
    expect(page.locator("#blocked .note")).to_have_text("None.")

    # A silent transaction soon gives way, so these two keep each other waiting.
    def hog(stop):
        with fencepost.dbapi.connect("stuck", home.url, autocommit=True) as db:
            while not stop.is_set():
                with suppress(fencepost.dbapi.Error):
                    db.execute("BEGIN IMMEDIATE")
                    db.execute("INSERT INTO t VALUES (1)")
                    while not stop.wait(0.05):
                        db.execute("SELECT 'ann'")
                with suppress(fencepost.dbapi.Error):
                    db.execute("ROLLBACK")

    with ThreadPoolExecutor() as pool, ExitStack() as stack:
        stack.callback((stop := threading.Event()).set)
        hogs = [pool.submit(hog, stop) for _ in range(2)]
        anything = re.compile(r"\w")
        row = ["stuck", "1", anything, anything, "\N{EN DASH}", "SELECT ?"]
        expect(page.locator("#blocked td")).to_have_text(row)
    assert [each.exception() for each in hogs] == [None, None]

    page.locator("#slowest a").first.click()
    expect(page.locator("body")).to_contain_text('"volume":"slow"')
