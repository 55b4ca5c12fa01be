"""A Kafka broker and a web hook, each with TLS, a login, outages and a limit on requests."""

import json
import socket
import ssl
import struct
import subprocess
import threading
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import BaseRequestHandler, StreamRequestHandler, ThreadingTCPServer
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, Producer, TopicPartition

SECRET = "open sesame"
TOPIC = "rows"
PRODUCE, METADATA, SASL_HANDSHAKE, API_VERSIONS, SASL_AUTHENTICATE = 0, 3, 17, 18, 36
MESSAGE_TOO_LARGE, SASL_AUTHENTICATION_FAILED = 10, 58


class Target(ExitStack):
    url: str
    # What a sink needs in order to get in.
    env: dict[str, str]

    def __init__(
        self, folder: Path, handler: type[BaseRequestHandler], is_authority: bool = False
    ) -> None:
        super().__init__()
        self.is_down = False
        self.refusals = 0
        self.bytes_max = 1 << 20
        self._messages: list[dict[str, Any]] = []
        key, self.certificate = folder / "key.pem", folder / "certificate.pem"
        mark = str(is_authority).upper()
        make = "openssl req -x509 -newkey ed25519 -noenc -subj /CN=target -addext"
        extensions = f"subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:{mark}"
        command = [*make.split(), *extensions.split(), "-keyout", str(key)]
        subprocess.run([*command, "-out", self.certificate], check=True, capture_output=True)
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.certificate, key)

        def serve(connection: socket.socket, address: Any, _: Any) -> Any:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            with suppress(OSError), tls.wrap_socket(connection, server_side=True) as secured:
                handler(secured, address, self)  # type: ignore[arg-type]

        server = self.enter_context(ThreadingTCPServer(("127.0.0.1", 0), serve))
        server.daemon_threads, self.port = True, server.server_address[1]
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
        self.callback(server.shutdown)

    def messages(self) -> list[dict[str, Any]]:
        """All that it has got so far, each with `key` and `value`."""
        return list(self._messages)

    def take(self) -> list[dict[str, Any]]:
        """The same, but it then forgets them."""
        taken = self.messages()
        del self._messages[: len(taken)]
        return taken


def read_whole(source: Any, length: int) -> bytes:
    """A sink that is killed may leave half a request."""
    if len(data := bytes(source.read(length))) < length:
        raise ConnectionAbortedError
    return data


class Hook(Target):
    def __init__(self, folder: Path, is_authority: bool = False) -> None:
        super().__init__(folder, HookHandler, is_authority)
        self.url = f"https://127.0.0.1:{self.port}/secret-path"
        self.env = {
            "FENCEPOST_TARGET_CA_FILE": str(self.certificate),
            "FENCEPOST_AUTHORIZATION": SECRET,
        }


class HookHandler(BaseHTTPRequestHandler):
    server: Any

    def do_POST(self) -> None:
        hook, body = self.server, read_whole(self.rfile, int(self.headers["Content-Length"]))
        if self.headers["Authorization"] != SECRET:
            status = 401
        elif self.path != "/secret-path":
            status = 303
        elif hook.is_down:
            status, hook.refusals = 503, hook.refusals + 1
        elif len(body) > hook.bytes_max:
            status = 413
        else:
            status = 204
            hook._messages += json.loads(body)
        self.send_response_only(status)
        self.send_header("Location", "/elsewhere")
        self.end_headers()

    def do_GET(self) -> None:
        self.send_response_only(204)
        self.end_headers()


class Kafka(Target):
    """librdkafka's mock cluster, behind a proxy that adds what it lacks."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder, KafkaProxy)
        self._owner = Producer({"test.mock.num.brokers": 1, "log_level": 0})
        metadata = self._owner.list_topics(TOPIC)
        [self.broker] = metadata.brokers.values()
        self.plain_url = f"kafka://127.0.0.1:{self.broker.port}/{TOPIC}"
        self.url = f"kafka+tls://127.0.0.1:{self.port}/{TOPIC}"
        self.env = {
            "FENCEPOST_TARGET_CA_FILE": str(self.certificate),
            "FENCEPOST_SASL": "PLAIN",
            "FENCEPOST_SASL_USER": "sink",
            "FENCEPOST_SASL_PASSWORD": SECRET,
        }
        servers = f"127.0.0.1:{self.broker.port}"
        settings = {"group.id": "test", "fetch.wait.max.ms": "20", "auto.offset.reset": "error"}
        self._consumer = Consumer({"bootstrap.servers": servers, **settings})
        self.callback(self._consumer.close)
        numbers = metadata.topics[TOPIC].partitions
        self._partitions = [TopicPartition(TOPIC, it, OFFSET_BEGINNING) for it in numbers]
        self._consumer.assign(self._partitions)
        self._consumed = 0

    def messages(self) -> list[dict[str, Any]]:
        stored = sum(self._consumer.get_watermark_offsets(it)[1] for it in self._partitions)
        while self._consumed < stored:
            for record in self._consumer.consume(stored - self._consumed, 0.1):
                assert not record.error(), record.error()
                key, value = (json.loads(part or "") for part in (record.key(), record.value()))
                self._messages.append({"key": key, "value": value})
                self._consumed += 1
        return super().messages()


class KafkaProxy(StreamRequestHandler):
    server: Any
    has_logged_in = False

    def handle(self) -> None:
        def frame(source: Any) -> bytes:
            return read_whole(source, int.from_bytes(source.read(4), "big"))

        def address(port: int) -> bytes:
            return b"127.0.0.1" + struct.pack(">i", port)

        kafka = self.server
        with socket.create_connection(("127.0.0.1", kafka.broker.port)) as broker:
            answers = broker.makefile("rb")
            while request := frame(self.rfile):
                if kafka.is_down:
                    kafka.refusals += 1
                    return
                if own := self.own_answer(request):
                    answer = request[4:8] + own
                else:
                    broker.sendall(struct.pack(">i", len(request)) + request)
                    answer = frame(answers).replace(address(kafka.broker.port), address(kafka.port))
                self.wfile.write(struct.pack(">i", len(answer)) + answer)

    def own_answer(self, request: bytes) -> bytes | None:
        kind = int.from_bytes(request[:2], "big")
        if kind == API_VERSIONS:
            known = {PRODUCE: 3, METADATA: 4, SASL_HANDSHAKE: 1, kind: 3, SASL_AUTHENTICATE: 0}
            ranges = b"".join(struct.pack(">hhhx", it, n, n) for it, n in known.items())
            return struct.pack(">hb", 0, len(known) + 1) + ranges + bytes(5)
        if kind == SASL_HANDSHAKE:
            return struct.pack(">hih", 0, 1, 5) + b"PLAIN"
        if kind == SASL_AUTHENTICATE:
            self.has_logged_in = request.endswith(f"\0sink\0{SECRET}".encode())
            error = 0 if self.has_logged_in else SASL_AUTHENTICATION_FAILED
            return struct.pack(">hhi", error, -1, 0)
        if not self.has_logged_in:
            raise ConnectionAbortedError
        if kind == PRODUCE and len(request) > self.server.bytes_max:
            start = request.index(TOPIC.encode())
            place = request[start - 6 : start + len(TOPIC) + 8]
            return place + struct.pack(">hqqi", MESSAGE_TOO_LARGE, -1, -1, 0)
        return None
