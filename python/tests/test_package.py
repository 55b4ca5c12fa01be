"""The package as users get it: its manual, its messages, and its installation."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest
from grpc_tools import protoc

ROOT = Path(__file__).parents[2]
MAIN_JOB = """
import fencepost, pathlib, sys
assert pathlib.Path(fencepost.__file__).is_relative_to(sys.prefix)
assert pathlib.Path(fencepost.__file__).with_name("py.typed").exists()
client, volume = fencepost.Client(sys.argv[1]), sys.argv[2]
lsn = client.transact(volume, lambda tx: tx.write(0, b"hello")).lsn
print(lsn, client.snapshot(volume, lsn).read(0)[:5], next(client.follow({volume: 0})).pages)
"""
SQL = """
import fencepost, sys
with fencepost.connect(sys.argv[2] + "-sql", sys.argv[1]) as db:
    db.execute("CREATE TABLE stock(item)")
print(db.execute("SELECT fencepost_lsn()").fetchone())
"""


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_the_manuals_examples_run_and_type_check(own_cluster, extension, tmp_path):
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)
    assert len(blocks) >= 5
    (tmp_path / "manual.py").write_text("\n".join(blocks))
    env = {**own_cluster.env, "FENCEPOST_NODE": ",".join(own_cluster.urls)}
    env["FENCEPOST_EXTENSION"] = str(extension)
    run(sys.executable, "manual.py", cwd=tmp_path, env=env)
    run(sys.executable, "-m", "mypy", "--strict", "manual.py", cwd=tmp_path)


def test_the_messages_match_the_contract(tmp_path):
    outputs = [f"--python_out={tmp_path}", f"--pyi_out={tmp_path}"]
    source = [f"-I{ROOT}/crates/proto/proto", "fencepost/v1/fencepost.proto"]
    assert protoc.main(["protoc", *outputs, *source]) == 0
    for name in ("fencepost/v1/fencepost_pb2.py", "fencepost/v1/fencepost_pb2.pyi"):
        stale = (ROOT / "python/src" / name).read_text() != (tmp_path / name).read_text()
        assert not stale, "make them again, as python/src/fencepost/v1/__init__.py says"


def wheel(folder, extension):
    """The extension is built already, which saves minutes. scripts/check-install builds it anew."""
    env = {**os.environ, "FENCEPOST_EXTENSION": str(extension)}
    run(sys.executable, "-m", "build", "--outdir", folder, ROOT / "python", env=env)
    return next(folder.glob("*.whl"))


def git_url(folder, _):
    """A repository of the package's files alone, from which the extension cannot be built."""
    shutil.copytree(ROOT / "python", folder / "python", symlinks=True)
    shutil.copy(ROOT / "LICENSE", folder)
    author = ["-c", "user.name=test", "-c", "user.email=test@example.invalid"]
    for command in (["init"], ["add", "."], [*author, "commit", "-m", "Copy the package"]):
        run("git", *command, cwd=folder)
    return f"git+{folder.as_uri()}#subdirectory=python"


@pytest.mark.parametrize("source", [wheel, git_url])
def test_it_installs_and_runs_outside_the_checkout(cluster, extension, volume, tmp_path, source):
    run(sys.executable, "-m", "venv", tmp_path / "venv")
    python, package = tmp_path / "venv/bin/python", source(tmp_path / "source", extension)
    env = {k: v for k, v in cluster.env.items() if k not in ("PYTHONPATH", "LD_LIBRARY_PATH")}
    options = {"cwd": tmp_path, "env": env}
    run(python, "-m", "pip", "install", package, **options)
    assert run(python, "-c", MAIN_JOB, cluster.urls[0], volume, **options) == "1 b'hello' [0]\n"
    sql = [python, "-c", SQL, cluster.urls[0], volume]
    done = subprocess.run(sql, capture_output=True, text=True, **options)
    if source is wheel:
        assert done.stdout == "(1,)\n" and "-any.whl" not in package.name, done.stderr
    else:
        assert "cannot load the SQLite extension" in done.stderr
