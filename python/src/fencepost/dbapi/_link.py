"""One request at a time to one of a volume's nodes, and the choice of that node."""

import json
import logging
import os
import secrets
import selectors
import ssl
import time
from collections.abc import Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import lru_cache
from http.client import HTTPConnection, HTTPException, HTTPSConnection
from typing import Any, NamedTuple

from .._settings import address_of
from ._errors import InterfaceError
from ._values import Outcome, rows_of, statement

# A node answers within 10 s, whatever has failed behind it.
_SILENCE_MAX_S = 12.0
_CONNECT_TIME_MAX_S = 3.0
_PROBE_GAP_S, _PROBE_TIME_MAX_S = 1.0, 2.0
_PIECE_BYTES = 64 << 10
# The default one would cost three more system calls for each request.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)
# A node that has failed is not chosen again for this long, unless the others fail too.
_SHUN_S = 30.0
# A node looks for an id among the commits after its LSN. It remembers those of about a minute at
# a busy volume's full rate, and would have to read older ones.
_LSN_AGE_MAX_S = 30.0
_NEW_ID = statement("SELECT fencepost_new_id()")

NO_ANSWER = "NO_ANSWER"
# After these the node may be at fault, so the next request goes to another.
_OF_A_NODE = (NO_ANSWER, "UNAVAILABLE", "OUTCOME_UNKNOWN", "OVERLOADED")
_TRANSIENT = (*_OF_A_NODE, "SQLITE_BUSY", "STREAM_EXPIRED")

log = logging.getLogger("fencepost")


class Refusal(Exception):
    """A whole request has failed, and its transaction cannot go on."""

    # That of the commit, for `ALREADY_SAVED`.
    lsn = 0
    # The one with which the stream goes on, if the node gave any.
    baton: str | None = None
    took_s = 0.0

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        self.is_transient = code in _TRANSIENT


class Answer(NamedTuple):
    baton: str | None
    # One for each statement that ran.
    outcomes: list[Outcome]
    lsn: int | None
    # Of the request and the answer together.
    bytes: int


@dataclass
class _Knowledge:
    """What a process's connections to one volume share, so that a new one starts well."""

    node: int
    failed_at: list[float]
    lsn: int = 0
    lsn_seen_at: float = -float("inf")


@lru_cache(maxsize=4096)
def _knowledge(addresses: tuple[str, ...], path: str) -> _Knowledge:
    return _Knowledge(0, [-float("inf")] * len(addresses))


@lru_cache(maxsize=16)
def _tls(authorities: bytes | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cadata=authorities.decode() if authorities else None)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise InterfaceError(f"the authority's file has no certificate in PEM: {error}") from None


class Link:
    def __init__(
        self, urls: Sequence[str], token: str, authorities: bytes | None, path: str
    ) -> None:
        nodes = [address_of(url, InterfaceError) for url in urls]
        self._addresses = tuple(address for _, address in nodes)
        self._contexts = [_tls(authorities) if is_secure else None for is_secure, _ in nodes]
        self._path = path
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._known = _knowledge(self._addresses, path)
        self._http: HTTPConnection | None = None
        self._node = self._pid = 0
        self._distrusted: set[int] = set()

    def copy(self) -> "Link":
        """The same nodes, on a connection of its own."""
        other = object.__new__(Link)
        vars(other).update(vars(self), _http=None)
        return other

    def close(self) -> None:
        http, self._http = self._http, None
        if http:
            http.close()

    def new_id(self) -> str:
        """An id for a transaction. It takes a request only if no recent answer had an LSN."""
        if time.monotonic() - self._known.lsn_seen_at < _LSN_AGE_MAX_S:
            return f"{self._known.lsn}-{secrets.token_hex(16)}"
        [result] = self.send(None, [_NEW_ID]).outcomes
        if "code" in result:
            raise Refusal(result["code"], result["message"])
        id: str = rows_of(result)[0][0]
        return id

    def send(self, baton: str | None, statements: Sequence[bytes], needs: int = -1) -> Answer:
        """Runs statements up to the first that fails. With `needs`, only the step of that index
        must succeed for those after it to run."""
        steps = [b'{"stmt":%b}' % statements[0]]
        for before, it in enumerate(statements[1:]):
            step = before if needs < 0 else min(before, needs)
            steps.append(b'{"condition":{"type":"ok","step":%d},"stmt":%b}' % (step, it))
        body = b'{"baton":%b,"requests":[{"type":"batch","batch":{"steps":[%b]}}]}' % (
            b'"%b"' % baton.encode() if baton else b"null",
            b",".join(steps),
        )
        sent_at = time.monotonic()
        try:
            return self._exchange(body)
        except Refusal as refusal:
            refusal.took_s = time.monotonic() - sent_at
            # The volume may have been put back to before that LSN.
            self._known.lsn_seen_at = -float("inf")
            if refusal.code in _OF_A_NODE:
                self._leave(refusal)
            raise

    def _exchange(self, body: bytes) -> Answer:
        status, text, lsn, home = self._post(body)
        try:
            answer = json.loads(text)
            if "error" in answer:
                raise _refusal(answer)
            done = answer["results"][0]["response"]["result"]
            pairs = zip(done["step_results"], done["step_errors"], strict=True)
            outcomes = [result or error for result, error in pairs if result or error]
        except (ValueError, LookupError, TypeError, AttributeError):
            message = f"{self._addresses[self._node]} does not answer as a node does: {status}"
            refusal = Refusal(NO_ANSWER, f"{message} {text[:200].decode(errors='replace')!r}")
            # A proxy that finds fault with the request would do so again.
            refusal.is_transient = not 300 <= status < 500 or status in (408, 429)
            raise refusal from None
        if (last := outcomes[-1]).get("code") in ("STREAM_EXPIRED", "OUTCOME_UNKNOWN"):
            raise Refusal(last["code"], last["message"])
        if lsn:
            self._known.lsn, self._known.lsn_seen_at = int(lsn), time.monotonic()
        if home != self._addresses[self._known.node] and home in self._addresses:
            self._prefer(self._addresses.index(home))
        return Answer(answer["baton"], outcomes, int(lsn) if lsn else None, len(body) + len(text))

    def _post(self, body: bytes) -> tuple[int, bytes, str | None, str | None]:
        # A forked process must not read its parent's answers.
        if self._node != self._known.node or self._pid != os.getpid():
            self.close()
        # It is kept only after a whole answer, so that no interrupt can leave one unread.
        http, self._http = self._http, None
        try:
            http = http if http and http.sock else self._connect()
            # The limit on silence holds for each piece, so a slow link can carry a large request.
            pieces = (body[at : at + _PIECE_BYTES] for at in range(0, len(body), _PIECE_BYTES))
            http.request(
                "POST", self._path, pieces, {**self._headers, "Content-Length": str(len(body))}
            )
            self._await_answer(http)
            response = http.getresponse()
            text = response.read()
            self._http = http
        except (OSError, HTTPException) as error:
            raise self._no_answer(error) from None
        finally:
            if http and not self._http:
                http.close()
        header = response.headers.get
        return response.status, text, header("Fencepost-Lsn"), header("Fencepost-Home")

    def _connect(self) -> HTTPConnection:
        self._node, self._pid = self._known.node, os.getpid()
        http = self._http_to_node(_CONNECT_TIME_MAX_S)
        http.connect()
        http.sock.settimeout(_SILENCE_MAX_S)
        return http

    def _http_to_node(self, timeout_s: float) -> HTTPConnection:
        address, context = self._addresses[self._node], self._contexts[self._node]
        if context:
            return HTTPSConnection(address, timeout=timeout_s, context=context)
        return HTTPConnection(address, timeout=timeout_s)

    def _await_answer(self, http: HTTPConnection) -> None:
        """A probe tells a node that is frozen or cut off from one whose request must wait."""
        deadline = time.monotonic() + _SILENCE_MAX_S
        with _Selector() as selector:
            selector.register(http.sock, selectors.EVENT_READ)
            while not selector.select(_PROBE_GAP_S):
                if time.monotonic() > deadline or not (self._lives() or selector.select(0)):
                    raise TimeoutError("it is silent")

    def _lives(self) -> bool:
        with closing(self._http_to_node(_PROBE_TIME_MAX_S)) as http:
            try:
                http.request("GET", "/healthz")
                http.getresponse().close()
            except (OSError, HTTPException) as error:
                # A node that is stopping takes no connections, but still answers its requests.
                return not isinstance(error, TimeoutError)
        return True

    def _no_answer(self, error: Exception) -> Refusal:
        message = f"no answer from {self._addresses[self._node]}: {error!s}"
        refusal = Refusal(NO_ANSWER, message)
        if isinstance(error, ssl.SSLCertVerificationError):
            self._distrusted.add(self._node)
            refusal = Refusal(NO_ANSWER, f"{message}; give the cluster's authority as `ca_file`")
            refusal.is_transient = len(self._distrusted) < len(self._addresses)
        return refusal

    def _leave(self, why: Refusal) -> None:
        known, count = self._known, len(self._addresses)
        log.info("%s failed: %s", self._addresses[self._node], why)
        known.failed_at[self._node] = time.monotonic()
        if known.node == self._node:
            known.node = min(range(count), key=known.failed_at.__getitem__)

    def _prefer(self, home: int) -> None:
        """Asking the volume's home saves a hop."""
        if time.monotonic() - self._known.failed_at[home] > _SHUN_S:
            self._known.node = home


def _refusal(body: dict[str, Any]) -> Refusal:
    """Raises `KeyError` unless the body is a node's."""
    refusal = Refusal(body["code"], body["message"])
    refusal.lsn, refusal.baton = body.get("lsn", 0), body.get("baton")
    # That node's memory is full, as opposed to the request being too large.
    refusal.is_transient |= body["error"] == "overloaded"
    return refusal
