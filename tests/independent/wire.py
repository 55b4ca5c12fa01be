"""HTTP requests that put themselves, and their answers, on the record."""

import base64
import json
import ssl
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode, urlsplit

from .record import Entry, Journal, content, page_digests

# Longer than the promised 10 s, so that a late answer is seen to be late.
PATIENCE_S = 14
NOT_SENT = -1
NO_ANSWER = 0
# The fields of a plan that are for the record, or that are sent in another form.
UNSENT = ("key", "writes", "saw", "saw_size")
VOLUMES = ("strict", "paged", "hot", "resized", "deleted", "large", "mixed", "quiet")


@dataclass(frozen=True)
class Target:
    nodes: list[str]
    folder: Path
    prefix: str
    token: str | None = None
    ca_file: str | None = None
    consumers: bool = False
    retention: int | None = None
    extension: Path | None = None
    replica: Path | None = None
    is_strained: bool = False

    @property
    def databases(self) -> str:
        """The prefix of the volumes that are SQLite databases."""
        return self.prefix.removesuffix("-") + "_"

    @property
    def shops(self) -> list[str]:
        return [self.databases + name for name in ("busy", "rush", "calm") if self.extension]

    @property
    def ledgers(self) -> list[str]:
        return [self.databases + name for name in ("books", "office") if self.extension]

    @property
    def banks(self) -> list[str]:
        """No follower of a prefix and no sink takes these."""
        prefix = self.prefix.removesuffix("-") + "bank-"
        return [prefix + name for name in ("vault", "branch") if self.extension]

    @property
    def forks(self) -> str:
        """The prefix of the family of forks."""
        return self.prefix.removesuffix("-") + "fork-"

    @property
    def shop_forks(self) -> str:
        return self.prefix.removesuffix("-") + "copy-"

    @property
    def crowd(self) -> str:
        """The volume to which hundreds commit at once, in a strained run."""
        return self.prefix.removesuffix("-") + "crowd"

    @property
    def probes(self) -> str:
        """The prefix of the volumes that are read around a stopped clock."""
        return self.prefix.removesuffix("-") + "probe-"

    @property
    def tills(self) -> str:
        """The prefix of the volumes that open during the run."""
        return self.prefix.removesuffix("-") + "."

    @property
    def volumes(self) -> list[str]:
        return [self.prefix + name for name in VOLUMES]


class Wire:
    def __init__(self, target: Target, name: str) -> None:
        self.target = target
        self.journal = Journal(target.folder, name)
        self._tls = ssl.create_default_context(cafile=target.ca_file)

    @contextmanager
    def open(
        self,
        node: str,
        path: str,
        times: Entry,
        method: str = "GET",
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> Iterator[HTTPResponse]:
        """Sends one request. `times` gets `sent` at its last byte, and `t1` at the reply."""
        url = urlsplit(node)
        link = (
            HTTPSConnection(url.netloc, timeout=PATIENCE_S, context=self._tls)
            if url.scheme == "https"
            else HTTPConnection(url.netloc, timeout=PATIENCE_S)
        )
        token = {"Authorization": f"Bearer {self.target.token}"} if self.target.token else {}
        length = {"Content-Length": str(len(body))} if body else {}
        with closing(link):
            link.request(
                method, path, body and self.payload(body), token | length | (headers or {})
            )
            times["sent"] = time.monotonic()
            with link.getresponse() as response:
                times["t1"] = time.monotonic()
                yield response

    def payload(self, body: bytes) -> bytes | Iterable[bytes]:
        return body

    def call(
        self, kind: str, node: str, path: str, method: str, body: Entry | None, **fields: Any
    ) -> Entry:
        payload = None if body is None else json.dumps(body).encode()
        seen: Entry = {"t0": time.monotonic(), "status": NO_ANSWER, "answer": {}}
        try:
            with self.open(node, path, seen, method, payload) as response:
                data = response.read()
                seen |= {"status": response.status, "answer": parse(kind, response, data)}
        except ConnectionRefusedError:
            seen["status"] = NOT_SENT
        except (OSError, HTTPException) as error:
            seen["failure"] = repr(error)
        seen.setdefault("t1", time.monotonic())
        return self.journal.add(kind, node=node, **seen, **fields)

    def get(self, kind: str, node: str, volume: str, tail: str = "", **query: Any) -> Entry:
        query = {name: value for name, value in query.items() if value is not None}
        path = f"/v1/volumes/{volume}{tail}".rstrip("/") + "?" + urlencode(query, safe=",")
        return self.call(kind, node, path, "GET", None, volume=volume, tail=tail, query=query)

    def turn(self, node: str, volume: str, pages: list[int], hold_ms: int, unsaved: bool) -> Entry:
        path = f"/v1/volumes/{volume}/turns?page={','.join(map(str, pages))}&hold_ms={hold_ms}"
        path += "&unsaved=1" * unsaved
        asked = {"volume": volume, "pages": pages, "unsaved": unsaved}
        return self.call("turn", node, path, "POST", None, **asked)

    def consumer(
        self, kind: str, node: str, name: str, cursors: dict[str, int] | None = None
    ) -> Entry:
        method = {"save": "POST", "cursors": "GET", "remove": "DELETE"}[kind]
        path = f"/v1/consumers/{self.target.prefix}{name}"
        body = {"cursors": cursors} if cursors else None
        return self.call(kind, node, path, method, body, consumer=name, cursors=cursors)

    def commit(self, node: str, volume: str, plan: Entry, kind: str = "commit") -> Entry:
        """`plan` is a commit's body, with a `key` and with writes as [page, offset, length]."""
        path = f"/v1/volumes/{volume}"
        body = {name: value for name, value in plan.items() if name not in UNSENT}
        if "lsn" in plan:
            return self.call(kind, node, f"{path}/restore", "POST", body, volume=volume, plan=plan)
        # A commit that was first sent without an id has a note, which only a body can repeat.
        if plan.get("delete") and plan.get("id") == plan["key"]:
            path += f"?base={plan['base']}&id={plan['id']}"
            return self.call(kind, node, path, "DELETE", None, volume=volume, plan=plan)
        body["note"] = plan["key"]
        body["writes"] = [
            {"page": page, "data": base64.b64encode(content(plan["key"], page, at, size)).decode()}
            | ({} if at is None else {"offset": at})
            for page, at, size in plan.get("writes", [])
        ]
        return self.call(kind, node, f"{path}/commits", "POST", body, volume=volume, plan=plan)


def parse(kind: str, response: HTTPResponse, data: bytes) -> Entry:
    if response.status == 200 and kind in ("pages", "behind", "export", "family_export"):
        return {"lsn": int(response.headers["Fencepost-Lsn"]), "pages": page_digests(data)}
    if response.status == 200 and kind == "turn":
        turn, size = response.headers["Fencepost-Turn"], response.headers["Fencepost-Page-Count"]
        return {"turn": turn, "page_count": int(size), "pages": page_digests(data)}
    answer: Entry = json.loads(data)
    if response.status == 200 and kind == "sql" and "code" not in answer:
        answer["lsn"] = int(response.headers["Fencepost-Lsn"] or 0)
    if retry := response.headers["Retry-After"]:
        answer["retry_after"] = retry
    return answer
