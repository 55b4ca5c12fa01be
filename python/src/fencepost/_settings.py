"""Which nodes to ask, and with what proof. Each kind of client names its own `invalid` error."""

import os
import re
from collections.abc import Iterable
from pathlib import Path

_DEFAULT_NODE = "http://127.0.0.1:7400"
_URL = re.compile(r"((?P<scheme>https?)://)?(?P<host>[\w.-]+|\[[\da-f:.]+\])(:(?P<port>\d+))?/*")


def listed(items: str | Iterable[str]) -> list[str]:
    """A string may hold several, with commas between."""
    if isinstance(items, str):
        return [item.strip() for item in items.split(",") if item.strip()]
    return list(items)


def resolve(
    nodes: str | Iterable[str] | None,
    token: str | None,
    ca_file: str | os.PathLike[str] | None,
    invalid: type[Exception],
) -> tuple[list[str], str, bytes | None]:
    """The URLs, the token and the authorities. The commands' variables fill in what is missing."""
    if nodes is None:
        nodes = os.environ.get("FENCEPOST_NODE", "").strip() or _DEFAULT_NODE
    urls = [url.strip() for url in listed(nodes) if url.strip()]
    if not urls:
        raise invalid(f"name at least one node, such as {_DEFAULT_NODE}")
    token = (token or os.environ.get("FENCEPOST_TOKEN", "")).strip()
    if not (token.isascii() and token.isprintable()):
        raise invalid("the token has a line break or another stray character in it")
    ca_file = ca_file or os.environ.get("FENCEPOST_CA_FILE", "").strip()
    return urls, token, Path(ca_file).read_bytes() if ca_file else None


def address_of(url: str, invalid: type[Exception]) -> tuple[bool, str]:
    """Whether the node speaks TLS, and its HOST:PORT."""
    found = _URL.fullmatch(url.lower())
    if not found or int(found["port"] or 0) > 65535:
        raise invalid(f"a node is named http://HOST:PORT or https://HOST:PORT; got {url!r}")
    is_secure = found["scheme"] == "https"
    return is_secure, f"{found['host']}:{found['port'] or (443 if is_secure else 80)}"
