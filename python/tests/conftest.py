import os
import sys
from pathlib import Path

import pytest
import tomllib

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


@pytest.fixture
def script_env(tmp_path):
    """Gives the environment in which a user's script finds this package and a cluster."""
    package = Path(__file__).parents[1]
    # An editable installation keeps the entry points that the package had at the time.
    project = tomllib.loads((package / "pyproject.toml").read_text())["project"]
    dialect = project["entry-points"]["sqlalchemy.dialects"]["fencepost"]
    (info := tmp_path / "recipes-0.dist-info").mkdir()
    (info / "METADATA").write_text("Name: recipes\n")
    (info / "entry_points.txt").write_text(f"[sqlalchemy.dialects]\nfencepost = {dialect}\n")
    return lambda cluster: (
        cluster.env
        | {
            "FENCEPOST_NODE": ",".join(cluster.urls),
            "PYTHONPATH": os.pathsep.join([str(package / "src"), str(tmp_path)]),
            "PATH": os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]]),
        }
    )
