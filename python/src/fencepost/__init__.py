"""Client for Fencepost, a transactional, versioned page store. Start with `connect`."""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from ._api import *  # noqa: F403
else:

    def __getattr__(name: str) -> object:
        """The names load at their first use, as `fencepost.dbapi` needs neither gRPC nor SQLite."""
        if name != "dbapi" and (name == "__all__" or not name.startswith("_")):
            api = import_module("._api", __name__)
            if hasattr(api, name):
                return globals().setdefault(name, getattr(api, name))
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")

    def __dir__() -> list[str]:
        return __getattr__("__all__")
