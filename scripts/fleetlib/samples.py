"""Samples a machine once a second while a run goes.

A sample is a line of JSON. It has the time `t` at which it was taken, the seconds `span` since the
one before, and figures, of which counts are given for one second.
"""

import fcntl
import json
import math
import os
import re
import socket
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from . import FleetError
from .barrier import Facts, in_background
from .machine import Machine

# Counts that only grow, and figures of the moment.
Reading = tuple[dict[str, float], Facts]

SIOCGIFADDR = 0x8915
LANE_GAUGE = re.compile(r'^fencepost_lane_(epoch|shards)\{lane="(\d+)"\} (\d+)', re.MULTILINE)
# A node's sums of times and counts of calls, such as `commit_seconds_sum`.
TOTAL = re.compile(
    r'^fencepost_(\w+_seconds_(?:sum|count)|sequenced_\w+)(?:\{for="(\w+)"\})? (\S+)', re.MULTILINE
)
# An edge's metrics are read this seldom, so that reading them costs it next to nothing.
EDGE_GAP_S = 5


def interface_towards(address: tuple[str, int]) -> str:
    """The interface that has the address from which this machine sends there."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.connect(address)
        own = socket.inet_aton(probe.getsockname()[0])
        for _, name in socket.if_nameindex():
            try:
                reply = fcntl.ioctl(probe, SIOCGIFADDR, struct.pack("256s", name.encode()))
            except OSError:
                continue
            if reply[20:24] == own:
                return name
    raise FleetError(f"no interface leads to {address[0]}: give --interface")


def network(interface: str) -> dict[str, float]:
    rows = (line.partition(":") for line in Path("/proc/net/dev").read_text().splitlines())
    fields = next((counts.split() for name, _, counts in rows if name.strip() == interface), None)
    if fields is None:
        raise FleetError(f"there is no interface {interface}")
    places = {"in_bytes": 0, "in_packets": 1, "out_bytes": 8, "out_packets": 9}
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in snmp if line.startswith("Tcp:"))
    resent = float(counts[names.index("RetransSegs")])
    return {name: float(fields[place]) for name, place in places.items()} | {"resent": resent}


def processors() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, _, disk, irq, softirq, steal = (
        1000 * int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
    )
    kernel = system + irq + softirq
    return {
        "busy_ms": user + nice + kernel,
        "kernel_ms": kernel,
        "disk_ms": disk,
        "steal_ms": steal,
    }


def core_waits(pid: int) -> dict[str, int]:
    """The nanoseconds for which each thread of a process was ready, and had no core."""
    waits = {}
    with suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                waits[thread.name] = int((thread / "schedstat").read_text().split()[1])
    return waits


class Sampler:
    def __init__(self, machine: Machine, facts: Facts) -> None:
        self._machine, self._facts, layout = machine, facts, machine.layout
        other = layout.host((machine.me + 1) % layout.machines), layout.port
        self._interface = machine.place.interface or interface_towards(other)
        # Processes that have ended stay, so that the sums never fall.
        self._cpu_s: dict[tuple[str, int], float] = {}
        self._kernel_s: dict[int, float] = {}
        self._core_waits: dict[str, int] = {}
        self._read_machine()

    def start(self) -> None:
        """Each kind has a thread, so that a program that is slow to answer delays no other."""
        in_background(self._repeat, self._read_machine)
        if self._machine.role == "store":
            in_background(self._repeat, self._read_store)
        else:
            gap_s = 1 if self._machine.role == "hub" else EDGE_GAP_S
            in_background(self._repeat, self._read_nodes, gap_s)

    def _repeat(self, read: Callable[[], Reading | None], gap_s: int = 1) -> None:
        last: tuple[float, dict[str, float]] | None = None
        while True:
            if reading := read():
                now, (counts, figures) = time.time(), reading
                if last:
                    span = now - last[0]
                    # A node that has started again counts from 0.
                    gains = {k: max(0, v - last[1].get(k, 0)) for k, v in counts.items()}
                    rates = {k: round(gain / span, 3) for k, gain in gains.items()}
                    line = {"t": round(now, 1), "span": round(span, 1)} | rates | figures
                    with (self._machine.folder / "samples.jsonl").open("a") as file:
                        file.write(json.dumps(line) + "\n")
                last = now, counts
            time.sleep(math.floor(time.time() + gap_s + 0.1) - time.time())

    def _read_machine(self) -> Reading:
        programs, rss_bytes = self._machine.programs, 0
        for name in programs.names():
            if usage := programs.usage(name):
                self._cpu_s[name.partition("-")[0], usage.pid] = usage.cpu_s
                rss_bytes += usage.rss_bytes
                if name.startswith("node-"):
                    self._kernel_s[usage.pid] = usage.kernel_s
                    self._core_waits |= core_waits(usage.pid)
        cpu_ms: Counter[str] = Counter()
        for (kind, _), cpu_s in self._cpu_s.items():
            cpu_ms[f"{kind}_ms"] += round(1000 * cpu_s)
        cpu_ms["node_kernel_ms"] = round(1000 * sum(self._kernel_s.values()))
        cpu_ms["node_ready_ms"] = sum(self._core_waits.values()) // 10**6
        return network(self._interface) | processors() | dict(cpu_ms), {"rss_mib": rss_bytes >> 20}

    def _read_nodes(self) -> Reading | None:
        totals: dict[str, float] = defaultdict(float)
        lanes: dict[str, dict[str, int]] = {}
        for node in self._machine.nodes:
            text = self._machine.metrics(node, self._facts, 1)
            if text is None:
                return None
            for name, cause, value in TOTAL.findall(text.decode()):
                totals[f"{cause}_wait_seconds" if cause else name] += float(value)
            for gauge, lane, value in LANE_GAUGE.findall(text.decode()):
                lanes.setdefault(lane, {})[gauge] = int(value)
        return totals, {"lanes": lanes} if self._machine.role == "hub" else {}

    def _read_store(self) -> Reading | None:
        text = self._machine.store_stats(self._facts, 1)
        if text is None:
            return None
        stats = json.loads(text)
        return {"reads": stats["reads"], "writes": stats["writes"]}, {}
