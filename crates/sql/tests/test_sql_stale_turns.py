"""An open transaction sees every commit that was acknowledged before it began."""

import json
from http.client import HTTPConnection

import pytest
from hrana import SHOP, TEA, SqlError, sequencer


def execute(sql):
    return {"type": "execute", "stmt": {"sql": sql}}


# This looks like a whole transaction, but its COMMIT never runs.
SKIPPED = {"condition": {"type": "is_autocommit"}, "stmt": {"sql": "COMMIT"}}
ENDINGS = {"open": [], "left open": [{"type": "batch", "batch": {"steps": [SKIPPED]}}]}
LOOK = [execute("BEGIN IMMEDIATE"), execute(TEA)]


@pytest.mark.parametrize("ending", ENDINGS)
def test_a_sequencer_that_has_lost_the_bucket_shows_no_rows(start_cluster, stream, ending):
    cluster = start_cluster(nodes=1)
    stream(on=cluster).script(SHOP).run("BEGIN IMMEDIATE", TEA, "COMMIT")
    cluster.set_store_faults({"kind": "outage"})
    with pytest.raises(SqlError, match="UNAVAILABLE"):
        stream(on=cluster).send(*LOOK, *ENDINGS[ending])


def test_a_woken_sequencer_shows_no_old_rows(start_cluster, stream, volume):
    cluster = start_cluster()
    stream(on=cluster).script(SHOP)
    old = sequencer(cluster)
    index = cluster.nodes.index(old)
    stream(index, cluster).run("BEGIN IMMEDIATE", TEA, "COMMIT")
    old.pause()
    other = cluster.urls[index - 1]
    cluster.run("sql", volume, "--node", other, "UPDATE stock SET count = 99")
    till = HTTPConnection("127.0.0.1", old.port, timeout=30)
    till.request("POST", f"/v1/volumes/{volume}/sql/v3/pipeline", json.dumps({"requests": LOOK}))
    old.resume()
    answer = json.load(till.getresponse())
    till.close()
    if "results" in answer:
        assert answer["results"][1]["response"]["result"]["rows"][0][0]["value"] == "99"
    else:
        assert answer["code"] == "UNAVAILABLE"
