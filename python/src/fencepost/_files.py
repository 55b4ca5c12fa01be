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
    # Where Python is embedded, `sys.executable` is the program that embeds it.
    name = f"python{sys.version_info.major}.{sys.version_info.minor}{sys.abiflags}"
    python = str(Path(sys.base_exec_prefix, "bin", name))
    command = [python, "-I", "-S", "-c", _READ, str(path.resolve()), str(number * size), str(size)]
    done = subprocess.run(command, capture_output=True, start_new_session=True)
    if done.returncode != 0:
        raise OSError(f"{path} cannot be read: {os.fsdecode(done.stderr).strip()}")
    return done.stdout
