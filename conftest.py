"""Clusters of real processes, for every Python test in the repository."""

import json
import os
import re
import secrets
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from urllib.request import ProxyHandler, Request, build_opener

import pytest

import fencepost

BINARY = Path(
    os.environ.get("FENCEPOST_BIN", Path(__file__).parent / "target/debug/fencepost")
).resolve()
START_TIME_MAX_S = 60
HTTP = build_opener(ProxyHandler({}))


class Process:
    """A store or a node. It keeps its port when it is started again."""

    def __init__(
        self, binary: Path, command: Sequence[str], env: dict[str, str], log: Path
    ) -> None:
        # Bound and not listening, this keeps the port from being given to anyone else.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.port: int = self._reservation.getsockname()[1]
        self.url = f"http://127.0.0.1:{self.port}"
        self.log = log
        # What the next start runs.
        self.binary = binary
        self._command = [*command, "--listen", f"127.0.0.1:{self.port}"]
        self._env = env
        self._probe = "/healthz" if command[0] == "node" else "/_control/stats"
        self._spawn()

    def start(self, through: Sequence[str] = ()) -> None:
        """Starts it again after `kill` or `stop`, as the arguments of `through` if given."""
        self._spawn(through)
        self.wait_until_serving()

    @property
    def pid(self) -> int:
        return self._process.pid

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()

    def stop(self) -> None:
        self._process.terminate()
        self._process.wait()

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)
        # On a busy machine its threads go on until one of them gets to take the signal.
        with suppress(ChildProcessError):
            os.waitid(os.P_PID, self._process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def threads(self) -> int:
        return len(list(Path(f"/proc/{self._process.pid}/task").iterdir()))

    def thread_seconds(self, name: str) -> float:
        """The CPU time of its one thread with this name."""
        for task in Path(f"/proc/{self._process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                if (task / "comm").read_text().strip() == name:
                    return int((task / "schedstat").read_text().split()[0]) / 1e9
        raise LookupError(name)

    def peak_bytes(self) -> int:
        """The most memory that it has had resident."""
        status = Path(f"/proc/{self._process.pid}/status").read_text()
        return int(status.split("VmHWM:")[1].split()[0]) << 10

    def close(self) -> None:
        self.kill()
        self._reservation.close()

    def wait_until_serving(self) -> None:
        deadline = time.monotonic() + START_TIME_MAX_S
        while self._process.poll() is None and time.monotonic() < deadline:
            with (
                suppress(OSError),
                HTTP.open(f"http://127.0.0.1:{self.port}{self._probe}", timeout=5),
            ):
                return
            time.sleep(0.02)
        pytest.fail(f"{self._command} did not start:\n{self.log.read_text()}")

    def _spawn(self, through: Sequence[str] = ()) -> None:
        command = [*through, str(self.binary), *self._command]
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(command, env=self._env, stdout=log, stderr=log)


class Cluster(ExitStack):
    """A stand-in store in memory, and nodes on it. Closing it ends them all."""

    store_url = "s3://test/cluster"

    def __init__(self, folder: Path, release: Path = BINARY) -> None:
        super().__init__()
        self.folder = folder
        # What new nodes run.
        self.release = release
        self.nodes: list[Process] = []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith(("AWS_", "FENCEPOST_"))}

    @property
    def urls(self) -> list[str]:
        return [node.url for node in self.nodes]

    def start(self, nodes: int, latency: str, node_args: Sequence[str] = ()) -> "Cluster":
        self.store = self._spawn("store", BINARY, ["store", "--memory", "--latency", latency])
        self.store.wait_until_serving()
        self.env |= {
            "AWS_ENDPOINT_URL": self.store.url,
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
        }
        for _ in range(nodes):
            self._spawn_node(node_args)
        for node in self.nodes:
            node.wait_until_serving()
        return self

    def add_node(self, *node_args: str) -> None:
        self._spawn_node(node_args)
        self.nodes[-1].wait_until_serving()

    def run(self, *args: str | Path) -> str:
        """Runs the binary against this cluster, and returns what it prints."""
        done = subprocess.run(
            [BINARY, *args], env=self._command_env(), capture_output=True, text=True
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

    def set_transactions(self, mode: str, prefix: str = "") -> None:
        """Must come before any writers have queued, as it does not wait for the nodes to follow."""
        command = [str(BINARY), "transactions", mode, "--prefix", prefix]
        output, errors = subprocess.PIPE, subprocess.STDOUT
        with subprocess.Popen(command, env=self._command_env(), stdout=output, stderr=errors) as it:
            assert it.stdout and it.stdout.readline().startswith((b"Waiting", b"all volumes"))
            it.kill()

    def make_busy(self, volume: str) -> None:
        """Has a shop's writers seem to queue on each node for 30 s, so that its transactions are
        concurrent if its setting allows. A lone `BEGIN IMMEDIATE` keeps nobody waiting."""
        body = json.dumps({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]})
        for url in self.urls * 2:
            HTTP.open(f"{url}/v1/volumes/{volume}/sql/v3/pipeline", body.encode()).close()

    def set_store_faults(self, *faults: dict[str, object]) -> None:
        """Replaces the store's faults, such as `{"kind": "hang"}`. With none, it heals."""
        url = f"{self.store.url}/_control/faults"
        request = Request(url, json.dumps(faults).encode(), method="PUT")
        HTTP.open(request).close()

    def s3(self, method: str, key: str, body: bytes | None = None) -> bytes:
        """Gets, puts or deletes an object."""
        return self._signed(method, f"{self.store_url.removeprefix('s3://')}/{key}", body)

    def keys(self, folder: str) -> list[str]:
        """Those of the first objects in a folder of the store."""
        bucket, prefix = self.store_url.removeprefix("s3://").split("/")
        listing = self._signed("GET", f"{bucket}?list-type=2&prefix={prefix}/{folder}", None)
        return re.findall(f"<Key>{prefix}/([^<]*)</Key>", listing.decode())

    def _signed(self, method: str, path: str, body: bytes | None) -> bytes:
        """The store has no secret, so any signature will do."""
        credential = "Credential=operator/20270101/us-east-1/s3/aws4_request"
        proof = f"AWS4-HMAC-SHA256 {credential}, SignedHeaders=host, Signature=0"
        url = f"{self.store.url}/{path}"
        with HTTP.open(Request(url, body, {"Authorization": proof}, method=method)) as answer:
            return bytes(answer.read())

    def store_puts(self) -> int:
        """How many puts have reached the store, those that a fault hit too."""
        with HTTP.open(f"{self.store.url}/_control/stats") as answer:
            return int(json.load(answer)["puts"])

    def _command_env(self) -> dict[str, str]:
        return {
            "FENCEPOST_NODE": ",".join(self.urls),
            "FENCEPOST_STORE": self.store_url,
            **self.env,
        }

    def _spawn_node(self, node_args: Sequence[str]) -> None:
        name = f"node-{len(self.nodes)}"
        place = ["--store", self.store_url, "--cache-dir", str(self.folder / name)]
        self.nodes.append(self._spawn(name, self.release, ["node", *place, *node_args]))

    def _spawn(self, name: str, binary: Path, command: Sequence[str]) -> Process:
        process = Process(binary, command, dict(self.env), self.folder / f"{name}.log")
        self.callback(process.close)
        return process


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Each worker starts with an equal run of tests. Each long one goes at the start of a run."""
    run = len(items) // int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1)) + 1
    long = [item for item in items if item.get_closest_marker("long")]
    items[:] = [item for item in items if item not in long]
    for number, item in enumerate(long):
        items.insert(number * run, item)


@pytest.fixture(scope="session")
def binary() -> Path:
    assert BINARY.exists(), f"{BINARY} is missing: run `cargo build`, or set FENCEPOST_BIN"
    return BINARY


@pytest.fixture(scope="session")
def extension(binary: Path) -> Path:
    """The SQLite extension that lies beside the binary. This process has then loaded it."""
    path = binary.with_name("libfencepost_sqlite.so")
    assert path.exists(), f"{path} is missing: run `cargo build -p fencepost-sqlite`"
    os.environ["FENCEPOST_EXTENSION"] = str(path)
    fencepost.sqlite_uri("any")
    return path


@pytest.fixture(scope="session")
def cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Three nodes that tests share, and so must not break. A volume's name may start with the mode
    of its transactions."""
    with Cluster(tmp_path_factory.mktemp("cluster")) as shared:
        shared.start(3, "2-8")
        for mode in ("serial", "concurrent"):
            shared.set_transactions(mode, prefix=f"{mode}-")
        yield shared


@pytest.fixture
def start_cluster(
    binary: Path, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Callable[..., Cluster]]:
    with ExitStack() as stack:

        def start(
            nodes: int = 3,
            latency: str = "2-8",
            node_args: Sequence[str] = (),
            release: Path = binary,
        ) -> Cluster:
            own = stack.enter_context(Cluster(tmp_path_factory.mktemp("cluster"), release))
            return own.start(nodes, latency, node_args)

        yield start


@pytest.fixture
def own_cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Three nodes that the test may break."""
    return start_cluster()


@pytest.fixture
def guarded(start_cluster: Callable[..., Cluster]) -> Cluster:
    """Two nodes that demand tokens and TLS. Its `env` has a token for all, and the authority."""
    cluster = start_cluster(nodes=2, node_args=["--guard"])
    authority = cluster.folder / "ca.pem"
    authority.write_text(cluster.run("token", "--ca"))
    token = cluster.run("token", "--all", "--write").strip()
    cluster.env |= {"FENCEPOST_CA_FILE": str(authority), "FENCEPOST_TOKEN": token}
    for node in cluster.nodes:
        node.url = node.url.replace("http:", "https:")
    return cluster


@pytest.fixture
def volume() -> str:
    """A name that no other test uses, even as a prefix."""
    return f"test-{secrets.token_hex(6)}"
