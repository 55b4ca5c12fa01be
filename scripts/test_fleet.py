"""`scripts/fleet` with loopback addresses as its machines."""

import json
import lzma
import os
import random
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

from fleetlib import results, timeline

SCRIPT = Path(__file__).with_name("fleet")
# Machines 0 and 1 are hubs, 2 and 3 edges, and 4 and 5 the store's.
LAYOUT = "--hubs 2 --edges 2 --each 2 --stores 2 --spare-hubs 1 --store-arg=--latency=2-5"
TINY = "-- --scale 0.004 --pages 32 --rate 0.2 --patience 5"
MACHINES = range(6)


class Fleet:
    def __init__(self, folder, binary):
        self.folder = folder
        hosts = f"127.{random.randrange(1, 255)}.{random.randrange(255)}.1{{}}"
        self.env = os.environ | {"FLEET_BINARY": str(binary), "FLEET_HOSTS": hosts}

    def spawn(self, machine, words):
        own = {"ME": machine, "WORK": self.folder / f"work-{machine}"}
        own["RESULTS"] = self.folder / "results" / str(machine)
        env = self.env | {f"FLEET_{name}": str(value) for name, value in own.items()}
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen([sys.executable, SCRIPT, *words.split()], env=env, **pipes)

    def on(self, machines, words, code=0):
        processes = [self.spawn(machine, words) for machine in machines]
        outputs = [process.communicate()[0] for process in processes]
        assert {process.returncode for process in processes} == {code}, outputs
        return outputs

    def report(self, options="", code=0):
        return self.on([0], f"report {self.folder / 'results'} {options}", code)[0]

    def pids(self, machine, pattern="*"):
        files = (self.folder / f"work-{machine}").glob(f"*/{pattern}.pid")
        return [int(file.read_text().split()[0]) for file in files]

    def cut_power(self, machine):
        for pid in self.pids(machine):
            os.kill(pid, signal.SIGKILL)


@pytest.fixture
def fleet(tmp_path, binary):
    fleet = Fleet(tmp_path, binary)
    yield fleet
    for process in [fleet.spawn(machine, "stop") for machine in MACHINES]:
        process.communicate()


def is_running(pid):
    stat = Path(f"/proc/{pid}/stat")
    return stat.exists() and ") Z " not in stat.read_text()


def test_a_spare_hub_loses_power_and_every_answer_is_still_checked(fleet):
    fleet.on(MACHINES, f"start power {LAYOUT} --warmup 1 --seconds 5 {TINY}")
    time.sleep(3)
    fleet.cut_power(1)
    fleet.on([1], "restart")
    fleet.on(MACHINES, "wait")

    figures = json.loads(fleet.report("--json"))
    assert [figures[key] for key in ("nodes", "volumes", "unchecked_volumes")] == [6, 57, 0]
    assert figures["wrong_answers"] == 0 < sum(figures["failing_each_second_commits"])
    for kind in "commit", "ordinary_commit", "contended_commit", "healthy_commit":
        # A commit takes at least one request to the bucket.
        assert 2 < figures[f"{kind}_at_till_p50_ms"] < figures[f"{kind}_p50_ms"]
    text = fleet.report("--every-second")
    assert "-" not in text.split("\n\n")[2].splitlines()[1].split()[-3:], text
    assert "no results from" not in text and "not running" not in text, text
    titles, *rows = (line.split() for line in text.split("\n\n")[4].splitlines()[1:])
    seconds = [dict(zip(titles, row, strict=True)) for row in rows]
    assert [second["second"] for second in seconds] == list("01234")
    for title in "saved", "F-saved", "max-unc", "writes", "lanes":
        assert any(second[title] != "0" for second in seconds), text
    breakdown = fleet.report("--breakdown")
    rows = {
        cells[0]: cells[1:] for line in breakdown.splitlines() if (cells := re.split("  +", line))
    }
    assert (
        float(rows["the middle tenth"][4])
        > 2
        < float(rows["a commit at its sequencer, for the store"][1])
    )
    assert {"loading", "audit", "hubs, the idlest 90%"} <= rows.keys(), breakdown
    saved = fleet.folder / "results/1/power"
    assert b"fencepost_members" in lzma.decompress((saved / "node-1.0.metrics.xz").read_bytes())
    assert not any(is_running(pid) for machine in MACHINES for pid in fleet.pids(machine))


@pytest.mark.parametrize("interface", ["--sql-over-http", ""])
def test_shops_sell_at_tills_beside_their_nodes(fleet, interface):
    shops = "--scenario stores --stores 16 --hot-mib 2 --largest-mib 2 --median-mib 1 --tills 6"
    load = f"-- {shops} --rate 0.1 --rows {interface}"
    fleet.on(MACHINES, f"run shops {LAYOUT} --warmup 2 --seconds 3 {load}")

    figures = json.loads(fleet.report("--json"))
    assert [figures[key] for key in ("volumes", "unchecked_volumes", "wrong_answers")] == [16, 0, 0]
    assert figures["hot_commit_p50_ms"] > 2 and figures["feed_p99_ms"] is not None
    assert "hot, uncontended" in fleet.report()


def test_a_part_that_dies_leaves_volumes_unchecked_and_no_answer_wrong(fleet):
    fleet.on(MACHINES, f"start dead {LAYOUT} --idle 1 --seconds 5 {TINY} --ramp 1")
    time.sleep(3)
    # While the parts are frozen, the others' sales queue for them.
    for pid in fleet.pids(3, "part-*"):
        os.kill(pid, signal.SIGSTOP)
    time.sleep(1)
    fleet.cut_power(3)
    fleet.on([0, 1, 2, 4, 5], "wait")

    figures = json.loads(fleet.report("--json", code=1))
    assert (figures["wrong_answers"], figures["missing_parts"]) == (0, 2)
    assert figures["failed_with_receipt_lost"] > 0
    assert figures["commit_at_till_p999_ms"] is None
    assert figures["unchecked_volumes"] > 57 - figures["volumes"] > 0
    assert "no results from machines [3]" in fleet.report(code=1)


def test_a_run_that_is_stopped_still_shows_its_machines(fleet):
    fleet.on(MACHINES, f"start short {LAYOUT} {TINY}")
    time.sleep(3)
    fleet.on(MACHINES, "stop")
    text = fleet.report(code=1)
    assert all(said in text for said in ("hubs, highest", "writes", "stopped before")), text
    assert not any(is_running(pid) for machine in MACHINES for pid in fleet.pids(machine))


def test_one_machines_failure_ends_the_run_on_all(fleet):
    outputs = fleet.on(MACHINES, f"run bad {LAYOUT} --hub-arg=--no-such-option {TINY}", code=1)
    assert all("--no-such-option" in output for output in outputs), outputs
    assert "--no-such-option" in fleet.report(code=1)
    assert not any(is_running(pid) for machine in MACHINES for pid in fleet.pids(machine))


def test_a_long_log_keeps_its_ends_within_its_room(tmp_path):
    noise = random.Random(1).randbytes(200_000).hex()
    log = tmp_path / "node.log"
    log.write_text(f"first {noise} last")
    packed = results.pack_log(log, log.stat().st_size, 20_000)
    text = lzma.decompress(packed).decode()
    assert 15_000 < len(packed) <= 20_000
    assert text.startswith("first") and "bytes left out" in text and text.endswith("last")


def test_a_deposed_sequencer_counts_as_no_further_takeover_or_move():
    def said(t, lane, epoch, shards):
        return {"t": t, "span": 1, "lanes": {lane: {"epoch": epoch, "shards": shards}}}

    samples = [said(100, "0", 1, 64), said(101, "0", 2, 64), said(102, "0", 1, 64)]
    samples += [said(103, "0", 2, 40), said(103, "1", 1, 24)]
    lanes, taken, moved = (column.values for column in timeline.lane_columns(samples, 100, 3))
    assert (lanes, taken, moved) == ([1, 1, 2], [1, 0, 0], [0, 0, 24])
