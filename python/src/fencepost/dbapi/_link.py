"""One request at a time to one of a volume's nodes, and the choice of that node."""

import json
import logging
import os
import re
import secrets
import selectors
import ssl
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from functools import lru_cache, partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlencode

from .._settings import address_of
from .._signals import is_from_a_handler
from ._errors import InterfaceError
from ._values import Outcome, rows_of, statement

# A node answers within 10 s, whatever has failed behind it, unless it runs a report.
_SILENCE_MAX_S = 12.0
_CONNECT_TIME_MAX_S = 3.0
_PROBE_GAP_S, _PROBE_TIME_MAX_S = 1.0, 2.0
_SILENT = re.compile(rb'"is_silent": *true')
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
# What a node may give as an answer's `error`.
_KINDS = (
    *("already_saved", "conflict", "damaged", "diverged", "expired", "forbidden", "invalid"),
    *("malformed_database", "no_such_lsn", "no_such_page", "no_such_volume", "not_a_database"),
    *("outcome_unknown", "overloaded", "too_large", "unauthenticated", "unavailable"),
)
# A node's answer that is not as expected raises one of these as it is read.
_MALFORMED = (ValueError, LookupError, TypeError, AttributeError)
_OF_PROTOCOLS = (HTTPException, ssl.SSLError)

log = logging.getLogger("fencepost")

T = TypeVar("T")
# It gets an answer's JSON, its head and its size.
_Reader = Callable[[Any, HTTPResponse, int], T]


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
        # Whether the request may have failed on its way, so that a node still has the transaction.
        self.may_spare_the_stream = code in _OF_A_NODE


class Answer(NamedTuple):
    baton: str | None
    # One for each statement that ran.
    outcomes: list[Outcome]
    lsn: int | None
    # Of the request and the answer together.
    bytes: int


class Objections(NamedTuple):
    # By an operator.
    is_ended: bool
    # Its volume, since it began.
    is_deleted: bool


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
        self, urls: Sequence[str], token: str, authorities: bytes | None, volume: str, route: str
    ) -> None:
        nodes = [address_of(url, InterfaceError) for url in urls]
        self._addresses = tuple(address for _, address in nodes)
        self._contexts = [_tls(authorities) if is_secure else None for is_secure, _ in nodes]
        self._volume_path = f"/v1/volumes/{volume}"
        self._path = f"{self._volume_path}/{route}/v3/pipeline"
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._known = _knowledge(self._addresses, self._path)
        self._http: HTTPConnection | None = None
        self._node = self._pid = 0
        # How the node at the other end of that connection has named itself.
        self._peer: str | None = None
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

    def objections(self, baton: str, writes: bool) -> Objections:
        """To a replay of that baton's transaction."""
        query = urlencode({"baton": baton, "writes": str(writes).lower()})

        def read(answer: Any, *_: object) -> Objections:
            return Objections(answer["is_ended"], answer["is_deleted"])

        try:
            return self._exchange(f"{self._volume_path}/replay?{query}", b"", read, 0)
        except Refusal as refusal:
            # A node of an earlier release has no such route, and keeps no such record.
            if refusal.code != "INVALID":
                raise
            return Objections(is_ended=False, is_deleted=False)

    def send(
        self,
        baton: str | None,
        statements: Sequence[bytes],
        needed: int | None = None,
        wait_s: float = 0,
    ) -> Answer:
        """Runs statements up to the first that fails. With `needed`, only so many of the first
        must succeed for the rest to run. A living node gets at least `wait_s` to answer."""
        steps = []
        for index, it in enumerate(statements):
            before = (index if needed is None else min(index, needed)) - 1
            condition = b'"condition":{"type":"ok","step":%d},' % before if before >= 0 else b""
            steps.append(b'{%b"stmt":%b}' % (condition, it))
        body = b'{"baton":%b,"requests":[{"type":"batch","batch":{"steps":[%b]}}]}' % (
            b'"%b"' % baton.encode() if baton else b"null",
            b",".join(steps),
        )
        read = partial(self._answer, len(body))
        return self._exchange(self._path, body, read, wait_s)

    def _exchange(self, path: str, body: bytes, read: _Reader[T], wait_s: float) -> T:
        sent_at = time.monotonic()
        try:
            return self._understand(*self._request(path, body, wait_s), read)
        except Refusal as refusal:
            refusal.took_s = time.monotonic() - sent_at
            # The volume may have been put back to before that LSN.
            self._known.lsn_seen_at = -float("inf")
            if refusal.code in _OF_A_NODE:
                self._leave(refusal)
            raise

    def _understand(self, response: HTTPResponse, text: bytes, read: _Reader[T]) -> T:
        try:
            answer = json.loads(text)
            if "error" in answer:
                raise _refusal(answer)
            return read(answer, response, len(text))
        except _MALFORMED as error:
            if is_from_a_handler(error):
                raise
        status = response.status
        message = f"{self._addresses[self._node]} does not answer as a node does: {status}"
        refusal = Refusal(NO_ANSWER, f"{message} {text[:200].decode(errors='replace')!r}")
        # A proxy that finds fault with the request would do so again.
        refusal.is_transient = not 300 <= status < 500 or status in (408, 429)
        raise refusal

    def _answer(self, sent: int, answer: Any, response: HTTPResponse, received: int) -> Answer:
        done = answer["results"][0]["response"]["result"]
        pairs = zip(done["step_results"], done["step_errors"], strict=True)
        outcomes = [result or error for result, error in pairs if result or error]
        if (last := outcomes[-1]).get("code") in ("STREAM_EXPIRED", "OUTCOME_UNKNOWN"):
            raise Refusal(last["code"], last["message"])
        lsn, home = response.headers.get("Fencepost-Lsn"), response.headers.get("Fencepost-Home")
        if lsn:
            self._known.lsn, self._known.lsn_seen_at = int(lsn), time.monotonic()
        if home != self._addresses[self._known.node] and home in self._addresses:
            self._prefer(self._addresses.index(home))
        return Answer(answer["baton"], outcomes, int(lsn) if lsn else None, sent + received)

    def _request(self, path: str, body: bytes, wait_s: float) -> tuple[HTTPResponse, bytes]:
        # A forked process must not read its parent's answers.
        if self._node != self._known.node or self._pid != os.getpid():
            self.close()
        # It is kept only after a whole answer, so that no interrupt can leave one unread.
        http, self._http = self._http, None
        try:
            http = http if http and http.sock else self._connect()
            # The limit on silence holds for each piece, so a slow link can carry a large request.
            pieces = (body[at : at + _PIECE_BYTES] for at in range(0, len(body), _PIECE_BYTES))
            headers = {**self._headers, "Content-Length": str(len(body))}
            http.request("POST" if body else "GET", path, pieces, headers)
            self._await_answer(http, max(wait_s, _SILENCE_MAX_S))
            response = http.getresponse()
            text = response.read()
            self._http, self._peer = http, response.headers.get("Fencepost-Node", self._peer)
        except (OSError, HTTPException) as error:
            if not _is_of_the_network(error):
                raise
            raise self._no_answer(error) from None
        finally:
            if http and not self._http:
                http.close()
        return response, text

    def _connect(self) -> HTTPConnection:
        self._node, self._pid, self._peer = self._known.node, os.getpid(), None
        http = self._http_to_node(_CONNECT_TIME_MAX_S)
        http.connect()
        http.sock.settimeout(_SILENCE_MAX_S)
        return http

    def _http_to_node(self, timeout_s: float) -> HTTPConnection:
        address, context = self._addresses[self._node], self._contexts[self._node]
        if context:
            return HTTPSConnection(address, timeout=timeout_s, context=context)
        return HTTPConnection(address, timeout=timeout_s)

    def _await_answer(self, http: HTTPConnection, wait_s: float) -> None:
        """A probe tells a node that is frozen or cut off from one whose request must wait."""
        deadline = time.monotonic() + wait_s
        with _Selector() as selector:
            selector.register(http.sock, selectors.EVENT_READ)
            while not selector.select(_PROBE_GAP_S):
                if time.monotonic() > deadline:
                    raise HTTPException(
                        f"it took over {wait_s:.0f} s; raise `timeout` for a report"
                    )
                if not (self._lives() or selector.select(0)):
                    raise HTTPException("it is silent")

    def _lives(self) -> bool:
        with closing(self._http_to_node(_PROBE_TIME_MAX_S)) as http:
            is_answered = False
            try:
                http.request("GET", "/healthz")
                http.getresponse().read()
                is_answered = True
                if self._peer:
                    # Behind a load balancer that answer may be another node's, so it asks for us.
                    http.request("GET", f"/v1/probe?node={self._peer}", headers=self._headers)
                    return not _SILENT.search(http.getresponse().read())
            except (OSError, HTTPException) as error:
                if not _is_of_the_network(error):
                    raise
                # A node that is stopping takes no connections, but still answers its requests.
                return is_answered or not isinstance(error, TimeoutError)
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
    """Raises one of `_MALFORMED` unless the body is a node's. A gateway's may have its fields."""
    kind = body["error"]
    code = body.get("code") or kind.upper()
    is_known = code == kind.upper() or code.startswith("SQLITE_") or kind == "invalid"
    if not (kind in _KINDS and is_known) and "baton" not in body:
        raise LookupError(kind)
    refusal = Refusal(code, body["message"])
    refusal.lsn, refusal.baton = body.get("lsn", 0), body.get("baton")
    # That node's memory is full, as opposed to the request being too large.
    refusal.is_transient |= body["error"] == "overloaded"
    return refusal


def _is_of_the_network(error: Exception) -> bool:
    """A program's own time limit may raise an `OSError` too, and the program must get that."""
    is_timeout = isinstance(error, TimeoutError) and str(error).endswith("timed out")
    is_plausible = is_timeout or getattr(error, "errno", None) or isinstance(error, _OF_PROTOCOLS)
    return bool(is_plausible) and not is_from_a_handler(error)
