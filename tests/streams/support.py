"""A web hook whose answers a test decides, and readers that follow the manual."""

import json
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

Message = dict[str, Any]


def until(condition: Callable[[], object], seconds: float = 120) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def ends(process: Any, code: int = 0) -> str:
    errors = str(process.communicate()[1])
    assert process.returncode == code, errors
    return errors


def numbers(count: int) -> str:
    return f"WITH s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s LIMIT {count}) SELECT n FROM s"


class Request(BaseHTTPRequestHandler):
    server: "ScriptedHook"

    def do_POST(self) -> None:
        with suppress(OSError, ValueError):
            self.body = self.rfile.read(int(self.headers["Content-Length"]))
            self.messages = json.loads(self.body)
            if (status := self.server.answer(self)) == 204:
                self.server.messages += self.messages
            if status:
                self.send_response_only(status)
                for name, value in self.server.headers.items():
                    self.send_header(name, value)
                self.end_headers()


class ScriptedHook(ThreadingHTTPServer):
    def __init__(self, address: tuple[str, int] = ("127.0.0.1", 0)) -> None:
        super().__init__(address, Request)
        self.url = f"http://127.0.0.1:{self.server_port}/"
        self.messages: list[Message] = []
        self.headers: dict[str, str] = {}
        # Gives a request's status, or None to hang up.
        self.answer: Callable[[Request], int | None] = lambda _: 204
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()


def new_in_0_5(messages: list[Message]) -> Iterator[Message]:
    """What a reader of one volume takes by the manual of 0.5."""
    last = (0, "", 0)
    for message in list(messages):
        source, transaction = message["value"]["source"], message["value"]["transaction"]
        if (place := (source["lsn"], source["snapshot"], transaction["total_order"])) > last:
            last = place
            yield message


def new(messages: list[Message]) -> Iterator[Message]:
    """The same by today's manual."""
    last, taken = (0, ""), dict[str, int]()
    for message in list(messages):
        source, transaction = message["value"]["source"], message["value"]["transaction"]
        if (commit := (source["lsn"], source["snapshot"])) > last:
            last, taken = commit, {}
        if commit == last and transaction["data_collection_order"] > taken.get(source["table"], 0):
            taken[source["table"]] = transaction["data_collection_order"]
            yield message


def copy_of(messages: list[Message]) -> list[int]:
    """The column `n` of one volume, as even a reader of 0.5 must get it."""
    taken, rows = list(new_in_0_5(messages)), dict[str, Any]()
    for message in taken:
        value = message["value"]
        if value["source"]["snapshot"] == "true" and value["transaction"]["total_order"] == 1:
            rows.clear()
        rows[str(message["key"])] = value["after"]
    return sorted(row["n"] for row in rows.values() if row)
