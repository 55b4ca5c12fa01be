"""The cluster's secret and authority are replaced while tills sell."""

import time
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


def test_no_sale_fails_in_a_rotation_and_then_the_old_keys_open_nothing(guarded, extension):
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

        cluster.run("token", "--retire")
        retired_by = time.monotonic() + 10
        with pytest.raises(fencepost.Error, match="retired secret"):
            for _ in feed:
                assert time.monotonic() < retired_by + 30
        time.sleep(max(0, retired_by - time.monotonic()))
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
