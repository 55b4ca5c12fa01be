"""A Kafka broker whose answers a test decides. It counts records, and does not read them."""

import hashlib
import hmac
import socket
import ssl
import struct
import threading
import time
from base64 import b64decode, b64encode
from collections import Counter
from contextlib import suppress
from io import BytesIO
from socketserver import BaseRequestHandler, ThreadingTCPServer
from typing import Any

from independent.targets import (
    API_VERSIONS,
    METADATA,
    PRODUCE,
    SASL_AUTHENTICATE,
    SASL_HANDSHAKE,
    SECRET,
    read_whole,
)

SALT, ROUNDS = b"salt", 4096
DESCRIBE_CONFIGS = 32


def string(text: str) -> bytes:
    return struct.pack(">h", len(text)) + text.encode()


def array(items: list[bytes]) -> bytes:
    return struct.pack(">i", len(items)) + b"".join(items)


class Fields(BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "big", signed=True)

    def sized(self, size: int) -> bytes:
        return self.read(max(0, self.number(size)))


class Broker(ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self, host: str = "127.0.0.1", tls: ssl.SSLContext | None = None) -> None:
        self.address_family = socket.AF_INET6 if ":" in host else socket.AF_INET
        super().__init__((host, 0), Connection)
        self.host, self.port, self.tls = host, self.server_address[1], tls
        self.partitions, self.connections, self.throttle_ms = 1, 0, 0
        # The ports of the cluster's brokers. The first leads every partition.
        self.ports = [self.port]
        # So many of the next answers list no topic.
        self.empty_listings = 0
        # The codes with which it refuses the next batches. With 0 it takes one.
        self.refusals: list[int] = []
        # With 0, it refuses a password only in SCRAM's own words.
        self.wrong_password_code = 0
        # It hangs up on a larger request, as Kafka does past `socket.request.max.bytes`.
        self.request_bytes_max = 100 << 20
        self.cluster_id, self.leader_epoch = "", 0
        # The topic's `cleanup.policy`, and the code with which it refuses to tell that.
        self.policy, self.policy_code = "delete", 0
        # It hangs up on a client that has not logged in, as Kafka does.
        self.demands_login = False
        self.open: set[socket.socket] = set()
        # Those of the batches that it has taken.
        self.codecs: set[int] = set()
        self.records = Counter[int]()
        self.produced_at: list[float] = []
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def hang_up(self) -> None:
        """As Kafka does on connections that are idle."""
        while self.open:
            with suppress(OSError):
                self.open.pop().shutdown(socket.SHUT_RDWR)


class Connection(BaseRequestHandler):
    server: Any

    def handle(self) -> None:
        self.server.connections += 1
        self.server.open.add(self.request)
        answers = {
            DESCRIBE_CONFIGS: self.configs,
            API_VERSIONS: self.versions,
            METADATA: self.metadata,
            PRODUCE: self.produce,
            SASL_HANDSHAKE: self.handshake,
            SASL_AUTHENTICATE: self.authenticate,
        }
        with suppress(OSError):
            tls = self.server.tls
            line = tls.wrap_socket(self.request, server_side=True) if tls else self.request
            with line, line.makefile("rb") as source:
                while True:
                    request = Fields(read_whole(source, Fields(read_whole(source, 4)).number(4)))
                    if len(request.getvalue()) > self.server.request_bytes_max:
                        return
                    kind, _, number = request.number(2), request.number(2), request.read(4)
                    if self.server.demands_login and kind == METADATA:
                        return
                    request.sized(2)
                    answer = number + answers[kind](request)
                    line.sendall(struct.pack(">i", len(answer)) + answer)

    def versions(self, _: Fields) -> bytes:
        known = {PRODUCE: 7, METADATA: 7, API_VERSIONS: 3, SASL_HANDSHAKE: 1, SASL_AUTHENTICATE: 0}
        known[DESCRIBE_CONFIGS] = 1
        ranges = b"".join(struct.pack(">hhhx", kind, it, it) for kind, it in known.items())
        return bytes([0, 0, len(known) + 1]) + ranges + bytes(5)

    def metadata(self, _: Fields) -> bytes:
        broker = self.server
        listed = [
            struct.pack(">i", number) + string(broker.host) + struct.pack(">i", port) + string("")
            for number, port in enumerate(broker.ports)
        ]
        partitions = [
            struct.pack(">hiii", 0, it, 0, broker.leader_epoch) + bytes(12)
            for it in range(broker.partitions)
        ]
        topics = [bytes(2) + string("rows") + bytes(1) + array(partitions)]
        if broker.empty_listings:
            broker.empty_listings, topics = broker.empty_listings - 1, []
        return bytes(4) + array(listed) + string(broker.cluster_id) + bytes(4) + array(topics)

    def configs(self, request: Fields) -> bytes:
        assert (request.number(4), request.number(1), request.sized(2)) == (1, 2, b"rows")
        setting = string("cleanup.policy") + string(self.server.policy) + bytes(7)
        head = struct.pack(">hhb", self.server.policy_code, -1, 2) + string("rows")
        return bytes(4) + array([head + array([] if self.server.policy_code else [setting])])

    def produce(self, request: Fields) -> bytes:
        broker, verdicts = self.server, []
        broker.produced_at.append(time.monotonic())
        _, acks, _, topic = request.sized(2), request.number(2), request.read(8), request.sized(2)
        assert (acks, topic) == (-1, b"rows")
        for _ in range(request.number(4)):
            partition, batch = request.number(4), request.sized(4)
            if not (code := broker.refusals.pop(0) if broker.refusals else 0):
                broker.codecs.add(batch[22] & 7)
                broker.records[partition] += Fields(batch[57:]).number(4)
            verdicts.append(struct.pack(">ih", partition, code) + bytes(24))
        return array([string("rows") + array(verdicts)]) + struct.pack(">i", broker.throttle_ms)

    def handshake(self, request: Fields) -> bytes:
        mechanism = request.sized(2).decode()
        self.hash, self.said = f"sha{mechanism[-3:]}", b""
        return bytes(2) + array([string(mechanism)])

    def authenticate(self, request: Fields) -> bytes:
        told, code = request.sized(4), 0
        if not self.said:
            reply = b"r=%sx,s=%s,i=%d" % (told.split(b",r=")[1], b64encode(SALT), ROUNDS)
            self.said = told.split(b",", 2)[2] + b"," + reply
        elif not (reply := self.signature(told)):
            code, reply = self.server.wrong_password_code, b"e=invalid-proof"
        return struct.pack(">hhi", code, -1, len(reply)) + reply

    def signature(self, told: bytes) -> bytes:
        """Empty unless the client's proof is right."""
        rest, proof = told.split(b",p=")
        said = self.said + b"," + rest
        salted = hashlib.pbkdf2_hmac(self.hash, SECRET.encode(), SALT, ROUNDS)
        client, server = (
            hmac.digest(salted, it, self.hash) for it in (b"Client Key", b"Server Key")
        )
        mask = hmac.digest(hashlib.new(self.hash, client).digest(), said, self.hash)
        is_right = b64decode(proof) == bytes(a ^ b for a, b in zip(client, mask, strict=True))
        return b"v=" + b64encode(hmac.digest(server, said, self.hash)) if is_right else b""
