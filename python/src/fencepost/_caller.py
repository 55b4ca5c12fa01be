"""Who makes a call. Two that differ must not share a transaction's block."""

import asyncio
import threading

Caller = tuple[threading.Thread, object]


def current_caller() -> Caller:
    """The thread, and its asyncio task if it is running one."""
    loop = asyncio._get_running_loop()
    return threading.current_thread(), loop and asyncio.current_task(loop)
