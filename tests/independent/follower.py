"""A subscriber over server-sent events, which reconnects from its cursors."""

import base64
import json
import math
import random
import time
from collections.abc import Callable, Iterator
from http.client import HTTPException, HTTPResponse

from .clients import RECOVERY_S, User, current_heads
from .record import Entry, digest
from .wire import NO_ANSWER, Wire, parse

LISTS = ("rows", "pages")


def events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    """Whole events only. A heartbeat is an event with no name."""
    fields: dict[str, str] = {}
    while (line := response.readline().decode()).endswith("\n"):
        if line.strip():
            name, _, value = line.rstrip("\r\n").partition(":")
            fields[name] = fields.get(name, "") + value.removeprefix(" ")
        else:
            yield fields
            fields = {}


def joined(parts: Iterator[dict[str, str]], large: list[list[Entry]]) -> Iterator[dict[str, str]]:
    """Joins each commit's parts as the manual says, and notes those of large ones."""
    held: list[Entry] = []
    for event in parts:
        if event.get("event") == "commit":
            part = json.loads(event["data"])
            about = {"event_id": event["id"], "bytes": len(event["data"])}
            held = [*(held if "part" in part else []), part | about]
            if part.get("more"):
                event = {}
            elif "part" in part or len(event["data"]) > 1 << 20:
                lists = {n: [it for p in held for it in p.pop(n)] for n in LISTS if n in part}
                whole = {n: v for n, v in held[0].items() if n not in ("more", *about)}
                event = event | {"data": json.dumps(whole | lists)}
                large.append(held)
        yield event


class Follower:
    kind = "feed"
    # So many of its connections ask for large commits in parts.
    parts_share = 0.5
    stays_s: tuple[float, ...] = (2, 10, 60)

    def __init__(self, wire: Wire, volumes: list[str], detail: str, seed: str) -> None:
        self.wire = wire
        self.detail = detail
        self.cursors = dict.fromkeys(volumes, 0)
        self.rng = random.Random(seed)

    def has_reached(self, heads: dict[str, int]) -> bool:
        return all(self.cursors.get(volume, 0) >= head for volume, head in heads.items())

    def connect(self, is_done: Callable[[], bool]) -> Entry:
        """Follows on one connection, until it ends or the follower chooses to move."""
        node = self.rng.choice(self.wire.target.nodes)
        path, headers = self._request()
        seen: Entry = {"t0": time.monotonic(), "status": NO_ANSWER, "answer": {}, "events": []}
        seen |= self._about()
        leave_at = time.monotonic() + self.rng.choice(self.stays_s)
        if in_parts := self.rng.random() < self.parts_share:
            path, seen["large"] = f"{path}&parts=true", []
        try:
            with self.wire.open(node, path, seen, headers=headers) as response:
                if response.status != 200:
                    seen |= {"answer": parse("feed", response, response.read())}
                    seen["status"] = response.status
                else:
                    seen["status"] = 200
                    stream = events(response)
                    for event in joined(stream, seen["large"]) if in_parts else stream:
                        self._take(event, seen)
                        if is_done() or time.monotonic() > leave_at:
                            break
        except (OSError, HTTPException) as error:
            seen["failure"] = repr(error)
        seen["t1"] = time.monotonic()
        self.wire.journal.add(self.kind, node=node, detail=self.detail, **seen)
        time.sleep(0.1)
        return seen

    def _about(self) -> Entry:
        return {"cursors": dict(self.cursors)}

    def _by_prefix(self, prefix: str) -> str:
        cursors = ",".join(f"{name}:{lsn}" for name, lsn in self.cursors.items() if lsn)
        return f"/v1/feed?prefix={prefix}" + (f"&volume={cursors}" if cursors else "")

    def _request(self) -> tuple[str, dict[str, str]]:
        detail = "" if self.detail == "numbers" else f"&{self.detail}=true"
        if len(self.cursors) > 1:
            return self._by_prefix(self.wire.target.prefix) + detail, {}
        [(volume, cursor)] = self.cursors.items()
        path = f"/v1/volumes/{volume}/feed?after="
        if self.rng.random() < 0.5:
            return f"{path}0{detail}", {"Last-Event-ID": str(cursor)}
        return f"{path}{cursor}{detail}", {}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        if event.get("event") == "error":
            seen["ended"] = json.loads(event["data"])
        elif event.get("event") == "commit":
            commit = json.loads(event["data"])
            for page in commit["pages"]:
                if "data" in page:
                    page["data"] = digest(base64.b64decode(page["data"]))
            seen["events"].append(commit | {"event_id": event.get("id"), "at": time.monotonic()})
            self.cursors[commit["volume"]] = commit["lsn"]


class PrefixFollower(Follower):
    """Follows the tills. It stays, so that no reconnection hides one that fails to join."""

    stays_s: tuple[float, ...] = (math.inf,)

    def __init__(self, wire: Wire, seed: str) -> None:
        super().__init__(wire, [], "pages", seed)

    def _about(self) -> Entry:
        return super()._about() | {"prefix": self.wire.target.tills}

    def _request(self) -> tuple[str, dict[str, str]]:
        return self._by_prefix(self.wire.target.tills) + "&pages=true", {}


class Consumer(PrefixFollower):
    """Follows the tills as the consumer `reader`, and so starts from the cursors in the bucket."""

    stays_s: tuple[float, ...] = (1, 3, 10)

    def _about(self) -> Entry:
        return super()._about() | {"cursors": {}, "consumer": "reader"}

    def _request(self) -> tuple[str, dict[str, str]]:
        target = self.wire.target
        return f"/v1/feed?consumer={target.prefix}reader&prefix={target.tills}&pages=true", {}

    def _take(self, event: dict[str, str], seen: Entry) -> None:
        if event.get("event") == "started":
            seen |= {"cursors": json.loads(event["data"])["cursors"], "started": time.monotonic()}
            self.cursors = dict(seen["cursors"])
        super()._take(event, seen)


def follow_to_head(follower: Follower, user: User, volumes: list[str]) -> None:
    heads, deadline = current_heads(user, volumes), time.monotonic() + RECOVERY_S

    def is_done() -> bool:
        return follower.has_reached(heads) or time.monotonic() > deadline

    while not is_done():
        follower.connect(is_done)
    user.wire.journal.add("followed", cursors=follower.cursors, heads=heads)
