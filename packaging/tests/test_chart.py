"""The Helm chart, as far as it can be tried without Kubernetes."""

import re
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.request import urlopen

import pytest
import yaml

ROOT = Path(__file__).parents[2]
CHART, HELM = ROOT / "packaging/chart", ROOT / ".tools/helm/bin/helm"
LEAST = "image.repository=registry.example.com/fencepost,store=s3://test/cluster,s3.secretName=s3"
MOST = (
    "zones.names={a,b,c},zones.strict=true,hubs.storageClass=fast,hubs.env.FENCEPOST_MIN_LANES=2,"
    "image.pullSecrets={pull},tlsNames={pos.example.com},backup.to=s3://test/vault,backup.keep=30d,"
    "backup.secretName=vault,monitoring.secretName=scrape,monitoring.labels.release=prometheus"
)
OTHER = "s3.secretName=,s3.roleCredentials=true,nodes.replicas=0"


def helm(*args):
    done = subprocess.run([HELM, *args], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def render(*values):
    text = helm("template", "chain", CHART, "-n", "pos", "--set", ",".join([LEAST, *values]))
    return {(it["kind"], it["metadata"]["name"]): it for it in yaml.safe_load_all(text) if it}


@pytest.mark.parametrize("values", [[], [MOST], [MOST, OTHER, "s3.logAccessSecretName=logs"]])
def test_it_passes_the_lint_and_the_schemas(values, tmp_path):
    helm("lint", "--strict", CHART, "--set", ",".join([LEAST, *values]))
    built_in = [it for it in render(*values).values() if "coreos.com" not in it["apiVersion"]]
    (tmp_path / "all.yaml").write_text(yaml.safe_dump_all(built_in))
    validate = Path(sys.executable).with_name("kubernetes-validate")
    said = subprocess.check_output([validate, "--strict", tmp_path / "all.yaml"], text=True)
    assert said.count("passed for resource") == len(built_in) >= 7


@pytest.mark.parametrize(
    ("values", "cause"),
    [
        ("store=", "set store"),
        ("store=chain/pages", "/store"),
        ("image.repository=", "set image.repository"),
        ("s3.secretName=", "set one of"),
        ("s3.roleCredentials=true", "set one of"),
        ("hubs.replica=5", "'replica' not allowed"),
        ("hubs.replicas=1", "/hubs/replicas"),
        ("nodes.memoryGiB=8Gi", "/nodes/memoryGiB"),
        ("backup.keep=30d", "set backup.to"),
        ("backup.to=s3://test/cluster/", "must differ"),
    ],
)
def test_a_slip_in_the_values_is_named(values, cause):
    with pytest.raises(AssertionError, match=cause):
        render(values)


def test_a_node_has_a_place_for_temporary_files():
    pod = render()["StatefulSet", "chain-hub"]["spec"]["template"]["spec"]
    [name] = [
        it["name"] for it in pod["containers"][0]["volumeMounts"] if it["mountPath"] == "/tmp"
    ]
    assert {"name": name, "emptyDir": {}} in pod["volumes"]


@pytest.mark.parametrize(("values", "serving"), [(MOST, "node"), (OTHER, "hub")])
def test_selectors_find_the_right_pods(values, serving):
    found = render(values)

    def pods(selector):
        templates = {
            name: it.get("spec", {}).get("template")
            for (_, name), it in found.items()
            if it["kind"] in ("StatefulSet", "Deployment")
        }
        return [
            n for n, it in templates.items() if selector.items() <= it["metadata"]["labels"].items()
        ]

    assert pods(found["Service", "chain"]["spec"]["selector"]) == [f"chain-{serving}"]
    for name in "chain-hub", "chain-node":
        assert pods(found["PodDisruptionBudget", name]["spec"]["selector"]["matchLabels"]) == [name]
        assert name in pods(found["Service", "chain-peers"]["spec"]["selector"])


def test_its_containers_settings_run_a_cluster_and_its_backup(binary, start_cluster, tmp_path):
    """Each runs as a process on loopback, with what Kubernetes would fill in."""
    cluster = start_cluster(nodes=2)
    found = render(MOST, f"s3.endpoint={cluster.store.url}")
    ports = [node.port for node in cluster.nodes]
    for node in cluster.nodes:
        node.stop()

    def start(kind, name, **here):
        [container] = found[kind, name]["spec"]["template"]["spec"]["containers"]
        env = {it["name"]: it.get("value", "test") for it in container["env"]}
        known = re.findall(r"env: (\w+)", cluster.run(container["args"][0], "--help"))
        assert {it for it in env if it.startswith("FENCEPOST_")} <= set(known)
        assert set(here) <= {*env, "FENCEPOST_GUARD"}
        process = subprocess.Popen([binary, *container["args"]], env=env | here)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process, container

    def await_probe(process, probe, port):
        while True:
            assert process.poll() is None
            try:
                return urlopen(f"http://127.0.0.1:{port}{probe['httpGet']['path']}").close()
            except OSError:
                time.sleep(0.1)

    with ExitStack() as stack:
        for name, port in zip(["chain-hub", "chain-node"], ports, strict=True):
            address = f"127.0.0.1:{port}"
            here = {"LISTEN": address, "ADVERTISE": address, "GUARD": "true"}
            here = {f"FENCEPOST_{key}": value for key, value in here.items()}
            pod, spec = start("StatefulSet", name, FENCEPOST_CACHE_DIR=tmp_path / name, **here)
            for probe in "startupProbe", "livenessProbe", "readinessProbe":
                await_probe(pod, spec[probe], port)
        (authority := tmp_path / "ca.pem").write_text(cluster.run("token", "--ca"))
        token = cluster.run("token", "--volume", "shop", "--till").strip()
        sale = '{"requests": [{"type": "execute", "stmt": {"sql": "CREATE TABLE sale(a)"}}]}'
        for host in "chain.pos.svc", "pos.example.com":
            curl = ["curl", "--fail", "--noproxy", "*", "--cacert", authority, "--data", sale]
            curl += ["--oauth2-bearer", token, "--connect-to", f"::{address}"]
            subprocess.run([*curl, f"https://{host}/v1/volumes/shop/sql/v3/pipeline"], check=True)
        backup, _ = start("Deployment", "chain-backup", FENCEPOST_BACKUP_METRICS="127.0.0.1:0")
        cluster.store_url = "s3://test/vault"
        while not cluster.keys("generations"):
            assert backup.poll() is None
            time.sleep(0.1)
