"""Tells a transaction's function that has not run from one that has."""

import inspect


def refuse_unfinished(result: object) -> None:
    """The body of such a function would run after the commit."""
    if inspect.isgenerator(result) or inspect.isawaitable(result) or inspect.isasyncgen(result):
        raise TypeError("`transact` needs a plain function, and no generator or coroutine")
