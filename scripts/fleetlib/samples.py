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
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from . import FleetError
from .barrier import Facts, in_background
from .machine import Machine

# Counts that only grow, and figures of the moment.
Reading = tuple[dict[str, float], Facts]

SIOCGIFADDR = 0x8915
LANE_GAUGE = re.compile(r'^fencepost_lane_(epoch|shards)\{lane="(\d+)"\} (\d+)', re.MULTILINE)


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
    user, nice, system, _, _, irq, softirq, steal = (
        1000 * int(count) / os.sysconf("SC_CLK_TCK") for count in ticks
    )
    return {"busy_ms": user + nice + system + irq + softirq, "steal_ms": steal}


class Sampler:
    def __init__(self, machine: Machine, facts: Facts) -> None:
        self._machine, self._facts, layout = machine, facts, machine.layout
        other = layout.host((machine.me + 1) % layout.machines), layout.port
        self._interface = machine.place.interface or interface_towards(other)
        # Processes that have ended stay, so that the sums never fall.
        self._cpu_s: dict[tuple[str, int], float] = {}
        self._read_machine()

    def start(self) -> None:
        """Each kind has a thread, so that a program that is slow to answer delays no other."""
        in_background(self._repeat, self._read_machine)
        if self._machine.role == "hub":
            in_background(self._repeat, self._read_lanes)
        if self._machine.role == "store":
            in_background(self._repeat, self._read_store)

    def _repeat(self, read: Callable[[], Reading | None]) -> None:
        last: tuple[float, dict[str, float]] | None = None
        while True:
            if reading := read():
                now, (counts, figures) = time.time(), reading
                if last:
                    span = now - last[0]
                    rates = {k: round((v - last[1].get(k, 0)) / span) for k, v in counts.items()}
                    line = {"t": round(now, 1), "span": round(span, 1)} | rates | figures
                    with (self._machine.folder / "samples.jsonl").open("a") as file:
                        file.write(json.dumps(line) + "\n")
                last = now, counts
            time.sleep(math.floor(time.time() + 1.1) - time.time())

    def _read_machine(self) -> Reading:
        programs, rss_bytes = self._machine.programs, 0
        for name in programs.names():
            if usage := programs.usage(name):
                self._cpu_s[name.partition("-")[0], usage.pid] = usage.cpu_s
                rss_bytes += usage.rss_bytes
        cpu_ms: Counter[str] = Counter()
        for (kind, _), cpu_s in self._cpu_s.items():
            cpu_ms[f"{kind}_ms"] += round(1000 * cpu_s)
        return network(self._interface) | processors() | dict(cpu_ms), {"rss_mib": rss_bytes >> 20}

    def _read_lanes(self) -> Reading | None:
        text = self._machine.metrics(self._machine.nodes[0], self._facts, 1)
        if text is None:
            return None
        lanes: dict[str, dict[str, int]] = {}
        for gauge, lane, value in LANE_GAUGE.findall(text.decode()):
            lanes.setdefault(lane, {})[gauge] = int(value)
        return {}, {"lanes": lanes}

    def _read_store(self) -> Reading | None:
        text = self._machine.store_stats(self._facts, 1)
        if text is None:
            return None
        stats = json.loads(text)
        return {"reads": stats["reads"], "writes": stats["writes"]}, {}
