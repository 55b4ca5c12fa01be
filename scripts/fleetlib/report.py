"""Merges the results of all machines into one report."""

import json
import lzma
import statistics
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from . import FleetError, timeline
from .barrier import Facts
from .layout import Settings
from .results import SUMMARY
from .tables import show, table

BUSIEST_SHOWN = 3
COMPLAINTS_SHOWN = 8
SHARES = "p50", "p99", "p999"
CLASSES = {
    "all": "",
    "ordinary": "ordinary_",
    "hot, uncontended": "uncontended_hot_",
    "contended": "contended_",
    "all but contended": "uncontended_",
    "healthy nodes": "healthy_",
    "failing nodes": "failing_",
}
# Each column of the machines' table: its key in a sample, and the unit that it is shown in.
USE = {
    "out MB/s": ("out_bytes", 1e6),
    "in MB/s": ("in_bytes", 1e6),
    "out p/s": ("out_packets", 1),
    "in p/s": ("in_packets", 1),
    "resent/s": ("resent", 1),
    "busy": ("busy_ms", 1000),
    "nodes": ("node_ms", 1000),
    "generator": ("part_ms", 1000),
    "store": ("store_ms", 1000),
    "steal": ("steal_ms", 1000),
    "MiB": ("rss_mib", 1),
}


def merge(folders: list[Path], binary: str) -> tuple[Facts, str]:
    """The benchmark's figures, and what it found wrong."""
    with tempfile.TemporaryDirectory() as scratch:
        for packed in (file for folder in folders for file in folder.glob("part-*.json.xz")):
            (Path(scratch) / packed.stem).write_bytes(lzma.decompress(packed.read_bytes()))
        files = sorted(Path(scratch).iterdir())
        if not files:
            return {}, "no part of the generator saved anything"
        command: list[str | Path] = [binary, "bench", "merge", "--json", *files]
        done = subprocess.run(command, capture_output=True, text=True)
    error = done.stderr.partition("Error: ")[2].partition("\nStack backtrace")[0].strip()
    trouble = (error or done.stderr[-400:] or "the merge failed") if done.returncode else ""
    return json.loads(done.stdout or "{}"), trouble


@dataclass
class Run:
    settings: Settings
    machines: list[Facts]
    figures: Facts
    trouble: str

    @classmethod
    def find(cls, folder: Path, name: str | None, binary: str) -> "Run":
        paths = folder.rglob(f"{name or '*'}/{SUMMARY}")
        found = {path.parent: json.loads(lzma.decompress(path.read_bytes())) for path in paths}
        if not found:
            raise FleetError(f"{folder} holds no results{f' of {name}' if name else ''}")
        last = max(found.values(), key=lambda summary: summary["began"])
        ours = {
            path: summary
            for path, summary in found.items()
            if (summary["settings"], summary["seed"]) == (last["settings"], last["seed"])
        }
        machines = sorted(ours.values(), key=lambda summary: summary["me"])
        for machine in machines:
            machine["samples"] = list(map(json.loads, machine["samples"]))
        return cls(Settings.from_json(last["settings"]), machines, *merge(list(ours), binary))

    @property
    def is_clean(self) -> bool:
        return not self.trouble

    @cached_property
    def window(self) -> range:
        """The seconds since 1970 that the report is on: the timed part. A run that has no figures,
        as it was stopped early, is shown from the start of its warm-up."""
        start = max(machine["start"] or 0 for machine in self.machines)
        timed = start + self.settings.untimed
        if self.figures:
            return range(timed, timed + self.settings.seconds)
        times = (round(s["t"]) for machine in self.machines for s in machine["samples"])
        return range(start, max(times, default=0) if start else 0)

    def json(self) -> str:
        return json.dumps(self.figures)

    def text(self, every_second: bool) -> str:
        sections = [self.heading()]
        if self.figures:
            sections += [self.outcome(), self.latencies()]
        if self.window:
            sections += [self.use(), self.seconds(every_second)]
        sections.append(self.troubles())
        return "\n\n".join(text for section in sections if (text := "\n".join(section)))

    def figure(self, key: str) -> str:
        return show(self.figures.get(key, "-"))

    def heading(self) -> Iterator[str]:
        settings, layout = self.settings, self.settings.layout
        untimed = f"{settings.untimed} s {'idle' if settings.idle else 'of warm-up'}"
        yield (
            f"{settings.name}: {layout.hubs} hubs, {layout.edges} edges of {layout.each} nodes, "
            f"{layout.stores} machines of the store; {len(layout.parts)} parts; "
            f"seed {self.machines[0]['seed']}"
        )
        options = settings.bench_args + settings.node_args + settings.hub_args + settings.store_args
        yield f"{untimed}, then {settings.seconds} s; {' '.join(options)}"
        if self.window:
            what = "the timed part" if self.figures else "the warm-up"
            yield f"second 0 is the start of {what}, at {self.window.start}"

    def outcome(self) -> Iterator[str]:
        figure = self.figure

        def causes(prefix: str) -> str:
            keys = [key for key in self.figures if key.startswith(prefix)]
            return ", ".join(f"{key.removeprefix(prefix)} {figure(key)}" for key in keys) or "none"

        yield (
            f"saved      {figure('commits_per_s')}/s of {figure('offered_per_s')}/s; "
            f"{figure('attempts_per_commit')} attempts a commit"
        )
        yield f"failed     {causes('failed_with_')}; with the warm-up: {causes('errors_')}"
        yield (
            f"audit      {figure('wrong_answers')} wrong of {figure('answers_checked')} answers; "
            f"{figure('unchecked_volumes')} volumes unchecked; took {figure('audit_s')} s"
        )
        yield (
            f"store      {figure('commits_per_store_write')} commits a write; "
            f"{figure('store_writes_per_s')} writes/s, {figure('store_reads_per_s')} reads/s; "
            f"put p99 {figure('store_put_p99_ms')} ms"
        )
        yield (
            f"lanes      {figure('lanes')} at the end; {figure('takeovers')} takeovers, "
            f"{figure('shards_moved')} shards moved"
        )
        withheld = {
            m["me"]: 100 * self.mean(m, "steal_ms") / 1000 / m["cores"] for m in self.machines
        }
        worst = max(withheld, key=lambda machine: withheld[machine])
        yield (
            f"withheld   {statistics.fmean(withheld.values()):.1f}% of the CPU; "
            f"{withheld[worst]:.1f}% on machine {worst}"
        )
        late = (figure(f"generator_lateness_{share}_ms") for share in SHARES)
        yield "generator  late by {} ms at p50, {} at p99, {} at p99.9".format(*late)

    def latencies(self) -> Iterator[str]:
        def row(title: str, kind: str, *more: str) -> list[str]:
            keys = [f"{kind}_{share}_ms" for share in SHARES]
            at_till = [f"{kind}_at_till_{share}_ms" for share in SHARES]
            return [title, *map(self.figure, [*keys, *more, *at_till])]

        titles = ["ms", "p50", "p99", "p99.9", "failed", "slowest volume/s"]
        rows = [[*titles, "at the till: p50", "p99", "p99.9"]]
        for title, key in CLASSES.items():
            if f"{key}failed" in self.figures:
                rows.append(row(title, f"{key}commit", f"{key}failed", f"{key}min_commits_per_s"))
        rows.append(row("worst hot volume", "worst_hot_volume", "", ""))
        rows.append(row("feed", "feed", "", ""))
        return table(rows)

    def timed(self, machine: Facts, key: str) -> list[Facts]:
        """A machine's samples in the window that have this key."""
        return [s for s in machine["samples"] if key in s and round(s["t"]) - 1 in self.window]

    def mean(self, machine: Facts, key: str) -> float:
        samples = self.timed(machine, key)
        span = sum(sample["span"] for sample in samples)
        return float(sum(sample[key] * sample["span"] for sample in samples) / span) if span else 0

    def use(self) -> Iterator[str]:
        """For each role, the busiest machines, and each column's median and highest."""
        rows: list[list[str | float]] = [["", *USE, "cores", "top second out", "lanes"]]
        for role in "hub", "edge", "store":
            uses = {}
            for machine in (m for m in self.machines if self.settings.layout.role(m["me"]) == role):
                means = [self.mean(machine, key) / unit for key, unit in USE.values()]
                top = max((s["out_bytes"] for s in self.timed(machine, "out_bytes")), default=0)
                lanes = [0, *(len(sample["lanes"]) for sample in self.timed(machine, "lanes"))]
                uses[machine["me"]] = [*means, machine["cores"], top / 1e6, lanes[-1]]
            busiest = sorted(uses, key=lambda machine: -uses[machine][0])
            for number in busiest[: BUSIEST_SHOWN if role == "hub" else 1]:
                rows.append([f"{role} {number}", *uses[number]])
            if len(uses) > 1:
                columns = list(zip(*uses.values(), strict=True))
                rows.append([f"{role}s, highest", *map(max, columns)])
                rows.append([f"{role}s, median", *map(statistics.median, columns)])
        yield "Means over those seconds. CPU is in cores."
        yield from table(rows)

    def seconds(self, every_second: bool) -> Iterator[str]:
        samples = [sample for machine in self.machines for sample in machine["samples"]]
        columns = timeline.sales_columns(self.figures) if self.figures else []
        columns += timeline.store_columns(samples, self.window.start, len(self.window))
        columns += timeline.lane_columns(samples, self.window.start, len(self.window))
        yield "Each second. unc: without contended volumes. F: failing nodes' clients, apart."
        yield from table(timeline.rows(columns, every_second))

    def troubles(self) -> Iterator[str]:
        if self.trouble:
            yield self.trouble
        silent = set(range(self.settings.layout.machines)) - {m["me"] for m in self.machines}
        if silent:
            yield f"no results from machines {sorted(silent)}"
        if ended := [f"{name} ({m['me']})" for m in self.machines for name in m["ended_early"]]:
            yield f"not running at the end: {', '.join(ended)}"
        for failure, count in Counter(m["failure"] for m in self.machines if m["failure"]).items():
            yield f"on {count} machines: {failure}"
        yield from (f"limit: {limit}" for limit in self.figures.get("limits", []))
        complaints = sum((Counter(m["complaints"]) for m in self.machines), Counter[str]())
        for line, count in complaints.most_common(COMPLAINTS_SHOWN):
            yield f"{count:>7,} x {line}"
