import pytest

import fencepost


@pytest.fixture
def client(cluster):
    with fencepost.Client(cluster.urls[0]) as client:
        yield client


@pytest.fixture
def other(cluster):
    """A client of another node."""
    with fencepost.Client(cluster.urls[1]) as client:
        yield client


@pytest.fixture(params=["serial", "concurrent"])
def sql_path(request):
    """Runs a test of the DB-API driver on each of a node's two ways with transactions."""
    return request.param


@pytest.fixture
def volume(volume, request):
    if "sql_path" not in request.fixturenames:
        return volume
    mode = request.getfixturevalue("sql_path")
    if mode == "concurrent":
        request.getfixturevalue("cluster").make_busy(f"{mode}-{volume}")
    return f"{mode}-{volume}"
