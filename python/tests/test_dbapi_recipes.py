"""The recipes for the DB-API driver, Django, SQLAlchemy and Alembic do what their page says."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

PAGE = (Path(__file__).parents[2] / "docs/python-over-http.md").read_text()
RECIPES = re.findall(r"```python\n(.*?)```\n(?:```text\n(.*?)```)?", PAGE, re.DOTALL)
*PROGRAMS, (ENV_PY, _) = RECIPES

# Before a program's first INSERT, a rival changes what that has read.
RIVAL = """
from fencepost import dbapi

def run(db, sql, *rest, plain=dbapi.Connection._run):
    if rivals and sql.startswith("INSERT"):
        dbapi.connect({volume!r}, autocommit=True).execute(rivals.pop())
    return plain(db, sql, *rest)

rivals, dbapi.Connection._run = [{change!r}], run
"""
MIGRATION = """
from alembic import op

revision, down_revision = "first", None

def upgrade():
    with op.batch_alter_table("items", recreate="always") as items:
        items.alter_column("stock", new_column_name="count")
"""


@pytest.fixture
def python(own_cluster, script_env, tmp_path):
    def run(*arguments):
        command, env = [sys.executable, *arguments], script_env(own_cluster)
        done = subprocess.run(command, env=env, cwd=tmp_path, text=True, capture_output=True)
        assert done.returncode == 0, done.stderr
        return done.stdout

    return run


@pytest.fixture
def sql(own_cluster):
    return lambda volume, text: own_cluster.run("sql", volume, "--csv", text).split()[1:]


def test_the_recipes(python):
    assert len(PROGRAMS) == 6
    for code, output in PROGRAMS:
        assert python("-c", code) == output


def test_each_recipe_with_a_retry_runs_again_after_a_rival(python, sql):
    driver, driver_again, django, django_again, _, sqlalchemy_again = (it for it, _ in PROGRAMS)
    python("-c", driver), python("-c", django)
    price = RIVAL.format(volume="prices", change="UPDATE items SET pence = pence + 1")
    name = RIVAL.format(volume="office", change="UPDATE auth_user SET username = 'bo'")
    assert python("-c", price + driver_again) == "331\n"
    assert python("-c", price + sqlalchemy_again) == "332\n"
    assert python("-c", name + django_again) == "bo's team\n"
    assert sql("prices", "SELECT pence FROM sales") == ["331", "332"]
    assert sql("office", "SELECT count(*) FROM auth_group") == ["1"]


def test_alembic_rebuilds_a_table_and_keeps_the_rows_that_refer_to_it(python, sql, tmp_path):
    sql("shop", "CREATE TABLE items(name TEXT PRIMARY KEY, stock INT)")
    sql("shop", "CREATE TABLE sales(item REFERENCES items ON DELETE CASCADE)")
    sql("shop", "INSERT INTO items VALUES ('tea', 9); INSERT INTO sales VALUES ('tea')")
    (tmp_path / "alembic.ini").write_text("[alembic]\nscript_location = .\n")
    (tmp_path / "env.py").write_text(ENV_PY)
    (tmp_path / "versions").mkdir()
    (tmp_path / "versions/first.py").write_text(MIGRATION)
    python("-m", "alembic", "upgrade", "head")
    everything = "SELECT count, item, version_num FROM items, sales, alembic_version"
    assert sql("shop", everything) == ["9,tea,first"]
