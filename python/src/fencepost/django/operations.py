"""Where the SQL differs from that of Django's backend for SQLite."""

from collections.abc import Mapping, Sequence
from typing import Any

from django.conf import settings
from django.db import DatabaseError
from django.db.backends.sqlite3 import operations

from . import _dates, _zones
from ._sql import Sql, fill

Parameters = Sequence[object]

_REFERRERS = """
    WITH tables(name) AS (
        SELECT %s UNION
        SELECT child.name FROM tables, sqlite_schema child, pragma_foreign_key_list(child.name) link
        WHERE child.type = 'table' AND link."table" = tables.name COLLATE NOCASE
    ) SELECT name FROM tables
"""


class DatabaseOperations(operations.DatabaseOperations):
    compiler_module = "fencepost.django.compiler"

    def _local(self, sql: str, params: Parameters, zone: str | None = None) -> Sql:
        moment = _dates.whole_seconds((sql, params))
        if not (zone and settings.USE_TZ):
            return moment
        return _zones.converted(moment, self.connection.timezone_name, zone)

    def date_extract_sql(self, part: str, sql: str, params: Parameters) -> Sql:
        return _dates.extract(part, self._local(sql, params))

    def time_extract_sql(self, part: str, sql: str, params: Parameters) -> Sql:
        return _dates.extract(part, (sql, params))

    def datetime_extract_sql(self, part: str, sql: str, params: Parameters, tzname: str) -> Sql:
        return _dates.extract(part, self._local(sql, params, tzname))

    def date_trunc_sql(
        self, part: str, sql: str, params: Parameters, tzname: str | None = None
    ) -> Sql:
        return _dates.date_start(part, self._local(sql, params, tzname))

    def time_trunc_sql(
        self, part: str, sql: str, params: Parameters, tzname: str | None = None
    ) -> Sql:
        return _dates.time_start(part, self._local(sql, params, tzname))

    def datetime_trunc_sql(self, part: str, sql: str, params: Parameters, tzname: str) -> Sql:
        return _dates.datetime_start(part, self._local(sql, params, tzname))

    def datetime_cast_date_sql(self, sql: str, params: Parameters, tzname: str) -> Sql:
        return _dates.date_start("day", self._local(sql, params, tzname))

    def datetime_cast_time_sql(self, sql: str, params: Parameters, tzname: str) -> Sql:
        return _dates.time_of(self._local(sql, params, tzname), (sql, params))

    def subtract_temporals(self, internal_type: str, lhs: Sql, rhs: Sql) -> Sql:
        if internal_type == "TimeField":
            lhs, rhs = _dates.on_any_day(lhs), _dates.on_any_day(rhs)
        return fill("{a} - {b}", a=_dates.microseconds(lhs), b=_dates.microseconds(rhs))

    def combine_duration_expression(self, connector: str, sub_expressions: list[str]) -> str:
        """Only numbers come here. The compiler deals with dates and times."""
        if connector not in ("+", "-", "*", "/"):
            raise DatabaseError(f"Invalid connector for timedelta: {connector}.")
        return (" * 1.0 / " if connector == "/" else f" {connector} ").join(sub_expressions)

    def last_executed_query(self, cursor: Any, sql: str, params: Any) -> str:
        """Django's own would ask the database to quote the values, and so double the requests."""
        if isinstance(params, Mapping):
            return sql % {name: _literal(value) for name, value in params.items()}
        return sql % tuple(map(_literal, params)) if params else sql

    def _references_graph(self, table: str) -> list[str]:
        with self.connection.cursor() as cursor:
            return [name for (name,) in cursor.execute(_REFERRERS, [table]).fetchall()]


def _literal(value: object) -> str:
    if isinstance(value, (bytes, bytearray, memoryview)):
        return f"X'{value.hex().upper()}'"
    if isinstance(value, (int, float)):
        return repr(value + 0)
    return "NULL" if value is None else "'{}'".format(str(value).replace("'", "''"))
