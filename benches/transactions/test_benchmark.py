"""The benchmark runs, and its audits find nothing wrong."""

import json
import subprocess
from pathlib import Path

MAIN = Path(__file__).with_name("main.js")


def test_each_kind_of_workload_saves_what_its_tills_were_told(binary):
    workloads = ["A", "B", "batch", "transfers"]
    brief = ["--latency", "2-8", "--tills", "4", "--processes", "1", "--seconds", "1"]
    done = subprocess.run(
        ["node", MAIN, "--binary", binary, *brief, *workloads], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    lines = [json.loads(line) for line in done.stdout.splitlines()]
    assert [(it["workload"], it["saved"] > 0, it["wrong"]) for it in lines] == [
        (name, True, {}) for name in workloads
    ]
