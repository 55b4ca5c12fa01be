"""The benchmark runs, and its audits find nothing wrong."""

import json
import subprocess
import sys
from pathlib import Path

MAIN = Path(__file__).with_name("main.js")


def test_each_kind_of_workload_saves_what_its_tills_were_told(binary):
    workloads = ["A", "B", "batch", "transfers", "wholesale"]
    brief = ["--latency", "2-8", "--tills", "4", "--processes", "1", "--seconds", "1"]
    done = subprocess.run(
        ["node", MAIN, "--binary", binary, *brief, *workloads], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    assert [(it["workload"], it["saved"] > 0, it["wrong"]) for it in lines] == [
        (name, True, {}) for name in workloads
    ]


def test_djangos_sale_saves_what_its_tills_were_told(binary):
    brief = ["--latency", "2-8", "--tills", "3", "--rtt", "2", "--warm-up", "0", "--seconds", "2"]
    command = [sys.executable, MAIN.parents[1] / "django_sale.py", "--binary", binary, *brief]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert json.loads(done.stdout)["wrong"] == []
