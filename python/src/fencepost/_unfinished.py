"""Tells a transaction's function that has not run from one that has."""

import inspect


def is_unfinished(result: object) -> bool:
    """The body of such a function would run after the commit."""
    return inspect.isgenerator(result) or inspect.isawaitable(result) or inspect.isasyncgen(result)


def refuse_unfinished(result: object) -> None:
    if is_unfinished(result):
        raise TypeError("`transact` needs a plain function, and no generator or coroutine")
