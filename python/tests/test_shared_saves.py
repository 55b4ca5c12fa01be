"""Saves of one consumer through several nodes."""

from contextlib import suppress

import fencepost


def test_a_node_hands_its_save_to_the_one_that_has_just_written(start_cluster):
    cluster = start_cluster(nodes=1)
    cluster.env["AWS_ACCESS_KEY_ID"] = "second"
    cluster.add_node()
    cluster.set_store_faults({"kind": "conflict", "client": "second", "path": "/consumers/"})
    page = [fencepost.Write(0, b"s" * 4096)]
    with (
        fencepost.Client(cluster.urls[0]) as first,
        fencepost.Client(cluster.urls[1], timeout=0) as second,
    ):
        first.commit("b", 0, page)
        # After a pause of seconds, the second node rightly tries to write for itself.
        for base in range(3):
            first.save_cursors("audit", {"a": first.commit("a", base, page)})
            with suppress(fencepost.Unavailable):
                second.save_cursors("audit", {"b": 1})
                break
        assert set(first.consumers()["audit"]) == {"a", "b"}
