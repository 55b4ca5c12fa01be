"""Reads files without dropping this process's locks on them.

Closing any descriptor of a file drops all POSIX locks that the process has on it, such as those of
an open SQLite transaction. So another process does the reading.
"""

import os
import subprocess
from pathlib import Path


def read_block(path: Path, size: int, number: int = 0) -> bytes:
    """Fewer bytes at the file's end."""
    if os.name != "posix":
        with path.open("rb") as file:
            file.seek(number * size)
            return file.read(size)
    command = ["dd", f"if={path.resolve()}", f"bs={size}", f"skip={number}", "count=1"]
    env = {"PATH": os.pathsep.join([*os.get_exec_path(), os.defpath])}
    done = subprocess.run(command, env=env, capture_output=True, start_new_session=True)
    if done.returncode != 0:
        raise OSError(f"{path} cannot be read: {os.fsdecode(done.stderr).strip()}")
    return done.stdout
