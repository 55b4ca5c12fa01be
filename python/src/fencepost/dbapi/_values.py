"""Statements and values in Hrana's JSON. Joining texts takes less CPU than `json.dumps` would."""

import datetime
import math
from base64 import b64decode, b64encode
from collections.abc import Callable, Mapping, Sequence
from decimal import Decimal
from json.encoder import encode_basestring as quoted
from typing import Any

from .._statements import parameter_names
from ._errors import DataError, ProgrammingError

Parameters = Sequence[Any] | Mapping[str, Any]
Row = tuple[Any, ...]
# A statement's result as the node sent it, or its error, which has a `code`.
Outcome = dict[str, Any]


def _integer(value: int) -> str:
    if not -(1 << 63) <= value < 1 << 63:
        raise DataError("an integer has at most 64 bits; store a larger one as text")
    return f'{{"type":"integer","value":"{int(value)}"}}'


def _float(value: float) -> str:
    if not math.isfinite(value):
        raise DataError(f"SQL over HTTP cannot carry the number {value}; store it as text")
    return f'{{"type":"float","value":{float(value)!r}}}'


def _text(value: str) -> str:
    return f'{{"type":"text","value":{quoted(value)}}}'


def _blob(value: bytes | bytearray | memoryview) -> str:
    return f'{{"type":"blob","base64":"{b64encode(bytes(value)).decode()}"}}'


_ENCODERS: dict[type, Callable[[Any], str]] = {
    type(None): lambda _: '{"type":"null"}',
    int: _integer,
    float: _float,
    str: _text,
    bytes: _blob,
    bytearray: _blob,
    memoryview: _blob,
    Decimal: lambda value: _text(str(value)),
    datetime.datetime: lambda value: _text(value.isoformat(" ")),
    datetime.date: lambda value: _text(value.isoformat()),
    datetime.time: lambda value: _text(value.isoformat()),
}


def _encoded(value: object) -> str:
    for kind in type(value).__mro__:
        if encode := _ENCODERS.get(kind):
            return encode(value)
    raise ProgrammingError(f"a parameter cannot be of the type {type(value).__name__}")


def statement(sql: str, parameters: Parameters = ()) -> bytes:
    if isinstance(parameters, (tuple, list)) or _is_sequence(parameters):
        values = f'"args":[{",".join(map(_encoded, parameters))}]'
    elif isinstance(parameters, Mapping):
        # As in `sqlite3`, the mapping may have more than the statement needs.
        names = {name for name in parameter_names(sql) if name in parameters}
        named = (f'{{"name":{quoted(it)},"value":{_encoded(parameters[it])}}}' for it in names)
        values = f'"named_args":[{",".join(named)}]'
    else:
        raise ProgrammingError("give the parameters as a tuple, a list or a dict")
    try:
        return f'{{"sql":{quoted(sql)},{values}}}'.encode()
    except UnicodeEncodeError:
        raise DataError("a text has a lone surrogate, which UTF-8 cannot hold") from None


def _is_sequence(parameters: object) -> bool:
    return isinstance(parameters, Sequence) and not isinstance(parameters, (str, bytes))


_DECODERS: dict[str, Callable[[dict[str, Any]], object]] = {
    "null": lambda _: None,
    "integer": lambda cell: int(cell["value"]),
    "float": lambda cell: float(cell["value"]),
    "text": lambda cell: cell["value"],
    # A node leaves the padding out.
    "blob": lambda cell: b64decode(cell["base64"] + "=="),
}


def rows_of(result: Outcome) -> list[Row]:
    return [tuple([_DECODERS[cell["type"]](cell) for cell in row]) for row in result["rows"]]
