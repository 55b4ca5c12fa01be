"""Saves what a machine knows of a run, within its share of the room for results."""

import json
import lzma
import os
import re
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .barrier import Facts
from .machine import RUNNER, Machine

SUMMARY = "machine.json.xz"
ANSWER_TIME_MAX_S = 2
# More than a log compresses by. Reading only this much bounds the time that a flood costs.
LOG_RATIO_MAX = 30
LOG_BYTES_MAX = 4 << 20
COMPLAINTS_MAX = 12
COMPLAINT = re.compile(
    rb"(?: WARN| ERROR|panicked at|^Error:|^cannot check|^lost the part).{0,160}"
)
NUMBER = re.compile(rb"[0-9a-f]*[0-9][0-9a-f.]*")


def save(machine: Machine, facts: Facts, failure: str | None) -> None:
    """Figures come first, and the logs share what room is left."""
    programs, settings = machine.programs, machine.settings
    logs = {programs.log(name): programs.log(name).stat().st_size for name in programs.names()}
    servers = [name for name in programs.names() if name.startswith(("node-", "store"))]
    samples = machine.folder / "samples.jsonl"
    summary = {
        "settings": settings.to_json(),
        "me": machine.me,
        "cores": os.cpu_count(),
        "began": (machine.folder / "run.json").stat().st_mtime,
        "seed": facts.get("seed"),
        "start": facts.get("start"),
        "steps": machine.noted("steps"),
        "failure": failure,
        "ended_early": [name for name in servers if not programs.usage(name)],
        "samples": samples.read_text().split("\n")[:-1] if samples.exists() else [],
    }
    files = final_readings(machine, facts)
    files |= {f"{path.stem}.json": path.read_bytes() for path in machine.folder.glob("*.saved")}
    summary["complaints"] = complaints(logs)
    packed = {f"{name}.xz": lzma.compress(content) for name, content in files.items()}
    packed[SUMMARY] = lzma.compress(json.dumps(summary).encode())

    share = (settings.results_mib << 20) // machine.layout.machines
    # The shortest go first, and leave their unused room to the others.
    for done, (log, length) in enumerate(sorted(logs.items(), key=lambda entry: entry[1])):
        room = (share - sum(map(len, packed.values()))) // (len(logs) - done)
        if length > 0 and (log.stem != RUNNER or failure):
            packed[f"{log.name}.xz"] = pack_log(log, length, room)

    results = Path(machine.place.results)
    shutil.rmtree(results / settings.name, ignore_errors=True)
    make_room(results, share - sum(map(len, packed.values())), Path(machine.place.work) / "earlier")
    (results / settings.name).mkdir(parents=True)
    for name, content in packed.items():
        (results / settings.name / name).write_bytes(content)


def final_readings(machine: Machine, facts: Facts) -> dict[str, bytes]:
    with ThreadPoolExecutor() as pool:
        asked = {
            f"node-{node.name}.metrics": pool.submit(
                machine.metrics, node, facts, ANSWER_TIME_MAX_S
            )
            for node in machine.nodes
        }
        if machine.role == "store":
            asked["store.json"] = pool.submit(machine.store_stats, facts, ANSWER_TIME_MAX_S)
    return {name: text for name, answer in asked.items() if (text := answer.result())}


def complaints(logs: dict[Path, int]) -> dict[str, int]:
    """The commonest warnings and errors in the first bytes of some logs, whatever their numbers."""
    counts: Counter[str] = Counter()
    for log, length in logs.items():
        with log.open("rb") as lines:
            for line in lines:
                if (length := length - len(line)) < 0:
                    break
                if found := COMPLAINT.search(line):
                    counts[NUMBER.sub(b"N", found[0]).strip()[:110].decode(errors="replace")] += 1
    return dict(counts.most_common(COMPLAINTS_MAX))


def pack_log(log: Path, length: int, room: int) -> bytes:
    """Compresses a log's first `length` bytes, without as much of the middle as must go."""
    kept = max(0, min(length, LOG_RATIO_MAX * room, LOG_BYTES_MAX))
    with log.open("rb") as file:
        while True:
            file.seek(0)
            text = file.read(kept * 3 // 4)
            if kept < length:
                text += b"\n[%d bytes left out]\n" % (length - kept)
            rest = kept - kept * 3 // 4
            file.seek(length - rest)
            packed = lzma.compress(text + file.read(rest), preset=2)
            if len(packed) <= room or kept == 0:
                return packed
            kept = int(kept * 0.9 * room / len(packed))


def make_room(results: Path, room: int, attic: Path) -> None:
    """Moves the oldest runs out of the results, until the others fit."""
    summaries = sorted(results.glob(f"*/{SUMMARY}"), key=lambda path: -path.stat().st_mtime)
    for run in (summary.parent for summary in summaries):
        room -= sum(file.stat().st_size for file in run.iterdir())
        if room < 0:
            attic.mkdir(exist_ok=True)
            shutil.rmtree(attic / run.name, ignore_errors=True)
            shutil.move(run, attic / run.name)
