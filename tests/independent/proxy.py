"""A proxy on loopback, through which a node's peers or its distant clients reach it."""

import socket
import threading
import time
from contextlib import suppress


class Proxy:
    def __init__(self, port: int, host: str = "127.0.0.1", delay_s: float = 0) -> None:
        self._node, self._delay_s = (host, port), delay_s
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        self._flowing = threading.Event()
        self._flowing.set()
        self._refusing = False
        threading.Thread(target=self._accept, daemon=True).start()

    def hold(self) -> None:
        """Nothing passes. What was sent meanwhile arrives late, on healing."""
        self._flowing.clear()

    def refuse(self) -> None:
        """Connections close as soon as they carry anything."""
        self._refusing = True

    def heal(self) -> None:
        self._refusing = False
        self._flowing.set()

    def _accept(self) -> None:
        while True:
            peer, _ = self._listener.accept()
            threading.Thread(target=self._serve, args=(peer,), daemon=True).start()

    def _serve(self, peer: socket.socket) -> None:
        with peer, suppress(OSError), socket.create_connection(self._node) as node:
            back = threading.Thread(target=self._pump, args=(node, peer), daemon=True)
            back.start()
            self._pump(peer, node)
            back.join()

    def _pump(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 18)) and not self._refusing:
                self._flowing.wait()
                if self._delay_s:
                    time.sleep(self._delay_s)
                sink.sendall(data)
        self._flowing.wait()
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
