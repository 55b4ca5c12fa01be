"""What a commit did to the tables of an SQLite database."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

from .v1 import fencepost_pb2 as pb

Value = int | float | str | bytes | None
Origin = Literal["import", "restore", "migration", "snapshot"]
ORIGINS: dict[int, Origin] = {
    pb.ORIGIN_IMPORT: "import",
    pb.ORIGIN_RESTORE: "restore",
    pb.ORIGIN_MIGRATION: "migration",
    pb.ORIGIN_SNAPSHOT: "snapshot",
}


@dataclass(frozen=True)
class Row:
    """One row that a commit changed. `key`, `before` and `after` are values by column name."""

    table: str
    op: Literal["insert", "update", "delete"]
    key: dict[str, Value]
    before: dict[str, Value] | None
    after: dict[str, Value] | None


@dataclass(frozen=True)
class SchemaChange:
    """A table's `CREATE TABLE` statement before and after a commit, or None where it has none."""

    table: str
    before: str | None
    after: str | None


def rows_of(rows: pb.Rows) -> Sequence[Row]:
    names = [[column.name for column in each.columns] for each in rows.columns]

    def record(record: pb.Record) -> dict[str, Value]:
        return dict(zip(names[record.columns], map(_value, record.values), strict=True))

    def row(row: pb.Row) -> Row:
        before = record(row.before) if row.HasField("before") else None
        after = record(row.after) if row.HasField("after") else None
        return Row(
            table=row.table,
            op="insert" if before is None else "delete" if after is None else "update",
            key=record(row.key),
            before=before,
            after=after,
        )

    return [row(each) for each in rows.rows]


def schema_of(rows: pb.Rows) -> Sequence[SchemaChange]:
    return [SchemaChange(c.table, c.before or None, c.after or None) for c in rows.schema]


def _value(value: pb.Value) -> Value:
    kind = value.WhichOneof("kind")
    if kind == "invalid_text":
        return value.invalid_text.decode(errors="surrogateescape")
    return getattr(value, kind) if kind else None
