"""The alerts and the dashboard, with a real Prometheus on a running cluster."""

import json
import re
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.parse import urlencode
from urllib.request import urlopen

import yaml

ROOT = Path(__file__).parents[2]
FILES, TOOLS = ROOT / "packaging/chart/files", ROOT / ".tools/prometheus/usr/bin"
[GROUP] = yaml.safe_load((FILES / "alerts.yaml").read_text())["groups"]
PANELS = json.loads((FILES / "dashboard.json").read_text())["panels"]
# A node has it only with --tls-cert, whose own test reads it.
ELSEWHERE = "fencepost_certificate_expiry_timestamp_seconds"


def test_each_alert_fires_on_trouble_and_only_then():
    tests = Path(__file__).with_name("alerts.test.yaml")
    subprocess.run([TOOLS / "promtool", "test", "rules", tests], check=True)
    assert all(f'"{rule["alert"]}"' in tests.read_text() for rule in GROUP["rules"])


def test_prometheus_has_data_for_each_panel_and_alert(start_cluster, binary, tmp_path):
    cluster = start_cluster(nodes=0)
    logs, access = [f"s3://log-{zone}/prod" for zone in "abc"], tmp_path / "log-access.json"
    keys = {name: value for name, value in cluster.env.items() if name.startswith("AWS_")}
    access.write_text(json.dumps(dict.fromkeys(logs, keys)))
    cluster.env["FENCEPOST_LOG_ACCESS"] = str(access)
    cluster.add_node()
    cluster.run("log-buckets", *logs)
    cluster.env["FENCEPOST_TOKEN"] = cluster.run("token", "--all", "--write").strip()
    cluster.run("sql", "shop", "CREATE TABLE sale(a)")
    cluster.run("follow", "shop", "--consumer", "audit", "--limit", "1", "--exec", "cat")
    (tmp_path / "token").write_text(cluster.run("token", "--metrics"))
    (tmp_path / "ca.pem").write_text(cluster.run("token", "--ca"))
    shutil.copy(FILES / "alerts.yaml", tmp_path)

    with ExitStack() as stack:

        def free_address():
            held = stack.enter_context(socket.socket())
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            return f"127.0.0.1:{held.getsockname()[1]}"

        def start(*command):
            process = stack.enter_context(subprocess.Popen(command, env=cluster.env, cwd=tmp_path))
            stack.callback(process.kill)

        backup, prometheus = free_address(), free_address()
        config = yaml.safe_load((ROOT / "packaging/prometheus.yml").read_text())
        config["global"]["scrape_interval"] = "3s"
        nodes = [url.removeprefix("http://") for url in cluster.urls]
        for job, targets in zip(config["scrape_configs"], [nodes, [backup]], strict=True):
            job["static_configs"][0]["targets"] = targets
        (tmp_path / "prometheus.yml").write_text(yaml.safe_dump(config))
        buckets = ["--store", cluster.store_url, "--to", "s3://test/vault"]
        start(binary, "backup", "--follow", *buckets, "--metrics", backup)
        start(
            TOOLS / "prometheus",
            "--config.file=prometheus.yml",
            f"--web.listen-address={prometheus}",
        )

        def has_data(query, legend=""):
            query = query.replace("$job", "fencepost").replace("$__rate_interval", "1m")
            with suppress(OSError):
                url = f"http://{prometheus}/api/v1/query?{urlencode({'query': query})}"
                with urlopen(url) as answer:
                    found = json.load(answer)["data"]["result"]
                labels = set(re.findall(r"{{(\w+)}}", legend))
                return any(labels <= set(each["metric"]) for each in found)

        missing = {(it["expr"], it["legendFormat"]) for panel in PANELS for it in panel["targets"]}
        for rule in GROUP["rules"]:
            selectors = re.findall(r"\b(?:up|fencepost_\w+)\b(?:{.*?})?", rule["expr"])
            assert selectors
            missing |= {(selector, "") for selector in selectors if selector != ELSEWHERE}
        deadline = time.monotonic() + 90
        while missing and time.monotonic() < deadline:
            time.sleep(0.5)
            missing = {it for it in missing if not has_data(*it)}
        assert not missing
