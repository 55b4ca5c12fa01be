"""A node that died with its disk leaves the list, but only on its supervisor's word."""

import json
import shutil
import socket
import time
from contextlib import ExitStack, contextmanager

ANSWER_TIME_S = 15


@contextmanager
def reserved_ports(count):
    with ExitStack() as stack:
        sockets = [stack.enter_context(socket.socket()) for _ in range(count)]
        for each in sockets:
            each.bind(("127.0.0.1", 0))
        yield [each.getsockname()[1] for each in sockets]


def addresses(cluster):
    """One for each mark that is not struck."""
    marks = [cluster.s3("GET", key) for key in cluster.keys("nodes/")]
    return sorted(json.loads(mark)["address"] for mark in marks if mark.startswith(b"{"))


def test_only_the_dead_predecessor_is_struck(start_cluster, eventually):
    cluster = start_cluster(nodes=1)
    hub = addresses(cluster)

    def add(port, *options):
        cluster.add_node("--no-lanes", "--advertise", f"127.0.0.1:{port}", *options)
        return cluster.nodes[-1]

    # Nothing listens at these, as nothing needs to dial a node without lanes.
    with reserved_ports(4) as (dead, paused, unpromised, shared):
        add(paused, "--exclusive-address").pause()
        add(unpromised).pause()
        add(unpromised, "--exclusive-address")
        add(shared, "--exclusive-address")
        twin = add(shared, "--exclusive-address")
        pod = add(dead, "--exclusive-address")
        for _ in range(2):
            pod.kill()
            shutil.rmtree(pod.log.with_suffix(""))
            pod.start()
        began = time.monotonic()
        assert addresses(cluster).count(f"127.0.0.1:{dead}") == 3

        eventually(lambda: addresses(cluster).count(f"127.0.0.1:{dead}") == 1)
        eventually(lambda: "another running node advertises" in twin.log.read_text())
        time.sleep(max(0, began + ANSWER_TIME_S + 3 - time.monotonic()))
        left = [dead, paused, unpromised, unpromised, shared, shared]
        assert addresses(cluster) == sorted([*hub, *(f"127.0.0.1:{port}" for port in left)])
