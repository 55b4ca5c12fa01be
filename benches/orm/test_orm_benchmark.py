"""The applications run, and their audits find nothing wrong."""

import json
import subprocess
from pathlib import Path

MAIN = Path(__file__).with_name("main.js")


def test_each_application_saves_what_its_clients_were_told(binary):
    brief = ["--latency", "2-8", "--clients", "4", "--processes", "1", "--warm-up", "0"]
    command = ["node", MAIN, "--binary", binary, *brief, "--seconds", "1", "--mode", "deferred"]
    done = subprocess.run([*command, "--json"], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    runs = [json.loads(line) for line in done.stdout.splitlines()]
    assert [(run["application"], run["wrong"]) for run in runs] == [
        ("shop", {}),
        ("bookings", {}),
        ("helpdesk", {}),
    ]
    assert sum(run["rows_audited"] for run in runs) > 0
