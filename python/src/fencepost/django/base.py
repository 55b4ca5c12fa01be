"""The connection. Django loads the module of this name."""

import datetime
import sys
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import lru_cache
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import Error, ProgrammingError
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.base.client import BaseDatabaseClient
from django.db.backends.sqlite3 import base, features, schema
from django.utils.asyncio import async_unsafe
from django.utils.dateparse import parse_date, parse_datetime, parse_time

from .. import dbapi
from .._settings import listed
from ..dbapi._connection import checked_mode
from ..dbapi._values import Outcome, Row
from .creation import DatabaseCreation
from .operations import DatabaseOperations

_OPTIONS = {"ca_file": "ca_file", "timeout": "timeout", "transaction_mode": "mode", "at": "at"}
# By a column's declared type, as raw queries get them from Django's own backend.
_CONVERTERS: dict[str, Callable[[Any], object]] = {
    "bool": lambda value: value == 1,
    "date": lambda value: parse_date(str(value)),
    "time": lambda value: parse_time(str(value)),
    "datetime": lambda value: parse_datetime(str(value)),
    "timestamp": lambda value: parse_datetime(str(value)),
}


class Cursor(dbapi.Cursor):
    """It takes Django's `%s` and `%(name)s`."""

    def execute(self, sql: str, parameters: Any = None) -> dbapi.Cursor:
        if parameters is None:
            return super().execute(sql)
        return super().execute(_with_marks(sql, parameters), parameters)

    def executemany(self, sql: str, rows: Iterable[Any]) -> dbapi.Cursor:
        rows = list(rows)
        return super().executemany(_with_marks(sql, rows[0] if rows else ()), rows)

    def _rows_of(self, result: Outcome) -> list[Row]:
        rows = super()._rows_of(result)
        converters = [_converter(column["decltype"]) for column in result["cols"]]
        if not any(converters):
            return rows
        return [
            tuple([it if it is None or not to else to(it) for to, it in pairs])
            for pairs in (zip(converters, row, strict=True) for row in rows)
        ]


def _with_marks(sql: str, parameters: Any) -> str:
    names = list(parameters) if isinstance(parameters, Mapping) else None
    return str(base.SQLiteCursorWrapper.convert_query(None, sql, param_names=names))


@lru_cache(maxsize=256)
def _converter(declared: str | None) -> Callable[[Any], object] | None:
    return _CONVERTERS.get((declared or "").lower().replace("(", " ").partition(" ")[0])


class DatabaseFeatures(features.DatabaseFeatures):
    # Django's own would ask the local SQLite, or begin a transaction to find out.
    can_alter_table_drop_column = can_return_columns_from_insert = supports_json_field = True
    test_db_allows_multiple_connections = True
    supports_regex_backreferencing = False


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    def __exit__(self, *error: Any) -> None:
        """Django's own checks the keys even after an error, and is then left inside `atomic`."""
        end = super(schema.DatabaseSchemaEditor, self).__exit__
        try:
            try:
                if error[0] is None:
                    self.connection.check_constraints()
            except BaseException as failure:
                end(type(failure), failure, failure.__traceback__)
                raise
            end(*error)
        finally:
            if not self.connection.in_atomic_block:
                self.connection.enable_constraint_checking()


class DatabaseClient(BaseDatabaseClient):
    executable_name = "fencepost"

    @classmethod
    def settings_to_cmd_args_env(
        cls, settings: dict[str, Any], parameters: list[str]
    ) -> tuple[list[str], dict[str, str]]:
        options = settings["OPTIONS"]
        at, mode = options.get("at"), options.get("transaction_mode") or ""
        if at is None and mode.upper() == "READONLY":
            raise ImproperlyConfigured(
                "the shell has no mode READONLY; run `fencepost sql` with a token that only reads"
            )
        at = at.isoformat() if isinstance(at, datetime.datetime) else at
        state = [] if at is None else ["--lsn" if str(at).isdigit() else "--time", str(at)]
        variables = {
            "FENCEPOST_NODE": ",".join(_nodes(settings) or ()),
            "FENCEPOST_TOKEN": settings["PASSWORD"],
            "FENCEPOST_CA_FILE": options.get("ca_file"),
        }
        command = [cls.executable_name, "sql", settings["NAME"], *state, *parameters]
        return command, {name: str(value) for name, value in variables.items() if value}


def _nodes(settings: dict[str, Any]) -> list[str] | None:
    port = f":{settings['PORT']}" if settings["PORT"] else ""
    return [host + port for host in listed(settings["HOST"] or "")] or None


class DatabaseWrapper(base.DatabaseWrapper):
    """`NAME` is the volume, `HOST` has the nodes' URLs, and `PASSWORD` is the token."""

    display_name = "Fencepost"
    Database = dbapi
    SchemaEditorClass = DatabaseSchemaEditor
    client_class = DatabaseClient
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations

    def get_connection_params(self) -> dict[str, Any]:
        settings = self.settings_dict
        if unknown := settings["OPTIONS"].keys() - _OPTIONS.keys():
            raise ImproperlyConfigured(
                f"the OPTIONS of the database {self.alias!r} have {min(unknown)}, but may only "
                f"have {', '.join(_OPTIONS)}"
            )
        if settings["PORT"] and not settings["HOST"]:
            raise ImproperlyConfigured(f"the database {self.alias!r} has a PORT, but no HOST")
        options = {_OPTIONS[name]: it for name, it in settings["OPTIONS"].items() if it is not None}
        try:
            # Each `atomic` begins in this mode, and programs read and set it.
            mode = "READONLY" if "at" in options else options.get("mode", "IMMEDIATE")
            self.transaction_mode = checked_mode(mode)
        except dbapi.InterfaceError as error:
            raise self._misconfigured(error) from None
        place = {"volume": settings["NAME"], "nodes": _nodes(settings)}
        return {**place, "token": settings["PASSWORD"], **options}

    @async_unsafe
    def get_new_connection(self, conn_params: dict[str, Any]) -> dbapi.Connection:
        try:
            return dbapi.connect(**conn_params)
        except dbapi.InterfaceError as error:
            raise self._misconfigured(error) from None

    def _misconfigured(self, error: Exception) -> Exception:
        misconfigured: Exception = ImproperlyConfigured(f"the database {self.alias!r}: {error}")
        return misconfigured

    def _start_transaction_under_autocommit(self) -> None:
        """If `atomic` fails here, it never ends the transaction, and later writes would join it."""
        was_open = self.connection.in_transaction
        # Django leaves this set if a hook raises, and this transaction would pass for committed.
        self.run_commit_hooks_on_set_autocommit_on = False
        try:
            super()._start_transaction_under_autocommit()
        except BaseException:
            if not was_open:
                self.connection.rollback()
            raise

    def disable_constraint_checking(self) -> bool:
        """Django tries this inside `atomic` too, and goes by the result."""
        with suppress(ProgrammingError):
            return bool(super().disable_constraint_checking())
        return False

    def enable_constraint_checking(self) -> None:
        """Inside `atomic` they were off before it, as when a migration loads a fixture."""
        if not self.in_atomic_block:
            super().enable_constraint_checking()

    def create_cursor(self, name: str | None = None) -> Cursor:
        self.connection._check_open()
        return Cursor(self.connection)

    def _set_autocommit(self, autocommit: bool) -> None:
        # `atomic` ends with this call. If its commit raised no `DatabaseError`, as at a time limit,
        # it has not rolled back.
        ends_atomic = autocommit and self.connection.autocommit and not self.autocommit
        is_committed = self.run_commit_hooks_on_set_autocommit_on
        if ends_atomic and not is_committed and sys.exc_info()[1]:
            self.connection.rollback()
            self.run_on_commit: list[object] = []
        with self.wrap_database_errors:
            self.connection.autocommit = autocommit

    def _savepoint_allowed(self) -> bool:
        return bool(BaseDatabaseWrapper._savepoint_allowed(self))

    def _savepoint_rollback(self, sid: str) -> None:
        self._end_savepoint(super()._savepoint_rollback, sid)

    def _savepoint_commit(self, sid: str) -> None:
        self._end_savepoint(super()._savepoint_commit, sid)

    def _end_savepoint(self, end: Callable[[str], None], sid: str) -> None:
        """Leaves a failed transaction's error to its next statement, or to its commit.

        Django would hide it, and then roll the outer block back as if that had succeeded.
        """
        try:
            end(sid)
        except Error:
            if not self.connection.has_failed:
                raise

    def is_usable(self) -> bool:
        """The driver finds a working node by itself."""
        return not self.connection.closed

    def is_in_memory_db(self) -> bool:
        return False
