"""A restore or a comparison leaves a node that has lost its bucket."""

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

import fencepost


def test_they_go_to_another_node_before_the_first_gives_its_job_up(guarded, tmp_path):
    def fill(byte):
        for shop in "a", "b":
            (tmp_path / "pages").write_bytes(Random(byte).randbytes(4096 * 600))
            cluster.run("import", shop, tmp_path / "pages", "--node", cluster.urls[0])

    cluster = guarded
    key, cluster.env["AWS_ACCESS_KEY_ID"] = cluster.env["AWS_ACCESS_KEY_ID"], "sick"
    cluster.add_node("--guard", "--no-lanes")
    cluster.nodes[-1].url = cluster.urls[-1].replace("http:", "https:")
    cluster.env["AWS_ACCESS_KEY_ID"] = key
    sick_first = ["--node", ",".join(reversed(cluster.urls))]
    (tmp_path / "page").write_bytes(bytes(4096))
    for shop in "a", "b":
        cluster.run("write", shop, "0", tmp_path / "page", *sick_first)
    cluster.set_store_faults({"kind": "outage", "client": "sick"})
    fill(1)
    fill(2)
    jobs, began = [["restore", "a", "--lsn", "2"], ["diff", "b", "2", "3"]], time.monotonic()
    access = {"token": cluster.env["FENCEPOST_TOKEN"], "ca_file": cluster.env["FENCEPOST_CA_FILE"]}
    with fencepost.Client(cluster.urls[::-1], **access) as client, ThreadPoolExecutor() as pool:
        in_python = pool.submit(client.diff, "b", 2, 3)
        list(pool.map(lambda job: cluster.run(*job, *sick_first), jobs))
    assert in_python.exception() is None
    assert time.monotonic() - began < 60
