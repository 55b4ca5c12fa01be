import pytest
from hrana import SHOP, Stream


@pytest.fixture
def stream(cluster, volume):
    """Starts a stream on this test's volume, through the node with the given index."""
    return lambda node=0, on=cluster: Stream(on.urls[node], volume)


@pytest.fixture
def till(stream):
    """A stream on a volume with one item in stock."""
    return stream().script(SHOP)
