"""The log lies on three MinIO servers, which fail and change together with the nodes."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable

from .faults import Faults
from .rig import STORE, Rig, Server

KEY_ID, SECRET = "admin", "secret-secret"
WHOLE_WAIT_S = 120


class LogBucket(Server):
    def __init__(self, rig: Rig, name: str) -> None:
        super().__init__(rig, name)
        self.location, self._data = f"s3://{name}/run", rig.folder / name
        self._probe = "/minio/health/cluster"

    def start(self) -> None:
        (self._data / self.name).mkdir(parents=True, exist_ok=True)
        address = ("--address", f"127.0.0.1:{self.port}")
        env = {
            "HOME": str(self.rig.folder),
            "MINIO_ROOT_USER": KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET,
            "MINIO_BROWSER": "off",
            "MINIO_UPDATE": "off",
            "MINIO_CI_CD": "1",
            "GOMAXPROCS": "4",
        }
        command = [os.environ["FENCEPOST_MINIO"], "server", *address, str(self._data)]
        with (self.rig.folder / f"{self.name}.log").open("ab") as log:
            self.process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        self.rig.callback(self.process.wait)
        self.rig.callback(self.process.kill)
        self.await_serving()

    def wipe(self) -> None:
        self.kill()
        shutil.rmtree(self._data)
        self.start()


class LogRig(Rig):
    def start(self, latency: str, retention: int | None) -> None:
        *self.logs, self.spare = (LogBucket(self, f"log-{letter}") for letter in "abcd")
        keys = {"AWS_ACCESS_KEY_ID": KEY_ID, "AWS_SECRET_ACCESS_KEY": SECRET}
        access = {}
        for log in *self.logs, self.spare:
            log.start()
            access[log.location] = {"AWS_ENDPOINT_URL": log.url, "AWS_REGION": "us-east-1", **keys}
        (self.folder / "log-access.json").write_text(json.dumps(access))
        super().start(latency, retention)
        self.use(self.logs)

    def spawn(self, name: str, *args: str, **variables: str) -> "subprocess.Popen[bytes]":
        access = str(self.folder / "log-access.json")
        return super().spawn(name, *args, FENCEPOST_LOG_ACCESS=access, **variables)

    def use(self, logs: list[LogBucket]) -> None:
        # A node that has lost its disk leaves a mark behind.
        gone = [f"--gone={node.proxy.address}" for node in self.nodes]
        locations = [log.location for log in logs]
        if self.spawn("setting", "log-buckets", "--store", STORE, *locations, *gone).wait():
            raise RuntimeError(f"the log has not moved: see setting.log in {self.folder}")
        self.logs = logs

    def await_whole(self) -> None:
        """Only then may another bucket be lost."""
        deadline, shown = time.monotonic() + WHOLE_WAIT_S, self.folder / "health.out"
        while time.monotonic() < deadline:
            shown.write_text("")
            if not self.spawn("health", "log-buckets", "--store", STORE).wait():
                return
            time.sleep(0.5)
        raise RuntimeError(f"the log buckets are not whole: {shown.read_text()}")


class LogFaults(Faults):
    rig: LogRig

    def run(self, seconds: float) -> None:
        """Each fault of a log bucket once, and then until the time is up, around one of a node."""
        deadline, deck = time.monotonic() + seconds, self._deck()
        of_nodes = ["kill, old cache", "terminate", "pause", "no peers and no store", *self.extra]
        while True:
            for around in self._replace, self._freeze, self._wipe, self._kill_two:
                name = self.rng.choice(of_nodes)
                with self._noted("log_fault", name=around.__name__):
                    logs = self.rng.sample(self.rig.logs, 3)
                    around(logs, lambda name=name: self._deal(name, deck[name]))
            for name in self.extra:
                self._deal(name, deck[name])
            if time.monotonic() > deadline:
                return

    def _replace(self, logs: list[LogBucket], meanwhile: Callable[..., None]) -> None:
        logs[0].kill()
        meanwhile()
        self.rig.use([self.rig.spare, *logs[1:]])
        self.rig.spare = logs[0]
        logs[0].start()

    def _freeze(self, logs: list[LogBucket], meanwhile: Callable[..., None]) -> None:
        logs[0].process.send_signal(signal.SIGSTOP)
        meanwhile()
        logs[0].process.send_signal(signal.SIGCONT)

    def _wipe(self, logs: list[LogBucket], meanwhile: Callable[..., None]) -> None:
        """Another has just missed slots, so the wiped one was one of their two holders."""
        logs[1].kill()
        time.sleep(1)
        logs[0].kill()
        logs[1].start()
        logs[0].wipe()
        meanwhile()
        self.rig.await_whole()

    def _kill_two(self, logs: list[LogBucket], meanwhile: Callable[..., None]) -> None:
        logs[0].kill()
        logs[1].kill()
        time.sleep(0.2)
        with self._noted("store_down"):
            time.sleep(2)
        logs[0].start()
        meanwhile()
        logs[1].start()
