"""What scripts/release packs. Each part sells, with nothing of this checkout in reach."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
STOCK = "CREATE TABLE stock(item PRIMARY KEY, count); INSERT INTO stock VALUES ('tea', 10)"
SALE = "UPDATE stock SET count = count - 1"
TILL = f"""
import fencepost, fencepost._sqlite
assert "/venv/" in fencepost._sqlite.extension_path()
with fencepost.connect("shop") as db:
    db.execute("{SALE}")
"""


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def release(*args):
    run(ROOT / "scripts/release", *args, env=os.environ | {"PYTHON": sys.executable})


def contained(image, bundle, cache):
    """A command that runs the image's entry point as its user, on its read-only files alone."""
    run("umoci", "unpack", "--rootless", "--image", image, bundle)
    layout = Path(image.split(":")[0])

    def blob(reference):
        return json.loads((layout / "blobs" / reference["digest"].replace(":", "/")).read_text())

    [manifest] = json.loads((layout / "index.json").read_text())["manifests"]
    config = blob(blob(manifest)["config"])["config"]
    user = config["User"].split(":")[0]
    assert user != "0"
    mounts = ["--ro-bind", bundle / "rootfs", "/", "--bind", cache, "/cache"]
    mounts += ["--proc", "/proc", "--dev", "/dev", "--chdir", config["WorkingDir"]]
    env = [word for pair in config["Env"] for word in ("--setenv", *pair.split("=", 1))]
    sandbox = ["bwrap", "--die-with-parent", "--unshare-user", "--uid", user]
    return [*sandbox, *mounts, *env, *config["Entrypoint"]]


@pytest.mark.long
@pytest.mark.timeout(600)
def test_the_programs_the_wheel_and_the_image_each_make_a_sale(
    binary, extension, start_cluster, tmp_path
):
    dist = tmp_path / "dist"
    release("--programs", binary.parent, "--out", dist)
    assert run("sha256sum", "--check", "SHA256SUMS", cwd=dist).count("OK") == 4

    run("tar", "-xf", *dist.glob("*.tar.gz"), "--strip-components", "1", cwd=tmp_path)
    cluster = start_cluster(nodes=1, release=tmp_path / "fencepost")
    [node] = cluster.nodes
    env = {"FENCEPOST_NODE": node.url, "PATH": "/usr/bin:/bin"}
    run("./fencepost", "sql", "shop", f"{STOCK}; {SALE}", cwd=tmp_path, env=env)
    load = [".load ./libfencepost_sqlite", ".open file:shop?vfs=fencepost"]
    run("sqlite3", "-bail", ":memory:", *load, SALE, cwd=tmp_path, env=env)

    run("/usr/bin/python3", "-m", "venv", "--without-pip", tmp_path / "venv")
    python, plain = tmp_path / "venv/bin/python", os.environ | {"PYTHONPATH": ""}
    run(sys.executable, "-m", "pip", "--python", python, "install", *dist.glob("*.whl"), env=plain)
    run(python, "-c", TILL, cwd=tmp_path, env=env)

    layout, cache = tmp_path / "layout", tmp_path / "cache"
    layout.mkdir()
    cache.mkdir()
    run("tar", "-xf", *dist.glob("*.oci.tar"), cwd=layout)
    version = run(binary, "--version").split()[1]
    container = contained(f"{layout}:{version}", tmp_path / "bundle", cache)
    node.stop()
    # The name has the image's resolver at work.
    endpoint = cluster.store.url.replace("127.0.0.1", "localhost")
    (tmp_path / "bundle/rootfs/etc/hosts").write_text("127.0.0.1 localhost\n")
    command = [*container, "node", "--store", cluster.store_url, "--listen", node.url[7:]]
    with subprocess.Popen(command, env=cluster.env | {"AWS_ENDPOINT_URL": endpoint}) as pod:
        try:
            said = run(*container, "sql", "shop", f"{SALE} RETURNING count", "--json", env=env)
        finally:
            pod.kill()
    assert json.loads(said) == {"count": 6}
    assert (cache / "volumes").is_dir()


def test_a_slip_builds_nothing(tmp_path):
    out = tmp_path / "dist"
    for args, cause in [(["--programs", tmp_path], "has no fencepost"), (["--output"], "usage")]:
        with pytest.raises(AssertionError, match=cause):
            release("--out", out, *args)
    assert not out.exists()
