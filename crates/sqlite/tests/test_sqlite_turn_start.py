"""A writer's connection breaks just as its turn has come."""

import socket
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from types import SimpleNamespace

from volumes import fill, sell

DATA_FRAME = 0


class Relay:
    """Once `is_armed`, it breaks the connection that next carries a request."""

    def __init__(self, port):
        self._port, self._listener = port, socket.create_server(("127.0.0.1", 0))
        self.urls = [f"http://127.0.0.1:{self._listener.getsockname()[1]}"]
        self.is_armed = False
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept(self):
        with suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                node = socket.create_connection(("127.0.0.1", self._port))
                for way in (client, node, True), (node, client, False):
                    threading.Thread(target=self._copy, args=way, daemon=True).start()

    def _copy(self, source, target, has_requests):
        with source, suppress(OSError):
            while chunk := source.recv(1 << 16):
                if has_requests and self.is_armed and chunk[3] == DATA_FRAME:
                    self.is_armed = False
                    break
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)


def test_it_takes_another_turn(connect, cluster, shop):
    shop.execute("CREATE TABLE t(x)")
    with closing(Relay(cluster.nodes[1].port)) as relay, ThreadPoolExecutor(1) as pool:
        till = connect(on=SimpleNamespace(urls=relay.urls))
        sell(till)
        shop.execute("BEGIN IMMEDIATE")
        # After a commit this large, the first page does not come with the turn.
        fill(shop, "t", 3000)
        waiting = pool.submit(till.execute, "BEGIN IMMEDIATE")
        time.sleep(0.5)
        relay.is_armed = True
        shop.execute("COMMIT")
        try:
            waiting.result()
        except sqlite3.OperationalError as error:
            assert error.sqlite_errorname == "SQLITE_BUSY_SNAPSHOT"
        assert not relay.is_armed
        till.close()
