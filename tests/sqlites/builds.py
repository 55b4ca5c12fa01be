"""Tills with other builds of SQLite, each in a process of its own."""

import os
import pickle
import sqlite3
import subprocess
import sys
from pathlib import Path
from typing import Any

TOOLS = Path(__file__).parents[2] / ".tools"
# More builds may lie in another folder, each as conda-forge installs it.
FOLDERS = [TOOLS, *map(Path, os.environ.get("FENCEPOST_SQLITES", "").split())]
LIBRARIES = [it for folder in FOLDERS for it in sorted(folder.glob("*/lib/libsqlite3.so.0"))]
BUILDS = {"system": ""} | {it.parents[1].name: str(it) for it in LIBRARIES}


def run(build: str, extension: Path, uri: str, steps: list[tuple[Any, ...]]) -> list[Any]:
    """Gives the rows of each statement, which its parameters follow, or why it failed."""
    done = subprocess.run(
        [sys.executable, __file__, extension, uri],
        env=os.environ | {"LD_PRELOAD": BUILDS[build]},
        input=pickle.dumps(steps),
        capture_output=True,
    )
    assert done.returncode == 0, done.stderr.decode()
    return list(pickle.loads(done.stdout))


def main(extension: str, uri: str) -> None:
    loader = sqlite3.connect(":memory:")
    loader.enable_load_extension(True)
    loader.load_extension(extension)
    db = sqlite3.connect(uri, uri=True, isolation_level=None)

    def answer(sql: str, *parameters: Any) -> Any:
        try:
            return db.execute(sql, parameters).fetchall()
        except sqlite3.Error as error:
            return f"{error}: {db.execute('PRAGMA fencepost_error').fetchall()}"

    pickle.dump([answer(*step) for step in pickle.load(sys.stdin.buffer)], sys.stdout.buffer)


if __name__ == "__main__":
    main(*sys.argv[1:])
