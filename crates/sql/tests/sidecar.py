"""A proxy through which the other nodes dial one."""

import socket
import threading
import time
from contextlib import ExitStack, suppress

BEAT, ANSWER = b"\0", b"\1"


class Sidecar(ExitStack):
    """Passes bytes on to one of a cluster's nodes. While it has a `status`, it gives that in the
    place of the node's answer to SQL that another node has passed on. The node's bytes
    wait for `delay` seconds, and all bytes wait while it `is_open` no longer."""

    def __init__(self, cluster, node=-1):
        super().__init__()
        self.node, self.delay, self.is_open = node, 0, threading.Event()
        self.is_open.set()
        self.callback(self.is_open.set)
        self.cluster, self.status, self.replaced = cluster, None, 0
        self.listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self.callback(self.listener.shutdown, socket.SHUT_RDWR)
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        with suppress(OSError):
            while True:
                near = self.enter_context(self.listener.accept()[0])
                far, has_sql = self.enter_context(socket.socket()), threading.Event()
                far.connect_ex(("127.0.0.1", self.cluster.nodes[self.node].port))
                for way in (near, far, has_sql, False), (far, near, has_sql, True):
                    threading.Thread(target=self.pump, args=way, daemon=True).start()

    def pump(self, source, target, has_sql, is_from_node):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if data.startswith(b"POST /peer/sql"):
                    has_sql.set()
                is_answer = is_from_node and data.lstrip(BEAT).startswith(ANSWER)
                if is_answer and has_sql.is_set() and self.status:
                    self.replaced += 1
                    target.sendall(b"HTTP/1.1 %d No\r\nContent-Length: 0\r\n\r\n" % self.status)
                    break
                time.sleep(self.delay * is_from_node)
                self.is_open.wait()
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)
