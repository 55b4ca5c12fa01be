"""Django's compilers, which ask `_functions` first. Django looks them up by these names."""

from collections.abc import Callable
from functools import cache
from typing import Any

from django.db.models.sql import compiler

from ._functions import WRITERS
from ._sql import Sql


@cache
def _writer_of(kind: type) -> Callable[[Any, Any], Sql | None] | None:
    """A project's subclass that has SQL of its own for SQLite keeps that."""
    for it in kind.__mro__:
        if it in WRITERS:
            return WRITERS[it]
        if "as_sqlite" in vars(it) and not it.__module__.startswith("django."):
            break
    return None


class SQLCompiler(compiler.SQLCompiler):
    def compile(self, node: Any) -> Any:
        write = _writer_of(node.__class__)
        return (write and write(self, node)) or super().compile(node)


class SQLInsertCompiler(compiler.SQLInsertCompiler, SQLCompiler):
    pass


class SQLDeleteCompiler(compiler.SQLDeleteCompiler, SQLCompiler):
    pass


class SQLUpdateCompiler(compiler.SQLUpdateCompiler, SQLCompiler):
    pass


class SQLAggregateCompiler(compiler.SQLAggregateCompiler, SQLCompiler):
    pass
