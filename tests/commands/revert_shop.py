"""One volume, for the tests of `fencepost revert`."""

import json
from contextlib import closing
from typing import Any

import fencepost

from .conftest import Commands

ITEMS = """CREATE TABLE item(sku INTEGER PRIMARY KEY, price, count);
INSERT INTO item VALUES (1, 100, 10), (2, 200, 20), (3, 300, 30), (4, 400, 40);"""


class Shop:
    def __init__(self, commands: Commands) -> None:
        self.commands = commands

    def sql(self, sql: str) -> list[Any]:
        return self.commands.values(sql)

    def renumber(self) -> None:
        """A node's `VACUUM` keeps rowids, but a till's does not. It needs the extension."""
        nodes = self.commands.env["FENCEPOST_NODE"].split(",")
        with closing(fencepost.connect(self.commands.volume, nodes)) as till:
            till.execute("VACUUM")

    def push(self, sql: str, note: str = "push") -> None:
        self.sql(f"BEGIN; SELECT fencepost_note('{note}'); {sql}; COMMIT")

    def revert(self, *options: str, note: str = "push") -> tuple[int, Any, list[Any]]:
        """The exit code, the volume's line, and what was left."""
        volume = ["--volume", self.commands.volume]
        code, printed = self.commands.run("revert", *volume, "--note", note, "--json", *options)
        lines = [json.loads(line) for line in printed.splitlines()]
        left = [it for it in lines if "left" in it]
        left = [(it["table"], *it["key"].values(), it["left"], *it["columns"]) for it in left]
        codes = {"failed": 1, "unknown": 3}
        assert code == codes.get(lines[0]["state"], 5 if left else 0), printed
        return code, lines[0], left

    def refusal(self, *options: str, note: str = "push") -> Any:
        volume = self.commands.volume
        log = self.commands.run("log", volume)
        code, line, _ = self.revert(*options, note=note)
        assert (code, line["state"]) == (1, "failed")
        assert self.commands.run("log", volume) == log
        return line["message"]
