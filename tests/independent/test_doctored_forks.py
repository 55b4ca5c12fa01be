"""The check of forks catches a falsified record."""

from types import SimpleNamespace

import pytest

from .fork_checks import forks_are_exact
from .record import ZEROS, content, digest


def findings(**export):
    def entry(t0, volume, answer, **fields):
        return {"t0": t0, "volume": volume, "status": 200, "answer": answer} | fields

    writes = [{"key": f"k{base}", "base": base, "writes": [[0, None, 4096]]} for base in (0, 1)]
    commits = [entry(base, "a", {"lsn": base + 1}, plan=plan) for base, plan in enumerate(writes)]
    commits.append(entry(2, "b", {"lsn": 1}, plan={"base": 0, "parent": "a", "lsn": 1}))
    read = entry(3, "b", {"lsn": 1, "pages": [digest(content("k0", 0, None, 4096))]}) | export
    record = {"family_commit": commits, "family_export": [read]}
    return list(forks_are_exact(SimpleNamespace(of=record.get, run={"retention": None})))


@pytest.mark.parametrize(
    "export",
    [
        {"answer": {"lsn": 1, "pages": [digest(ZEROS)]}},
        {"answer": {"lsn": 1, "pages": [digest(content("k1", 0, None, 4096))]}},
        {"status": 404, "answer": {"head": 0}},
        {"status": 410},
        {"status": 500},
        {"status": 503, "last": True},
    ],
)
def test_a_fork_that_is_blank_later_lost_or_unreadable_is_caught(export):
    assert not findings()
    assert findings(**export)
