"""What a request of an open transaction need not do, and that its answer is the same without."""

import json

import pytest
from hrana import HTTP, SELL, SHOP, TEA, SqlError, metrics


@pytest.fixture
def volume(volume):
    return f"concurrent-{volume}"


@pytest.fixture
def far_till(stream, cluster, volume):
    """A till with an open transaction that another node holds, and the URL of that node."""
    stream().script(SHOP)
    cluster.make_busy(volume)
    till = stream()
    till.run("BEGIN", SELL)
    holder = next(url for url in cluster.urls if url.endswith(till.home))
    till.node = next(url for url in cluster.urls if url != holder)
    return till, holder


def unread(url):
    return sum(count for name, count in metrics(url).items() if 'kind="unread"' in name)


def test_only_the_holder_decodes_a_request_and_a_malformed_one_ends_the_transaction(
    far_till, stream
):
    till, holder = far_till
    before = unread(till.node), unread(holder)
    with pytest.raises(SqlError, match="JSON body is wrong") as refusal:
        till.send({"type": "?"})
    till.baton = refusal.value.body["baton"]
    assert (unread(till.node), unread(holder)) == (before[0], before[1] + 1)
    with pytest.raises(SqlError, match="STREAM_EXPIRED"):
        till.run("COMMIT")
    assert stream().one(TEA) == 10


def test_the_baton_of_an_inner_object_does_not_take_a_request_to_its_stream(far_till):
    till, _ = far_till
    query = {"type": "execute", "stmt": {"sql": TEA}}
    body = {"more": {"baton": till.baton}, "baton": None, "requests": [query]}
    url = f"{till.node}/v1/volumes/{till.volume}/sql/v3/pipeline"
    with HTTP.open(url, json.dumps(body).encode()) as answer:
        rows = json.load(answer)["results"][0]["response"]["result"]["rows"]
    assert rows == [[{"type": "integer", "value": "10"}]]
    assert till.one(TEA) == 9
    till.run("COMMIT")


@pytest.mark.parametrize("commit", ["COMMIT", "end transaction;"])
def test_a_lone_commit_runs_once(far_till, commit):
    till, holder = far_till
    till.node = holder

    def runs_of_commit():
        before = metrics(holder)["run_seconds_count"]
        till.run(commit)
        runs = metrics(holder)["run_seconds_count"] - before
        till.run("BEGIN", SELL)
        return runs

    # Any run may have to start again, as on a busy machine.
    assert min(runs_of_commit() for _ in range(10)) == 1
    assert till.one(TEA) == -1
