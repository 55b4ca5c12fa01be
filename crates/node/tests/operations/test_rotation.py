"""The cluster's secret and authority are replaced while tills sell."""

import re
import time
from datetime import datetime
from pathlib import Path
from unittest.mock import patch
from urllib.error import HTTPError, URLError

import pytest
from selling import Access, Selling

import fencepost


def issue(cluster, name):
    authorities = cluster.folder / f"{name}.pem"
    authorities.write_text(cluster.run("token", "--ca"))
    return cluster.run("token", "--all", "--write").strip(), authorities


def list_volumes(url, token, authorities):
    return Access(token, authorities).send("GET", f"{url}/v1/volumes")


def routes(url, access):
    """Nodes that refuse each other still work, through the bucket."""
    access.send("GET", f"{url}/v1/volumes")
    return [lane["route"] for lane in access.send("GET", f"{url}/v1/status")["lanes"]]


def test_no_sale_fails_in_a_rotation_and_then_the_old_keys_open_nothing(
    guarded, extension, end_tokens
):
    cluster = guarded
    old_token, old_authority = issue(cluster, "old")
    with (
        Selling(cluster.urls, Access(old_token, old_authority)) as selling,
        fencepost.Client(cluster.urls[0], token=old_token, ca_file=old_authority) as follower,
        follower.follow("pages-0") as feed,
    ):
        cluster.run("token", "--rotate", "--overlap", "30d")
        selling.await_sales("rotate")
        # It must link with nodes that began with the old secret alone.
        cluster.add_node("--guard")
        cluster.nodes[2].url = cluster.nodes[2].url.replace("http:", "https:")
        new_token, both_authorities = issue(cluster, "both")
        assert both_authorities.read_text().count("BEGIN CERTIFICATE") == 2
        for url in cluster.urls:
            assert list_volumes(url, new_token, old_authority)
            assert list_volumes(url, old_token, both_authorities)
        selling.access = Access(new_token, both_authorities)
        selling.await_sales("new tokens")
        assert routes(cluster.urls[2], selling.access) == ["direct"]

        end_tokens(cluster, "--retire")
        retired_by = time.monotonic()
        with pytest.raises(fencepost.Error, match="retired secret"):
            for _ in feed:
                assert time.monotonic() < retired_by + 30
        _, new_authority = issue(cluster, "new")
        assert new_authority.read_text().count("BEGIN CERTIFICATE") == 1
        for url in cluster.urls:
            assert list_volumes(url, new_token, new_authority)
            with pytest.raises(HTTPError, match="401"):
                list_volumes(url, old_token, new_authority)
            with pytest.raises(URLError, match="CERTIFICATE_VERIFY_FAILED"):
                list_volumes(url, new_token, old_authority)
        selling.await_sales("retire")
        cluster.nodes[2].stop()
        cluster.nodes[2].start()
        assert routes(cluster.urls[2], selling.access) == ["direct"]


def test_an_overlap_ends_by_itself_and_no_older_copy_brings_its_secret_back(start_cluster):
    cluster = start_cluster(nodes=1)
    old_token, old_identity = issue(cluster, "old")[0], cluster.s3("GET", "identity")
    cluster.run("token", "--rotate", "--overlap", "1s")
    new_token, _ = issue(cluster, "new")
    cluster.run("backup", "--to", "s3://test/vault")
    cluster.s3("PUT", "identity", old_identity)
    cluster.run("backup", "--to", "s3://test/vault")
    cluster.store_url = "s3://test/second"
    cluster.run("recover", "--from", "s3://test/vault")
    cluster.add_node()
    # The first node reads the old identity meanwhile.
    time.sleep(6)
    for url in cluster.urls:
        assert list_volumes(url, new_token, None)
        with pytest.raises(HTTPError, match="401"):
            list_volumes(url, old_token, None)


@pytest.mark.parametrize("skew", ["+300", "-300"])
def test_a_rotation_by_a_wrong_clock_has_its_overlap_and_can_be_retired(start_cluster, skew):
    cluster = start_cluster(nodes=1)
    [url], [library] = cluster.urls, Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    old_token, _ = issue(cluster, "old")
    began = time.time()
    with patch.dict(cluster.env, LD_PRELOAD=str(library), FAKETIME=skew, DONT_FAKE_MONOTONIC="1"):
        answer = cluster.run("token", "--rotate", "--overlap", "1d")
    ended = time.time()
    assert list_volumes(url, old_token, None)
    cluster.run("token", "--retire")
    with pytest.raises(HTTPError, match="401"):
        list_volumes(url, old_token, None)
    end = datetime.fromisoformat(re.search(r"By (\S+),", answer)[1]).timestamp()
    assert began < end - 24 * 3600 < ended + 2 + max(int(skew), 0)


def test_a_rotation_has_its_overlap_if_the_buckets_clock_is_behind(start_cluster):
    cluster = start_cluster(nodes=1)
    [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    old_token, _ = issue(cluster, "old")
    with patch.dict(cluster.env, LD_PRELOAD=str(library), FAKETIME="+300", DONT_FAKE_MONOTONIC="1"):
        cluster.add_node("--no-lanes")
        cluster.run("token", "--rotate", "--overlap", "200s")
    assert list_volumes(cluster.urls[1], old_token, None)


def test_a_node_with_only_a_retired_secret_loses_its_open_links(start_cluster, end_tokens):
    cluster = start_cluster(nodes=1)
    with patch.dict(cluster.env, AWS_ACCESS_KEY_ID="stolen"):
        cluster.add_node("--no-lanes")
    honest, stolen = cluster.urls
    old_token, _ = issue(cluster, "old")
    page = [fencepost.Write(0, bytes(4096))]
    with fencepost.Client(stolen, token=old_token) as thief:
        assert thief.commit("shop", 0, page) == 1
    cluster.set_store_faults({"kind": "outage", "client": "stolen"})
    cluster.run("token", "--rotate", "--overlap", "30d")
    with fencepost.Client(stolen, token=old_token) as thief:
        assert thief.commit("shop", 1, page) == 2
    with fencepost.Client([stolen, honest], token=issue(cluster, "both")[0]) as till:
        assert till.head("shop").lsn == 2
    end_tokens(cluster, "--retire")
    with fencepost.Client(stolen, token=old_token, timeout=3) as thief:
        with pytest.raises((fencepost.Unavailable, fencepost.OutcomeUnknown)):
            thief.commit("shop", 2, page)
        with pytest.raises(fencepost.Unavailable):
            thief.head("shop")
    with fencepost.Client(honest, token=issue(cluster, "new")[0]) as owner:
        assert owner.head("shop").lsn == 2
