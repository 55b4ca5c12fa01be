"""A store and nodes on loopback, for the faults to break."""

import json
import os
import re
import socket
import ssl
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

from .clocks import Clocks
from .proxy import Proxy

STORE = "s3://promises/run"
NODES_MIN = 3
ZONES = "abc"


def fetch(url: str, put: object = None, token: str | None = None, ca: str | None = None) -> Any:
    body = None if put is None else json.dumps(put).encode()
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    request = Request(url, body, headers, method="PUT" if body else "GET")
    tls = [HTTPSHandler(context=ssl.create_default_context(cafile=ca))] if ca else []
    with build_opener(ProxyHandler({}), *tls).open(request, timeout=10) as response:
        return response.read()


class Server:
    def __init__(self, rig: "Rig", name: str) -> None:
        self.rig, self.name = rig, name
        # It stays bound, so that the port is still ours after a kill.
        holder = rig.enter_context(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("127.0.0.1", 0))
        self.port = holder.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"

    def launch(self, probe: str, *args: str, **variables: str) -> None:
        self._probe, listen = probe, ("--listen", f"127.0.0.1:{self.port}")
        self.process = self.rig.spawn(self.name, *args, *listen, **variables)

    def await_serving(self) -> None:
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline and self.process.poll() is None:
            with suppress(OSError):
                fetch(f"http://127.0.0.1:{self.port}{self._probe}")
                return
            time.sleep(0.05)
        raise RuntimeError(f"{self.name} does not serve: see its log in {self.rig.folder}")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()


class Node(Server):
    def __init__(self, rig: "Rig", name: str, *options: str, store: str = STORE) -> None:
        super().__init__(rig, name)
        self._store = store
        self.zone: str | None = None
        if rig.is_guarded:
            self.url, options = self.url.replace("http:", "https:"), (*options, "--guard")
        self.proxy = Proxy(self.port)
        self.cache = rig.folder / f"{name}-cache"
        self._options = ("--advertise", self.proxy.address, "--threads", "2", *options)

    def start(self) -> None:
        place = ("--store", self._store, "--cache-dir", str(self.cache))
        variables = self.rig.clocks.variables(self.name) if self.rig.clocks else {}
        variables |= {"FENCEPOST_ZONE": self.zone} if self.zone else {}
        # With so low a rate for each lane, this load makes lanes split and shards move.
        self.launch("/healthz", "node", *place, "--lane-rate", "150", *self._options, **variables)


class Rig(ExitStack):
    def __init__(self, binary: Path, folder: Path, nodes: int, is_guarded: bool) -> None:
        super().__init__()
        self.binary, self.folder, self.is_guarded = binary, folder, is_guarded
        self.token: str | None = None
        self.ca_file: str | None = None
        self.clocks: Clocks | None = None
        self.store = Server(self, "store")
        # Small caches and windows send reads and feeds to the disk and to the bucket.
        large, small = (
            ("--cache-size", "256MiB"),
            ("--cache-size", "64MiB", "--feed-window", "4MiB"),
        )
        kinds = [large, large, small] + [(*small, "--no-lanes")] * (nodes - 3)
        self.nodes = [Node(self, f"node-{number}", *kind) for number, kind in enumerate(kinds)]

    def prepare_strains(self) -> None:
        """Gives the nodes zones, and clocks that can stop. They must not have started yet."""
        self.clocks = Clocks(self.binary, self.folder)
        for number, node in enumerate(self.nodes):
            node.zone = ZONES[number % len(ZONES)]

    def start(self, latency: str, retention: int | None) -> None:
        self.store.launch("/_control/stats", "store", "--memory", "--latency", latency)
        self.store.await_serving()
        if retention:
            # A node makes the store. One that starts after the setting sees it at once.
            self.start_nodes(self.nodes[:1])
            self.nodes[0].kill()
            setting = ("retention", "--store", STORE, "--short", f"{retention}s")
            if self.spawn("retention", *setting).wait():
                raise RuntimeError(f"the retention was not set: see its log in {self.folder}")
        self.start_nodes(self.nodes)
        if self.is_guarded:
            for name, *options in ("ca", "--ca"), ("token", "--all", "--write"):
                if self.spawn(name, "token", "--store", STORE, *options).wait():
                    raise RuntimeError(f"there is no {name}: see its log in {self.folder}")
            self.token = (self.folder / "token.out").read_text().strip()
            self.ca_file = str(self.folder / "ca.out")

    def keep_serial(self) -> None:
        """No node has read the setting yet, so this need not wait while they would follow it."""
        command = self.spawn("transactions", "transactions", "serial", "--store", STORE)
        while "Waiting" not in (self.folder / "transactions.log").read_text():
            if command.poll() is not None:
                raise RuntimeError(f"transactions are not serial: see the log in {self.folder}")
            time.sleep(0.02)

    def start_nodes(self, nodes: list[Node]) -> None:
        for node in nodes:
            node.start()
        for node in nodes:
            node.await_serving()

    def spawn(self, name: str, *args: str, **variables: str) -> "subprocess.Popen[bytes]":
        """The name is also the process's access key id, by which store faults pick it."""
        env = {
            "PATH": os.environ["PATH"],
            "AWS_ENDPOINT_URL": self.store.url,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "any",
            "FENCEPOST_LOG": "fencepost_engine::replicas::relay=debug",
            **variables,
        }
        if self.token and self.ca_file:
            env |= {"FENCEPOST_TOKEN": self.token, "FENCEPOST_CA_FILE": self.ca_file}
        with (
            (self.folder / f"{name}.out").open("ab") as out,
            (self.folder / f"{name}.log").open("ab") as log,
        ):
            process = subprocess.Popen([self.binary, *args], env=env, stdout=out, stderr=log)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def result(self, name: str) -> Any:
        """The JSON on the last line that a command printed, if there is any."""
        lines = (self.folder / f"{name}.out").read_text().splitlines()
        return json.loads(lines[-1]) if lines and lines[-1].startswith("{") else {}

    def set_store_faults(self, *faults: dict[str, object]) -> None:
        fetch(f"{self.store.url}/_control/faults", faults)

    def relays(self) -> list[Node]:
        """The one that each node last took, as its log has it."""
        logs = ((self.folder / f"{node.name}.log").read_text() for node in self.nodes)
        taken = [at for log in logs for at in re.findall(r'took a relay .*"(.+)"\n', log)[-1:]]
        return [node for at in taken for node in self.nodes if at.endswith(node.proxy.address)]

    def sequencer_of(self, volume: str) -> Node | None:
        with suppress(OSError):
            url = f"{self.nodes[-1].url}/v1/volumes/{volume}/status"
            address = str(json.loads(fetch(url, None, self.token, self.ca_file))["sequencer"])
            return next((node for node in self.nodes if node.proxy.address in address), None)
        return None

    def sequencers(self) -> list[Node]:
        """One for each lane, as the last node sees them."""
        with suppress(OSError):
            status = fetch(f"{self.nodes[-1].url}/v1/status", None, self.token, self.ca_file)
            lanes = json.loads(status)["lanes"]
            addresses = [str(lane["sequencer"]) for lane in lanes]
            return [n for address in addresses for n in self.nodes if n.proxy.address in address]
        return []
