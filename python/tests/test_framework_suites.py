"""SQLAlchemy's and Django's own tests pass on the DB-API driver. See `scripts/test-frameworks`."""

import os
import re
import subprocess
import sys
from pathlib import Path

import django
import pytest

ROOT = Path(__file__).parents[2]
SUITES = ROOT / "python/suites"
DJANGO_TESTS = ROOT / f"target/django-{django.get_version()}/tests"
QUICK = ["aggregation", "basic", "db_functions", "expressions", "timezones", "transactions"]
# They need another database, or test what has nothing to do with one and fails for root.
OTHERS = re.compile("gis_|postgres_|file_uploads|i18n")


def django_apps():
    if os.environ.get("DJANGO_SUITE") != "whole":
        return QUICK
    with_models = {path.parent.name for path in DJANGO_TESTS.glob("*/models*")}
    return sorted(name for name in with_models if not OTHERS.match(name))


def run(cluster, folder, *arguments):
    path = os.pathsep.join([str(SUITES / "django"), str(ROOT / "python/src")])
    env = cluster.env | {"FENCEPOST_NODE": ",".join(cluster.urls), "PYTHONPATH": path}
    env = {name: value for name, value in env.items() if not name.startswith("PYTEST_")}
    command = [sys.executable, *arguments]
    done = subprocess.run(command, cwd=folder, env=env, capture_output=True, text=True)
    output = done.stdout + done.stderr
    assert done.returncode == 0, output[-20_000:]
    print(*output.splitlines()[-5:], sep="\n")


@pytest.mark.long
def test_sqlalchemys_suite_for_dialects(start_cluster):
    run(start_cluster(nodes=1, latency="0"), SUITES / "sqlalchemy", "-m", "pytest", "--quiet")


@pytest.mark.parametrize("app", django_apps())
def test_djangos_tests(start_cluster, app):
    fetch = [ROOT / "scripts/test-frameworks", "--fetch"]
    subprocess.run(fetch, env=os.environ | {"PYTHON": sys.executable}, check=True)
    options = ["--settings=suite_settings", "--noinput", "--parallel=1"]
    run(start_cluster(nodes=1, latency="0"), DJANGO_TESTS, "runtests.py", *options, app)
