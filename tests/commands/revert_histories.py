"""Random shops with a noted commit and later ones, for `test_revert_random.py`.

Each row has a `tag` that no other row ever has, and that no index or key knows of. So a test can
tell rows apart where `revert` has only their keys.
"""

import itertools
import json
import random
from contextlib import closing
from dataclasses import dataclass
from typing import Any
from urllib.request import ProxyHandler, Request, build_opener

import fencepost

HTTP = build_opener(ProxyHandler({}))
NOTE = "slip"
# Each kind's first columns, and the end of its statement.
KINDS = {
    "id": ("k INTEGER PRIMARY KEY", ")"),
    "rising id": ("k INTEGER PRIMARY KEY AUTOINCREMENT", ")"),
    "text": ("k TEXT PRIMARY KEY COLLATE NOCASE", ")"),
    "clustered": ("k TEXT PRIMARY KEY", ") WITHOUT ROWID"),
    "with null": ("k, until", ", PRIMARY KEY (until, k))"),
    "no key": ("k", ")"),
}
ACTIONS = ["CASCADE", "SET NULL", "NO ACTION"]
COLUMNS = ["k", "tag", "code", "a", "b", "ref"]


@dataclass
class Table:
    name: str
    kind: str
    is_code_unique: bool
    # The table and the column to which `ref` refers.
    parent: tuple[str, str] | None
    body: str

    @property
    def has_firm_key(self) -> bool:
        """Whether its rows are known by more than their rowids."""
        return self.kind not in ("with null", "no key")


class Shop:
    """`states` has the rows before the noted commit, after it, and after each later commit."""

    def __init__(self, node: str, volume: str, seed: int) -> None:
        self.url, self.volume = f"{node}/v1/volumes/{volume}/sql/v3/pipeline", volume
        self.node = node
        self.dice, self.numbers = random.Random(seed), itertools.count(1)
        self.tables: list[Table] = []
        self.triggers: dict[str, str] = {}
        self.script: list[str] = []
        self.has_search = self.dice.random() < 0.3
        for name in "tuv"[: self.dice.randint(1, 3)]:
            self.tables.append(self.new_table(name))
        self.commit(self.definitions())
        self.commit([self.insert(it) for it in self.tables for _ in range(self.dice.randrange(7))])
        self.commit([self.delete(self.dice.choice(self.tables))])
        self.states = [self.rows()]
        # Whether the later commits change no value, and no key.
        self.is_quiet = self.dice.random() < 0.25
        is_split = self.is_quiet and all(it.has_firm_key for it in self.tables)
        for _ in range(self.dice.randint(1, 3 if is_split else 1)):
            self.commit([f"SELECT fencepost_note('{NOTE}')", *self.slip()])
        self.states.append(self.rows())
        for _ in range(self.dice.randrange(3 if self.is_quiet else 7)):
            self.go_on()
            self.states.append(self.rows())

    def send(self, statements: list[str]) -> list[Any]:
        """The rows of each. One that fails has `None`, and the others still run."""
        requests = [{"type": "execute", "stmt": {"sql": sql}} for sql in statements]
        body = json.dumps({"requests": [*requests, {"type": "close"}]}).encode()
        with HTTP.open(Request(self.url, body), timeout=60) as answer:
            results = json.load(answer)["results"][:-1]
        rows = [it.get("response", {}).get("result", {}).get("rows") for it in results]
        return [it and [[plain(value) for value in row] for row in it] for it in rows]

    def commit(self, statements: list[str]) -> None:
        self.script.append("; ".join(statements))
        assert self.send(["BEGIN", *statements, "COMMIT"])[-1] is not None

    def rows(self) -> dict[tuple[str, int], dict[str, Any]]:
        """By table and tag. `key` is what `revert` calls the row, and `parent` is a tag."""
        queries = []
        for table in self.tables:
            key = "rowid" if table.kind == "no key" else "k"
            parent = "NULL"
            if table.parent:
                parent = "(SELECT tag FROM {} WHERE {} = +c.ref)".format(*table.parent)
            queries.append(f"SELECT {', '.join(COLUMNS)}, {key}, {parent} FROM {table.name} c")
        return {
            (table.name, row[1]): dict(zip([*COLUMNS, "key", "parent"], row, strict=True))
            for table, rows in zip(self.tables, self.send(queries), strict=True)
            for row in rows
        }

    def new_table(self, name: str) -> Table:
        dice = self.dice
        kind, is_unique = dice.choice(list(KINDS)), dice.random() < 0.6
        table = Table(name, kind, is_unique, None, "")
        targets = [(it.name, "code") for it in [*self.tables, table] if it.is_code_unique]
        keyed = [it for it in [*self.tables, table] if it.has_firm_key]
        targets += [(it.name, "k") for it in keyed]
        ref = "ref"
        if targets and dice.random() < 0.7:
            table.parent = dice.choice(targets)
            ref += " REFERENCES {}({})".format(*table.parent)
            ref += f" ON DELETE {dice.choice(ACTIONS)} ON UPDATE {dice.choice(ACTIONS)}"
        unique = dice.choice(["UNIQUE", "UNIQUE", "UNIQUE ON CONFLICT REPLACE"]) * is_unique
        generated = dice.choice(["", ", g AS (a + b)", ", g AS (a - b) STORED"])
        first, end = KINDS[kind]
        table.body = f"({first}, tag, code INTEGER {unique}, a, b, {ref}{generated}{end}"
        return table

    def definitions(self) -> list[str]:
        first, last = self.tables[0].name, self.tables[-1].name
        if self.has_search:
            fill = "REPLACE INTO search(rowid, a, b) VALUES (new.tag, new.a, new.b)"
            empty = "DELETE FROM search WHERE rowid = old.tag"
            self.triggers = {
                "came": f"AFTER INSERT ON {first} BEGIN {fill}; END",
                "moved": f"AFTER UPDATE ON {first} BEGIN {empty}; {fill}; END",
                "went": f"AFTER DELETE ON {first} BEGIN {empty}; END",
            }
        if first != last and self.dice.random() < 0.3:
            tidy = f"DELETE FROM {last} WHERE tag % 3 = old.tag % 3"
            self.triggers["tidy"] = f"AFTER DELETE ON {first} BEGIN {tidy}; END"
        indexed = [it.name for it in self.tables if self.dice.random() < 0.5]
        return [
            *(f"CREATE TABLE {it.name}{it.body}" for it in self.tables),
            *(f"CREATE INDEX {it}_ref ON {it}(ref)" for it in indexed),
            *["CREATE VIRTUAL TABLE search USING fts5(a, b)"] * self.has_search,
            *(f"CREATE TRIGGER {name} {rest}" for name, rest in self.triggers.items()),
        ]

    def fresh(self) -> str:
        """A value that no row has had, and that differs from row to row."""
        return f"{next(self.numbers) * 1000} + tag"

    def some(self) -> str:
        share = self.dice.choice([1, 2, 3, 5, 5])
        return f"tag % {share} = {self.dice.randrange(share)}"

    def any_parent(self, table: Table) -> str:
        if not table.parent:
            return "NULL"
        name, column = table.parent
        return f"(SELECT {column} FROM {name} ORDER BY tag * {self.dice.randint(1, 99)} % 101)"

    def insert(self, table: Table) -> str:
        tag = next(self.numbers)
        key = "NULL" if table.kind.endswith("id") else f"'k{tag}'"
        values = f"{key}, {tag}, {tag}, {tag}, {tag}, {self.any_parent(table)}"
        return f"INSERT INTO {table.name}({', '.join(COLUMNS)}) VALUES ({values})"

    def delete(self, table: Table) -> str:
        last = f"tag = (SELECT max(tag) FROM {table.name})"
        return f"DELETE FROM {table.name} WHERE {self.dice.choice([last, self.some()])}"

    def update(self, table: Table) -> list[str]:
        name, column, where = table.name, self.dice.choice("ab"), f"WHERE {self.some()}"
        plain_update = [f"UPDATE {name} SET {column} = {self.fresh()} {where}"]
        choices = [plain_update] * 4
        choices.append([f"UPDATE {name} SET code = {self.fresh()} {where}"])
        choices.append([f"UPDATE {name} SET ref = {self.any_parent(table)} {where}"])
        # The lowest and the highest code change places.
        mirror = f"code - (SELECT min(code) + max(code) FROM {name})"
        choices.append([f"UPDATE OR ABORT {name} SET code = {it}" for it in ("-code", mirror)])
        if table.has_firm_key:
            values = ", ".join(self.fresh() if it == column else it for it in COLUMNS)
            names = ", ".join(COLUMNS)
            choices.append([f"REPLACE INTO {name}({names}) SELECT {values} FROM {name} {where}"])
        key = self.fresh() if table.kind.endswith("id") else f"'k' || ({self.fresh()})"
        choices.append([f"UPDATE {name} SET k = {key} {where}"])
        return self.dice.choice(choices)

    def slip(self) -> list[str]:
        """It inserts first. If a commit itself reuses an id, nothing shows that afterwards."""
        tables = [self.dice.choices(self.tables, k=self.dice.randrange(n)) for n in (3, 4, 3)]
        updates = [sql for table in tables[1] for sql in self.update(table)]
        return [*map(self.insert, tables[0]), *updates, *map(self.delete, tables[2])]

    def go_on(self) -> None:
        table = self.dice.choice(self.tables)
        if self.is_quiet or self.dice.random() < 0.15:
            self.dice.choice([self.rebuild, self.rebuild, self.vacuum])(table)
            return
        statements = []
        for _ in range(self.dice.randint(1, 3)):
            writes = [[self.insert(table)], [self.delete(table)], self.update(table)]
            statements += self.dice.choice([*writes, writes[1] + writes[0]])
            table = self.dice.choice([table, self.dice.choice(self.tables)])
        self.commit(statements)

    def vacuum(self, _: Table) -> None:
        """A till's renumbers a table without a key, which a node's does not."""
        self.script.append("VACUUM")
        with closing(fencepost.connect(self.volume, self.node)) as till:
            till.execute("VACUUM")

    def rebuild(self, table: Table) -> None:
        name, columns = table.name, ", ".join(COLUMNS)
        self.script.append(f"-- {name} is rebuilt")
        steps = [
            *["PRAGMA foreign_keys = OFF", "BEGIN"],
            *(f"DROP TRIGGER {it}" for it in self.triggers),
            f"CREATE TABLE rebuilt{table.body}",
            f"INSERT INTO rebuilt({columns}) SELECT {columns} FROM {name}",
            *[f"DROP TABLE {name}", f"ALTER TABLE rebuilt RENAME TO {name}"],
            *(f"CREATE TRIGGER {it} {rest}" for it, rest in self.triggers.items()),
            *["COMMIT", "PRAGMA foreign_keys = ON"],
        ]
        assert None not in self.send(steps)


def plain(value: dict[str, Any]) -> Any:
    return int(value["value"]) if value["type"] == "integer" else value.get("value")
