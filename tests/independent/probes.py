"""One counter, kept in a page, in a row and in the names of volumes, and every way to read it.

Only one client raises it, so each read that begins afterwards must give at least that number.
"""

import base64
import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from functools import partial
from http.client import HTTPException
from itertools import count

from .clients import RECOVERY_S
from .follower import events
from .record import RFC_3339, Entry
from .sql import value_of
from .wire import Wire

SELECT = "SELECT n FROM counter"


class NoAnswer(Exception):
    """A refusal or a silence, which a fault excuses."""


class Counter:
    def __init__(self, wire: Wire) -> None:
        self.wire, self.prefix, self.number = wire, wire.target.probes, 0
        self.page, self._serial = f"{self.prefix}page", count()

    def rise(self, node: str) -> None:
        number = self.number + 1
        write = {"page": 0, "offset": 0, "data": base64.b64encode(b"%08d" % number).decode()}
        commit = {"id": f"c{number}", "base": number - 1, "writes": [write]}
        table = "CREATE TABLE IF NOT EXISTS counter AS SELECT 0 AS n"
        steps = [
            partial(self._commit, node, "page", commit),
            partial(self._commit, node, f"new-{number}", commit | {"base": 0}),
            partial(self._sql, node, table, f"UPDATE counter SET n = max(n, {number})", SELECT),
        ]
        with ThreadPoolExecutor(len(steps)) as pool:
            list(pool.map(until_answered, steps))
        self.number = number

    def ways(self, node: str) -> dict[str, Callable[[], int]]:
        """Each gives the number that it saw, or a lower one if it was told that there is none."""
        due, now = self.number, datetime.now(UTC).strftime(RFC_3339)
        told, page = partial(self._told, node), partial(self._page, node)
        sql = partial(self._sql, node)
        stale = {"id": f"x{next(self._serial)}", "base": 0, "page_count": 1}
        return {
            "head": lambda: told("page")["head"],
            "page": partial(page, "page/pages/0"),
            "export": partial(page, "page/export"),
            "time": partial(page, f"page/pages/0?time={now}"),
            "lsn": partial(page, f"page/pages/0?lsn={due}"),
            "new volume": partial(page, f"new-{due}/pages/0"),
            "log": lambda: due - 1 + len(told(f"page/commits?after={due - 1}").get("commits", [])),
            "list": lambda: told(f"?prefix={self.page}")["volumes"][0]["head"],
            "turn": partial(page, "page/turns?page=0&hold_ms=10", "POST"),
            "conflict": lambda: told("page/commits", stale)["head"],
            "fork": partial(self._fork, node),
            "feed": partial(self._feed, node),
            "select": partial(sql, SELECT),
            "write lock": partial(sql, "BEGIN IMMEDIATE", SELECT, "ROLLBACK"),
            "no change": partial(sql, "BEGIN", "DELETE FROM counter WHERE n < 0", SELECT, "COMMIT"),
        }

    def read(self, pool: ThreadPoolExecutor, node: str, when: str) -> Callable[[], None]:
        """Starts a read in each way. The result waits for them."""

        def one(due: int, way: str, ask: Callable[[], int]) -> None:
            try:
                saw = ask()
            except NoAnswer:
                saw = None
            self.wire.journal.add("probe", node=node, way=way, when=when, due=due, saw=saw)

        jobs = [pool.submit(one, self.number, *way) for way in self.ways(node).items()]

        def wait() -> None:
            for job in jobs:
                job.result()

        return wait

    def _ask(self, node: str, tail: str, method: str, body: Entry | None) -> tuple[int, bytes]:
        path = "/v1/volumes" + (tail if tail.startswith("?") else f"/{self.prefix}{tail}")
        payload = None if body is None else json.dumps(body).encode()
        try:
            with self.wire.open(node, path, {}, method, payload) as response:
                status, data = response.status, response.read()
        except (OSError, HTTPException) as error:
            raise NoAnswer from error
        if status not in (200, 404, 409):
            raise NoAnswer(data)
        return status, data

    def _told(self, node: str, tail: str, body: Entry | None = None) -> Entry:
        return dict(json.loads(self._ask(node, tail, "POST" if body else "GET", body)[1]))

    def _commit(self, node: str, name: str, commit: Entry) -> int:
        return int(self._told(node, f"{name}/commits", commit)["lsn"])

    def _page(self, node: str, tail: str, method: str = "GET") -> int:
        status, data = self._ask(node, tail, method, None)
        return int(data[:8]) if status == 200 else 0

    def _fork(self, node: str) -> int:
        name = f"fork-{next(self._serial)}"
        self._told(node, "page/fork", {"to": self.prefix + name})
        return self._page(node, f"{name}/pages/0")

    def _feed(self, node: str) -> int:
        try:
            with self.wire.open(node, f"/v1/volumes/{self.page}/feed", {}) as response:
                first = next((event for event in events(response) if "event" in event), {})
        except (OSError, HTTPException) as error:
            raise NoAnswer from error
        if first.get("event") != "started":
            raise NoAnswer(first)
        return int(str(json.loads(first["data"])["cursors"][self.page]).split("-")[0])

    def _sql(self, node: str, *statements: str) -> int:
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        told = self._told(node, "row/sql/v3/pipeline", {"requests": [*requests, {"type": "close"}]})
        if "code" in told or any("error" in result for result in told["results"]):
            raise NoAnswer(told)
        [[cell]] = told["results"][statements.index(SELECT)]["response"]["result"]["rows"]
        return int(value_of(cell))


def until_answered(ask: Callable[[], object]) -> object:
    deadline = time.monotonic() + RECOVERY_S
    while True:
        try:
            return ask()
        except NoAnswer:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)
