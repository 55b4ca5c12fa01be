"""One machine's folders and programs. All is kept in files, so that later commands find it."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import time
import urllib.request
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from . import FleetError
from .barrier import POLL_GAP_S, Facts
from .layout import Node, Settings

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
RUNNER = "fleet"


def fetch(url: str, token: str, timeout_s: float) -> bytes | None:
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    try:
        with HTTP.open(request, timeout=timeout_s) as answer:
            return bytes(answer.read())
    except (OSError, http.client.HTTPException):
        return None


def write_whole(path: Path, text: str) -> None:
    draft = path.with_name(f".{path.name}")
    draft.write_text(text)
    draft.replace(path)


@dataclass(frozen=True)
class Usage:
    pid: int
    born: str
    """With the pid, it names one process, though pids are used again."""
    cpu_s: float
    kernel_s: float
    """The part of `cpu_s` that was in the kernel."""
    rss_bytes: int

    @classmethod
    def of(cls, pid: int) -> "Usage | None":
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return None
        if fields[0] == "Z":
            return None
        own_s, kernel_s = (int(ticks) / os.sysconf("SC_CLK_TCK") for ticks in fields[11:13])
        return cls(
            pid,
            fields[19],
            own_s + kernel_s,
            kernel_s,
            int(fields[21]) * os.sysconf("SC_PAGE_SIZE"),
        )


class Programs:
    """The processes that a run started on this machine, by name."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def log(self, name: str) -> Path:
        return self.folder / f"{name}.log"

    def start(self, name: str, command: list[str], **options: Any) -> "subprocess.Popen[bytes]":
        with self.log(name).open("ab") as log:
            streams: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            process = subprocess.Popen(command, start_new_session=True, **streams | options)
        usage = Usage.of(process.pid)
        write_whole(self.folder / f"{name}.pid", f"{process.pid} {usage and usage.born}")
        return process

    def names(self) -> list[str]:
        return sorted(path.stem for path in self.folder.glob("[!.]*.pid"))

    def usage(self, name: str) -> Usage | None:
        """None unless it runs."""
        try:
            pid, born = (self.folder / f"{name}.pid").read_text().split()
        except FileNotFoundError:
            return None
        usage = Usage.of(int(pid))
        return usage if usage and usage.born == born else None

    def signal(self, name: str, number: int) -> None:
        if usage := self.usage(name):
            with suppress(ProcessLookupError):
                os.kill(usage.pid, number)

    def kill(self, names: list[str]) -> None:
        for name in names:
            self.signal(name, signal.SIGKILL)
        while any(map(self.usage, names)):
            time.sleep(POLL_GAP_S)

    def require(self, name: str) -> None:
        if not self.usage(name):
            last = self.log(name).read_text(errors="replace").strip()[-400:]
            raise FleetError(f"{name} has ended: {last}")


@dataclass(frozen=True)
class Place:
    """What may differ between the machines of a run."""

    me: int
    work: str
    cache: str
    results: str
    binary: str
    node_binary: str
    interface: str | None


class Machine:
    def __init__(self, settings: Settings, place: Place) -> None:
        self.settings, self.layout, self.place, self.me = settings, settings.layout, place, place.me
        self.folder = self.folder_in(place.work)
        self.programs = Programs(self.folder)
        self.role = self.layout.role(self.me)
        self.nodes = self.layout.nodes_of(self.me)

    @staticmethod
    def folder_in(work: str) -> Path:
        return Path(work) / "fleet-run"

    @classmethod
    def open(cls, work: str) -> "Machine":
        try:
            settings, place = json.loads((cls.folder_in(work) / "run.json").read_text())
        except FileNotFoundError:
            raise FleetError(f"no run has been started in {work}") from None
        return cls(Settings.from_json(settings), Place(**place))

    def create(self) -> None:
        """Ends this machine's last run, and removes its logs and caches."""
        self.programs.kill([RUNNER])
        self.programs.kill(self.programs.names())
        self.remove_caches()
        shutil.rmtree(self.folder, ignore_errors=True)
        self.folder.mkdir(parents=True, mode=0o700)
        self.note("run", [self.settings.to_json(), asdict(self.place)])

    def note(self, name: str, value: Any) -> None:
        write_whole(self.folder / f"{name}.json", json.dumps(value))

    def noted(self, name: str) -> Facts:
        path = self.folder / f"{name}.json"
        return dict(json.loads(path.read_text())) if path.exists() else {}

    @property
    def _caches(self) -> Path:
        return Path(self.place.cache) / "fleet-caches"

    def remove_caches(self) -> None:
        shutil.rmtree(self._caches, ignore_errors=True)

    def _environment(self, facts: Facts) -> dict[str, str]:
        """Without the user's own keys, so that nothing can reach a real account."""
        return {name: v for name, v in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ENDPOINT_URL": self.layout.store_urls,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": f"machine-{self.me}",
            "AWS_SECRET_ACCESS_KEY": facts["secret"],
            "FENCEPOST_STORE": f"s3://bench/run-{facts['seed']}",
            "FENCEPOST_STORE_SECRET_KEY": facts["secret"],
        }

    def start_store(self, facts: Facts) -> dict[str, str]:
        """Gives a URL that answers once it serves, by the program's name."""
        address, args = self.layout.store_address(self.me), self.settings.store_args
        command = [self.place.binary, "store", "--listen", address, "--memory", *args]
        env = {"FENCEPOST_LATENCY": "20-80"} | self._environment(facts)
        self.programs.start("store", command, env=env)
        return {"store": f"http://{address}/_control/stats"}

    def start_nodes(self, facts: Facts) -> dict[str, str]:
        """Gives a URL for each, as `start_store` does."""
        own = self.settings.hub_args if self.role == "hub" else ["--no-lanes"]
        urls = {}
        for node in self.nodes:
            name, address = f"node-{node.name}", self.layout.node_address(node)
            command = [self.place.node_binary, "node", "--listen", address, "--advertise", address]
            command += ["--cache-dir", str(self._caches / name), "--private-network"]
            command += [*own, *self.settings.node_args]
            self.programs.start(name, command, env=self._environment(facts))
            urls[name] = f"http://{address}/healthz"
        return urls

    def serves(self, urls: dict[str, str], facts: Facts) -> bool:
        for name in urls:
            self.programs.require(name)
        return all(fetch(url, facts["secret"], 1) is not None for url in urls.values())

    def metrics(self, node: Node, facts: Facts, timeout_s: float) -> bytes | None:
        url = f"http://{self.layout.node_address(node)}/metrics"
        return fetch(url, facts.get("token", ""), timeout_s)

    def store_stats(self, facts: Facts, timeout_s: float) -> bytes | None:
        url = f"http://{self.layout.store_address(self.me)}/_control/stats"
        return fetch(url, facts.get("secret", ""), timeout_s)

    def issue_token(self, facts: Facts) -> str:
        command = [self.place.node_binary, "token", "--all", "--write"]
        done = subprocess.run(command, env=self._environment(facts), capture_output=True, text=True)
        if done.returncode != 0:
            raise FleetError(f"no token: {done.stderr.strip()}")
        return done.stdout.strip()

    def start_parts(self, facts: Facts) -> "dict[str, subprocess.Popen[bytes]]":
        """Each prints a line when it has loaded its volumes, and then reads when to start."""
        layout, settings = self.layout, self.settings
        urls = ",".join(f"http://{layout.node_address(node)}" for node in layout.nodes)
        shared = [self.place.binary, "bench", "--node", urls, "--start-at", "-"]
        shared += ["--beside", ",".join(map(layout.part_address, layout.parts))]
        shared += ["--seed", str(facts["seed"]), "--seconds", str(settings.seconds)]
        shared += ["--idle" if settings.idle else "--warmup", str(settings.untimed)]
        failing = [str(n) for n, node in enumerate(layout.nodes) if layout.is_failing(node.machine)]
        shared += ["--failing", ",".join(failing)] if failing else []
        parts = {}
        for number in (n for n, node in enumerate(layout.parts) if node.machine == self.me):
            name, env = f"part-{number}", self._environment(facts)
            env["FENCEPOST_TOKEN"] = facts["token"]
            if number == 0:
                env["FENCEPOST_BENCH_STORE_URL"] = layout.store_urls
                env["FENCEPOST_BENCH_STORE_SECRET"] = facts["secret"]
            command = [*shared, "--part", f"{number}/{len(layout.parts)}"]
            command += ["--save", str(self.folder / f"{name}.saved"), *settings.bench_args]
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            parts[name] = self.programs.start(name, command, env=env, bufsize=0, **pipes)
        return parts
