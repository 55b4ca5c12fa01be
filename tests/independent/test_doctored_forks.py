"""The check of forks catches a falsified record."""

from types import SimpleNamespace

import pytest

from .fork_checks import forks_are_exact
from .record import ZEROS, content, digest


def findings(*later, retention=None, **export):
    def entry(t0, volume, answer, **fields):
        return {"t0": t0, "volume": volume, "status": 200, "answer": answer} | fields

    writes = [{"key": f"k{base}", "base": base, "writes": [[0, None, 4096]]} for base in (0, 1)]
    commits = [entry(base, "a", {"lsn": base + 1}, plan=plan) for base, plan in enumerate(writes)]
    commits.append(entry(2, "b", {"lsn": 1}, plan={"base": 0, "parent": "a", "lsn": 1}))
    read = entry(3, "b", {"lsn": 1, "pages": [digest(content("k0", 0, None, 4096))]}) | export
    record = {"family_commit": [*commits, *later], "family_export": [read]}
    return list(forks_are_exact(SimpleNamespace(of=record.get, run={"retention": retention})))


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


@pytest.mark.parametrize("wrong", [{"oldest": 1}, {"oldest": 3}, {"kept": 9}, {"kept": None}])
def test_a_fork_that_is_refused_a_state_which_must_be_kept_is_caught(wrong):
    def refused(oldest=2, kept=2):
        fork = {"volume": "c", "plan": {"base": 0, "parent": "a", "lsn": 1}, "t0": 4, "t1": 5}
        return findings(fork | {"status": 410, "answer": {"oldest": oldest}}, retention=kept)

    assert not refused()
    assert refused(**wrong)
