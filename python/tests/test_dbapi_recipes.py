"""The recipes for the DB-API driver, Django and SQLAlchemy print what their page says."""

import os
import re
import subprocess
import sys
from pathlib import Path

import tomllib

ROOT = Path(__file__).parents[2]


def test_the_recipes(own_cluster, tmp_path):
    text = (ROOT / "docs/python-over-http.md").read_text()
    examples = re.findall(r"```python\n(.*?)```\n```text\n(.*?)```", text, re.DOTALL)
    assert len(examples) == 3
    # An editable installation keeps the entry points that the package had at the time.
    project = tomllib.loads((ROOT / "python/pyproject.toml").read_text())["project"]
    dialect = project["entry-points"]["sqlalchemy.dialects"]["fencepost"]
    (info := tmp_path / "recipes-0.dist-info").mkdir()
    (info / "METADATA").write_text("Name: recipes\n")
    (info / "entry_points.txt").write_text(f"[sqlalchemy.dialects]\nfencepost = {dialect}\n")
    path = os.pathsep.join([str(ROOT / "python/src"), str(tmp_path)])
    env = own_cluster.env | {"FENCEPOST_NODE": ",".join(own_cluster.urls), "PYTHONPATH": path}
    for code, output in examples:
        command = [sys.executable, "-c", code]
        done = subprocess.run(command, env=env, cwd=tmp_path, text=True, capture_output=True)
        assert done.stdout == output, done.stderr
