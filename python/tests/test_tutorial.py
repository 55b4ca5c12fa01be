"""The tutorial's steps print what it says."""

import re
import subprocess
from pathlib import Path

PAGE = Path(__file__).parents[2] / "docs/tutorial.md"


def test_the_tutorial(start_cluster, binary, script_env, tmp_path):
    cluster, text = start_cluster(3, "20-80"), PAGE.read_text()
    files = re.findall(r"Save this as `(.*?)`.*?```python\n(.*?)```", text, re.DOTALL)
    steps = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    assert (len(files), len(steps)) == (2, 6)
    for name, code in files:
        (tmp_path / name).write_text(code)
    env = script_env(cluster) | {"NODE_0": str(cluster.nodes[0].pid)}
    env["PATH"] = f"{binary.parent}:{env['PATH']}"
    for step in steps:
        command = ["bash", "-ec", step]
        done = subprocess.run(command, env=env, cwd=tmp_path, text=True, capture_output=True)
        assert done.returncode == 0 and "Traceback" not in done.stderr, done.stderr
        for shown in re.findall(r"^#> (.*)", step, re.MULTILINE):
            assert re.search(rf"{re.escape(shown)}\b", done.stdout), done.stdout
