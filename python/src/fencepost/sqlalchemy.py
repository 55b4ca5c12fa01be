"""A SQLAlchemy dialect on `fencepost.dbapi`, for URLs such as these:

    fencepost:///shop                    The nodes and the token come from the commands' variables.
    fencepost://127.0.0.1:7400/shop
    fencepost+https://:TOKEN@a:7400/shop?node=b:7400&node=c:7400&ca_file=ca.pem&mode=DEFERRED

Its name stays `sqlite`, so that what is written for SQLite, such as Alembic's batches, applies.
"""

from collections.abc import Sequence
from typing import Any, cast

from sqlalchemy import URL, Connection, Engine, event, exc
from sqlalchemy.dialects.sqlite.base import SQLiteDialect
from sqlalchemy.engine import characteristics, interfaces

from . import dbapi
from ._settings import listed

_OPTIONS = {"ca_file": str, "mode": str, "timeout": float, "at": str}


class _Mode(characteristics.ConnectionCharacteristic):
    """The execution option `fencepost_mode`. The pool's next user gets the engine's mode again."""

    transactional = True

    def set_characteristic(self, dialect: Any, connection: Any, value: str) -> None:
        _end_queries(connection)
        connection.mode = value

    def get_characteristic(self, dialect: Any, connection: Any) -> str:
        return str(connection.mode)

    def reset_characteristic(self, dialect: Any, connection: Any) -> None:
        self.set_characteristic(dialect, connection, dialect.default_mode)


def _end_queries(connection: dbapi.Connection) -> None:
    """A listener's query begins a transaction, of which SQLAlchemy knows nothing."""
    if connection.in_transaction and not connection._has_writes():
        connection.rollback()


def _commit(connection: dbapi.Connection) -> None:
    """SQLAlchemy takes a failed commit for the transaction's end, and sends no rollback."""
    try:
        connection.commit()
    finally:
        connection.rollback()


def _save_setup(connection: dbapi.Connection, record: Any, _: object) -> None:
    """Commits what `connect` listeners have run, before the connection's first user gets it."""
    if not record.info.get("fencepost_is_set_up"):
        _commit(connection)
        record.info["fencepost_is_set_up"] = True


class Dialect(SQLiteDialect):
    driver = "http"
    supports_statement_cache = True
    supports_sane_rowcount_returning = True
    returns_native_bytes = True
    connection_characteristics = SQLiteDialect.connection_characteristics.union(
        {"fencepost_mode": _Mode()}
    )

    @classmethod
    def import_dbapi(cls) -> interfaces.DBAPIModule:
        return cast(interfaces.DBAPIModule, dbapi)

    @classmethod
    def engine_created(cls, engine: Engine) -> None:
        event.listen(engine, "checkout", _save_setup)

    def create_connect_args(self, url: URL) -> interfaces.ConnectArgsType:
        query = dict(url.normalized_query)
        hosts = [node for nodes in query.pop("node", ()) for node in listed(nodes)]
        if url.host:
            host = f"[{url.host}]" if ":" in url.host else url.host
            hosts.insert(0, f"{host}:{url.port}" if url.port else host)
        if unknown := query.keys() - _OPTIONS.keys():
            known = ", ".join(["node", *_OPTIONS])
            raise exc.ArgumentError(f"the URL has {min(unknown)}, but may only have {known}")
        if url.username:
            raise exc.ArgumentError("a token has no user's name, so write fencepost://:TOKEN@HOST")
        options: dict[str, Any] = {name: _OPTIONS[name](it[-1]) for name, it in query.items()}
        nodes = [it if "://" in it else f"{self.driver}://{it}" for it in hosts]
        return [url.database or ""], {"nodes": nodes or None, "token": url.password, **options}

    def initialize(self, connection: Connection) -> None:
        own = cast(dbapi.Connection, connection.connection.dbapi_connection)
        self.default_mode = own.mode
        # A listener may have come first.
        _commit(own)
        # It must keep no writer waiting.
        own.begin("READONLY")
        try:
            super().initialize(connection)
        finally:
            own.rollback()

    def _get_server_version_info(self, connection: Connection) -> tuple[int, ...]:
        version = connection.exec_driver_sql("SELECT sqlite_version()").scalar_one()
        return tuple(map(int, version.split(".")))

    def get_isolation_level_values(self, _: Any) -> Sequence[interfaces.IsolationLevel]:
        return ["SERIALIZABLE", "AUTOCOMMIT"]

    def set_isolation_level(self, connection: Any, level: interfaces.IsolationLevel) -> None:
        if connection.autocommit != (level == "AUTOCOMMIT"):
            _end_queries(connection)
        connection.autocommit = level == "AUTOCOMMIT"

    def get_isolation_level(self, _: Any) -> interfaces.IsolationLevel:
        return "SERIALIZABLE"

    def detect_autocommit_setting(self, connection: Any) -> bool:
        return bool(connection.autocommit)

    def do_commit(self, connection: Any) -> None:
        _commit(connection)

    def do_ping(self, connection: Any) -> bool:
        """The driver finds a working node by itself."""
        return not connection.closed

    def is_disconnect(self, error: Any, connection: Any, cursor: Any) -> bool:
        return isinstance(error, dbapi.ProgrammingError) and "connection is closed" in str(error)


class HttpsDialect(Dialect):
    driver = "https"
    supports_statement_cache = True
