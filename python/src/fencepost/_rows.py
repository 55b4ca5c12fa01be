"""What a commit did to the tables of an SQLite database."""

from collections.abc import Sequence
from dataclasses import dataclass, field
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
    """A table's `CREATE TABLE` statement before and after a commit, or None where it has none.

    Apply the other fields to a copy before the commit's rows, which leave out what they say.
    """

    table: str
    before: str | None
    after: str | None
    renamed_from: str | None = None
    dropped_columns: tuple[str, ...] = ()
    renamed_columns: dict[str, str] = field(default_factory=dict, hash=False)
    added_columns: dict[str, Value] = field(default_factory=dict, hash=False)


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
    return [
        SchemaChange(
            table=change.table,
            before=change.before or None,
            after=change.after or None,
            renamed_from=change.renamed_from if change.HasField("renamed_from") else None,
            dropped_columns=tuple(change.dropped_columns),
            renamed_columns={each.before: each.after for each in change.renamed_columns},
            added_columns={each.name: _value(each.value) for each in change.added_columns},
        )
        for change in rows.schema
    ]


def _value(value: pb.Value) -> Value:
    kind = value.WhichOneof("kind")
    if kind == "invalid_text":
        return value.invalid_text.decode(errors="surrogateescape")
    return getattr(value, kind) if kind else None
