"""A log that cannot be written costs only its lines."""

import os
from contextlib import suppress

import pytest

import fencepost


def full_disk(node):
    node.log.symlink_to("/dev/full")
    node.start()


def stalled_reader(node):
    os.mkfifo(node.log)
    pipe = os.open(node.log, os.O_RDWR | os.O_NONBLOCK)
    with suppress(BlockingIOError):
        while True:
            os.write(pipe, b"x")
    node.start()
    return pipe


def lost_reader(node):
    os.mkfifo(node.log)
    pipe = os.open(node.log, os.O_RDWR)
    node.start()
    os.close(pipe)


@pytest.mark.parametrize("start_with", [full_disk, stalled_reader, lost_reader])
def test_a_node_takes_over_whatever_becomes_of_its_log(start_cluster, start_with):
    cluster = start_cluster(nodes=2)
    sequencer, successor = cluster.nodes
    successor.stop()
    with fencepost.Client(sequencer.url) as client:
        client.commit("shop", 0, [fencepost.Write(0, b"a" * 4096)])
    successor.log.unlink()
    pipe = start_with(successor)
    sequencer.kill()
    with fencepost.Client(successor.url) as client:
        assert client.commit("shop", 1, [fencepost.Write(0, b"b" * 4096)]) == 2
    if pipe:
        os.close(pipe)
