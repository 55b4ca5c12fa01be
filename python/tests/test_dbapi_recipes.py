"""The recipes for the DB-API driver, Django and SQLAlchemy print what their page says."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_the_recipes(own_cluster, script_env, tmp_path):
    text = (ROOT / "docs/python-over-http.md").read_text()
    examples = re.findall(r"```python\n(.*?)```\n```text\n(.*?)```", text, re.DOTALL)
    assert len(examples) == 3
    env = script_env(own_cluster)
    for code, output in examples:
        command = [sys.executable, "-c", code]
        done = subprocess.run(command, env=env, cwd=tmp_path, text=True, capture_output=True)
        assert done.stdout == output, done.stderr
