"""Two ways to run SQL on a volume: the SQLite extension, and SQL over HTTP."""

import base64
import random
import sqlite3
from collections.abc import Sequence
from contextlib import closing, suppress
from itertools import takewhile
from typing import Any
from urllib.parse import urlencode

from .record import Entry
from .wire import NO_ANSWER, NOT_SENT, Wire

Rows = list[list[Any]]
# Its text, or its text and the values to bind.
Statement = str | tuple[str, list[Any]]
# The codes after which a commit may yet appear.
UNKNOWN = ("SQLITE_IOERR_COMMIT_ATOMIC", "OUTCOME_UNKNOWN", "NO_ANSWER")


class Failure(Exception):
    def __init__(self, code: str, message: str, body: Entry | None = None) -> None:
        super().__init__(message)
        self.code, self.body = code, body or {}
        # The rows that the statements before the failure gave.
        self.results: list[Rows] = []


def bound(statement: Statement) -> tuple[str, list[Any]]:
    return (statement, []) if isinstance(statement, str) else statement


def load_extension(path: str) -> None:
    with closing(sqlite3.connect(":memory:")) as loader:
        loader.enable_load_extension(True)
        loader.load_extension(path)


class Extension:
    """One connection, which stays open whatever fails, and so keeps its pages."""

    way = "extension"

    def __init__(self, wire: Wire, volume: str, nodes: list[str], **options: object) -> None:
        options |= {"token": wire.target.token, "ca_file": wire.target.ca_file}
        given = {name: value for name, value in options.items() if value is not None}
        query = urlencode({"node": ",".join(nodes), "timeout": 8, **given}, safe=":/,")
        self._uri = f"file:{volume}?vfs=fencepost&{query}"
        self._db: sqlite3.Connection | None = None
        self.sees_unsaved = "unsaved" in given

    def run(self, statements: Sequence[Statement], is_last: bool) -> tuple[list[Rows], int | None]:
        """The rows of each statement and, at a transaction's end, its LSN."""
        results: list[Rows] = []
        try:
            self._db = self._db or sqlite3.connect(self._uri, uri=True, isolation_level=None)
            for statement in statements:
                results.append([list(row) for row in self._db.execute(*bound(statement))])
            if statements[-1] == "ROLLBACK":
                self._confirm(self._db)
        except sqlite3.Error as error:
            failure = self._roll_back(error)
            failure.results = results
            raise failure from error
        if not is_last:
            return results, None
        return results, self._db.execute("SELECT fencepost_lsn()").fetchone()[0]

    def _confirm(self, db: sqlite3.Connection) -> None:
        """No rollback can fail, so one that has opted in to unsaved commits must ask. The next
        statement tells whether what was read has been lost. By default nothing read is lost."""
        if self.sees_unsaved:
            db.execute("SELECT max(number) FROM sales").fetchall()

    def _roll_back(self, error: sqlite3.Error) -> Failure:
        failure = Failure(error.sqlite_errorname, str(error))
        if self._db:
            with suppress(sqlite3.Error):
                cause = self._db.execute("SELECT fencepost_error()").fetchone()[0]
                failure = Failure(failure.code, f"{error}: {cause}")
            try:
                self._db.rollback()
                self._db.execute("PRAGMA fencepost_resume")
                if failure.code.startswith("SQLITE_CONSTRAINT"):
                    self._confirm(self._db)
            except sqlite3.Error as later:
                return Failure(later.sqlite_errorname, f"{later}, after {failure}")
        return failure

    def close(self) -> None:
        if self._db:
            self._db.close()


class Http:
    """A stream of Hrana 3. Now and then one of its requests goes to another node."""

    way = "http"

    def __init__(
        self, wire: Wire, volume: str, rng: random.Random, unsaved: bool = False, at: object = None
    ) -> None:
        self._state = f"{volume}/at/{at}" if at else volume
        self.wire, self.volume, self.rng, self.sees_unsaved = wire, volume, rng, unsaved
        self._node = rng.choice(wire.target.nodes)
        self._baton: str | None = None

    def run(self, statements: Sequence[Statement], is_last: bool) -> tuple[list[Rows], int | None]:
        """Each statement runs if the one before it worked. A failure rolls back."""
        steps: list[Entry] = [
            {"stmt": {"sql": sql, "args": list(map(cell_of, values))}}
            for sql, values in map(bound, (*statements, "ROLLBACK"))
        ]
        for before, step in enumerate(steps[1:]):
            step["condition"] = {"type": "ok", "step": before}
        either = {"type": "or", "conds": [steps[-1]["condition"], {"type": "is_autocommit"}]}
        steps[-1]["condition"] = {"type": "not", "cond": either}
        batch = {"type": "batch", "batch": {"steps": steps}}
        answer = self._post([batch, {"type": "close"}] if is_last else [batch])
        [outcome, *_] = answer["results"]
        result = outcome.get("response", {}).get("result", {})
        done = takewhile(bool, result.get("step_results", [])[:-1])
        results = [[list(map(value_of, row)) for row in step["rows"]] for step in done]
        for error in reversed([outcome.get("error"), *result.get("step_errors", [])]):
            if error:
                self._baton = None
                failure = Failure(error["code"], error["message"])
                failure.results = results
                raise failure
        return results, answer["lsn"]

    def _post(self, requests: list[Entry]) -> Entry:
        if self.rng.random() < 0.2:
            self._node = self.rng.choice(self.wire.target.nodes)
        path = f"/v1/volumes/{self._state}/sql/{'unsaved/' * self.sees_unsaved}v3/pipeline"
        body = {"baton": self._baton, "requests": requests}
        sent = self.wire.call("sql", self._node, path, "POST", body, volume=self.volume)
        answer: Entry = sent["answer"]
        self._baton = answer.get("baton")
        # On a stream that goes on, a refusal has the status 200.
        if sent["status"] != 200 or "code" in answer:
            self._baton = None
            self._node = self.rng.choice(self.wire.target.nodes)
            silence = {NO_ANSWER: "NO_ANSWER", NOT_SENT: "NOT_SENT"}.get(sent["status"])
            code = silence or answer.get("code", "NO_CODE")
            raise Failure(code, answer.get("message", ""), answer)
        return answer

    def close(self) -> None:
        """Every transaction has closed its stream."""


def cell_of(value: Any) -> Entry:
    if isinstance(value, bytes):
        return {"type": "blob", "base64": base64.b64encode(value).decode()}
    if isinstance(value, int):
        return {"type": "integer", "value": str(value)}
    kind = {float: "float", str: "text"}.get(type(value))
    return {"type": kind, "value": value} if kind else {"type": "null"}


def value_of(cell: Entry) -> Any:
    if cell["type"] == "blob":
        # Hrana's base64 may lack its padding.
        return base64.b64decode(cell["base64"] + "==")
    return int(cell["value"]) if cell["type"] == "integer" else cell.get("value")
