"""The manual's examples for Django, SQLAlchemy and Node print what it says."""

import re
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]


def test_the_examples_and_the_trap(own_cluster, extension, tmp_path):
    text = (ROOT / "docs/frameworks.md").read_text()
    examples = re.findall(r"```(sh|python)\n(.*?)```\n```text\n(.*?)```", text, re.DOTALL)
    assert len(examples) == 3
    env = own_cluster.env | {
        "FENCEPOST_NODE": ",".join(own_cluster.urls),
        "FENCEPOST_EXTENSION": str(extension),
        "NODE_PATH": str(ROOT / ".tools/better-sqlite3/node_modules"),
        "PATH": f"{Path(sys.executable).parent}:{own_cluster.env['PATH']}",
    }

    def run(language, code):
        command = ["bash", "-ec"] if language == "sh" else [sys.executable, "-c"]
        options = {"env": env, "cwd": tmp_path, "text": True, "capture_output": True}
        return subprocess.run([*command, code], **options)

    for language, code, output in examples:
        done = run(language, code)
        assert done.stdout == output, done.stderr
    assert not list(tmp_path.iterdir())

    forgetful = examples[-1][1].replace("export SQLITE_USE_URI=1", "")
    assert "SQLITE_CANTOPEN" in run("sh", forgetful).stderr
    assert "turn URIs on" in run("sh", forgetful.replace("fileMustExist: true", "")).stderr
    assert not list(tmp_path.iterdir())
