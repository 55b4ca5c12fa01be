"""The record: a folder of JSON lines, one for each thing that was sent, answered or broken."""

import hashlib
import json
import threading
from datetime import datetime
from pathlib import Path
from typing import Any

Entry = dict[str, Any]
PAGE = 4096
ZEROS = bytes(PAGE)
RFC_3339 = "%Y-%m-%dT%H:%M:%S.%fZ"


def moment(text: str) -> datetime:
    return datetime.strptime(text if "." in text else text[:-1] + ".0Z", RFC_3339)


def digest(data: bytes) -> str:
    return hashlib.blake2b(data, digest_size=8).hexdigest()


def page_digests(data: bytes) -> list[str]:
    return [digest(data[at : at + PAGE]) for at in range(0, len(data), PAGE)]


def content(key: str, page: int, offset: int | None, length: int) -> bytes:
    """The bytes of one write. They follow from its commit's key, so the record omits them."""
    return hashlib.shake_128(f"{key} {page} {offset}".encode()).digest(length)


class Journal:
    """One process's part of a record."""

    def __init__(self, folder: Path, name: str) -> None:
        self._path = folder / f"{name}.jsonl"
        self._lock = threading.Lock()

    def add(self, kind: str, **fields: Any) -> Entry:
        entry = {"kind": kind, **fields}
        line = json.dumps(entry) + "\n"
        with self._lock, self._path.open("a") as file:
            file.write(line)
        return entry


def load(folder: Path, name: str = "*") -> list[Entry]:
    parts = sorted(folder.glob(f"{name}.jsonl"))
    return [json.loads(line) for part in parts for line in part.read_text().splitlines()]
