"""Reads files without dropping this process's locks on them.

Closing any descriptor of a file drops all POSIX locks that the process has on it, such as those of
an open SQLite transaction. So another process does the reading.
"""

import os
import subprocess
import sys
from pathlib import Path

_READ = """
import sys
with open(sys.argv[1], "rb") as file:
    file.seek(int(sys.argv[2]))
    sys.stdout.buffer.write(file.read(int(sys.argv[3])))
"""


def read_block(path: Path, size: int, number: int = 0) -> bytes:
    """Fewer bytes at the file's end."""
    if os.name != "posix":
        with path.open("rb") as file:
            file.seek(number * size)
            return file.read(size)
    command = _reader(path.resolve(), size, number)
    done = subprocess.run(command, capture_output=True, start_new_session=True)
    if done.returncode != 0:
        raise OSError(f"{path} cannot be read: {os.fsdecode(done.stderr).strip()}")
    return done.stdout


def _reader(path: Path, size: int, number: int) -> list[str]:
    """A bare container has no `dd`, and a frozen program no interpreter."""
    # Where Python is embedded, `sys.executable` is the program that embeds it.
    name = f"python{sys.version_info.major}.{sys.version_info.minor}{sys.abiflags}"
    if (python := Path(sys.base_exec_prefix, "bin", name)).exists():
        return [str(python), "-I", "-S", "-c", _READ, str(path), str(number * size), str(size)]
    return ["/bin/dd", f"if={path}", f"bs={size}", f"skip={number}", "count=1"]
