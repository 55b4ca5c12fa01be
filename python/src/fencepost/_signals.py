"""Tells an exception that a signal's handler has raised from one of the call that it cut short."""

from traceback import walk_tb


def is_from_a_handler(error: BaseException) -> bool:
    """Python calls a handler with the frame that it interrupts, and calls nothing else so."""
    for frame, _ in list(walk_tb(error.__traceback__))[1:]:
        for value in frame.f_locals.values():
            arguments = value if type(value) is tuple else (value,)
            if frame.f_back and any(it is frame.f_back for it in arguments):
                return True
    return False
