"""Nodes whose clocks stop while they are paused. This needs Linux, `cc` and `nm`."""

import mmap
import os
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SHARED = struct.Struct("qq")


class Clocks:
    def __init__(self, binary: Path, folder: Path) -> None:
        self._folder, self._library = folder, folder / "stopped_clock.so"
        source = Path(__file__).with_name("stopped_clock.c")
        options = ("-O2", "-Wall", "-Wextra", "-shared", "-fPIC", "-o", self._library)
        subprocess.run(["cc", *options, source], check=True)
        symbols = subprocess.check_output(["nm", "--no-sort", binary], text=True).splitlines()
        [self._pointer] = [line.split()[0] for line in symbols if "CLOCK_GETTIME" in line]
        self._shared: dict[str, mmap.mmap] = {}

    def variables(self, name: str) -> dict[str, str]:
        """For a node that is about to start."""
        path = self._folder / f"{name}.clock"
        path.write_bytes(bytes(SHARED.size))
        with path.open("r+b") as file:
            self._shared[name] = mmap.mmap(file.fileno(), SHARED.size)
        library, pointer = str(self._library), self._pointer
        return {"LD_PRELOAD": library, "LOST_TIME": str(path), "CLOCK_POINTER": pointer}

    @contextmanager
    def stopped(self, name: str, pid: int) -> Iterator[None]:
        os.kill(pid, signal.SIGSTOP)
        # The clock must not go back, so only the time counts in which no thread ran.
        os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        began, (lost_ns, seen_ns) = time.monotonic_ns(), SHARED.unpack(self._shared[name])
        try:
            yield
        finally:
            SHARED.pack_into(self._shared[name], 0, lost_ns + time.monotonic_ns() - began, seen_ns)
            os.kill(pid, signal.SIGCONT)

    def was_misled(self, name: str) -> bool:
        """Whether the node has read an uptime that lacks its last pause."""
        lost_ns, seen_ns = SHARED.unpack(self._shared[name])
        return bool(seen_ns == lost_ns > 0)
