"""The status page, in a real browser."""

import os
import re
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

import fencepost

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
