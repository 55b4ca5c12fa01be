"""The check's own client of SQL over HTTP."""

import random
from types import SimpleNamespace

import pytest

from .banks import Window
from .sql import Failure


def test_a_refusal_with_the_status_200_is_no_answer():
    error = {"code": "UNAVAILABLE", "message": "this node is waiting for its object store"}
    results = [{"type": "error", "error": error}] * 2
    sent = {"status": 200, "answer": error | {"baton": "~spent", "results": results, "lsn": 0}}
    wire = SimpleNamespace(target=SimpleNamespace(nodes=["node"]), call=lambda *_, **__: sent)
    with pytest.raises(Failure) as refusal:
        Window(wire, "bank", random.Random(0)).ask(["COMMIT"], is_last=True)
    assert refusal.value.code == "UNAVAILABLE"
