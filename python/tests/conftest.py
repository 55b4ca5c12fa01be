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
def sql_path(request, monkeypatch):
    """Runs a test of the DB-API driver on each of a node's two ways with transactions."""
    if request.param == "concurrent":
        monkeypatch.setattr("fencepost.dbapi._connection._ROUTE", "sql/concurrent")
    return request.param
