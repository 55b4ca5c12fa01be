import re
import ssl
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import pytest
from prometheus_client.openmetrics.parser import text_string_to_metric_families

import fencepost

MANUAL = Path(__file__).parents[4] / "docs/operations.md"


def get(url, token=None, authority=None):
    tls = HTTPSHandler(context=ssl.create_default_context(cafile=authority))
    request = Request(url, headers={"Authorization": f"Bearer {token}"} if token else {})
    try:
        with build_opener(ProxyHandler({}), tls).open(request) as answer:
            return answer.status, answer.read().decode()
    except HTTPError as error:
        return error.code, error.read().decode()


def families(cluster):
    return list(text_string_to_metric_families(get(f"{cluster.urls[0]}/metrics")[1]))


def scrape(cluster):
    """Values by name and label value, as Prometheus's own strict parser reads them."""
    samples = (sample for family in families(cluster) for sample in family.samples)
    return {
        " ".join([s.name.removeprefix("fencepost_"), *s.labels.values()]): s.value for s in samples
    }


def test_calls_and_errors_of_both_faces_are_counted_once(start_cluster):
    cluster = start_cluster(nodes=1, latency="30")
    client, url = fencepost.Client(cluster.urls), cluster.urls[0]
    client.commit("a", 0, page_count=1)
    before = scrape(cluster)

    client.commit("a", 1)
    client.transact("a", lambda tx: tx.write(0, tx.read(0)))
    assert get(f"{url}/v1/volumes/a/pages/0")[0] == 200
    assert get(f"{url}/v1/volumes/a/pages/1")[0] == 404
    with pytest.raises(fencepost.Conflict):
        client.commit("a", 0)
    with pytest.raises(fencepost.Invalid):
        client.transact("bad name", lambda tx: None)
    with client.follow({"a": 1}) as feed:
        assert [next(feed).lsn, next(feed).lsn] == [2, 3]
        after = scrape(cluster)

    grown = {name: value - before.get(name, 0) for name, value in after.items()}
    expected = {
        "commit_seconds_count": 2,
        "commit_seconds_bucket 0.025": 0,
        "read_seconds_count": 2,
        "errors_total no_such_page": 1,
        "errors_total conflict": 1,
        "errors_total invalid": 1,
        "errors_total unavailable": 0,
        "feed_commits_total": 2,
        "subscribers": 1,
    }
    assert {name: grown[name] for name in expected} == expected
    assert grown["store_requests_total write"] >= 2
    assert grown["store_put_seconds_count"] >= 2
    assert grown["store_throttled_total"] == 0


def test_lag_is_exported_and_no_label_names_a_volume(lagging):
    values = scrape(lagging)
    assert (values["subscribers"], values["consumer_lag_commits audit"]) == (2, 290)
    assert 0 < values["subscriber_lag_commits"] <= 300
    assert (values["lane_shards 0"], values["lanes direct"]) == (64, 1)
    assert not [name for name in values if "store-7" in name]

    documented = set(re.findall(r"fencepost_(\w+)", MANUAL.read_text()))
    only_with_tls_cert = {"certificate_expiry_timestamp_seconds"}
    suffixes = {"counter": "_total", "info": "_info"}
    exported = {
        f.name.removeprefix("fencepost_") + suffixes.get(f.type, "") for f in families(lagging)
    }
    documented = {re.sub("_(bucket|count)$", "", name) for name in documented}
    assert documented == exported | only_with_tls_cert


def test_a_closed_feed_leaves_the_list(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    with fencepost.Client(cluster.urls).follow(prefix=""):
        assert scrape(cluster)["subscribers"] == 1
    eventually(lambda: scrape(cluster)["subscribers"] == 0)


def test_only_a_token_for_every_volume_may_look(guarded):
    authority = guarded.env["FENCEPOST_CA_FILE"]
    narrow, whole = (
        guarded.run("token", *scope).strip() for scope in (["--prefix", "s"], ["--all"])
    )
    for path in ("/", "/status.js", "/metrics", "/v1/status"):
        answers = [get(guarded.urls[0] + path, token, authority) for token in (None, narrow, whole)]
        assert [status for status, _ in answers] == [401, 403, 200], path
