from concurrent.futures import ThreadPoolExecutor

import pytest
from hrana import ITEMS, LANES, RICE, SHOP, SLOTS, SqlError, Stream, sequencer


@pytest.fixture
def volume(volume, request):
    """With the fixture or parameter `mode`, a shop that the shared cluster runs in that mode."""
    if "mode" not in request.fixturenames:
        return volume
    mode = request.getfixturevalue("mode")
    if mode == "concurrent":
        request.getfixturevalue("cluster").make_busy(f"{mode}-{volume}")
    return f"{mode}-{volume}"


@pytest.fixture(params=["serial", "concurrent"])
def mode(request):
    return request.param


@pytest.fixture
def stream(cluster, volume):
    """Starts a stream on this test's volume, through the node with the given index."""
    return lambda node=0, on=cluster, **options: Stream(on.urls[node], volume, **options)


@pytest.fixture
def till(stream):
    """A stream on a volume with one item in stock."""
    return stream().script(SHOP)


@pytest.fixture(params=[SLOTS, LANES])
def lane_fault(request):
    """For what must wait while a commit is unsaved, whether or not its sequencer has proof."""
    return {"kind": "slow_down", "path": request.param}


@pytest.fixture
def unsaved_rice(start_cluster, stream):
    """A cluster and its sequencer's index. A sale of rice waits there, as its put fails."""
    cluster = start_cluster(nodes=2)
    stream(on=cluster).script(SHOP)
    home = cluster.nodes.index(sequencer(cluster))
    cluster.set_store_faults({"kind": "slow_down", "path": SLOTS})
    with ThreadPoolExecutor(1) as pool:
        pool.submit(stream(home, cluster).run, RICE)
        # Closing the stream would wait for the rice, but a failed request drops its turn at once.
        for _ in range(100):
            look = stream(home, cluster, unsaved=True)
            items = look.run("BEGIN IMMEDIATE", ITEMS)[1]
            with pytest.raises(SqlError, match="infinite"):
                look.run("SELECT 9e999")
            if ("rice",) in items:
                break
        assert ("rice",) in items
        yield cluster, home
        cluster.nodes[home].kill()
