"""Each check of forks must notice a true record that is falsified in one place."""

import pytest

from .fork_checks import feeds_of_forks_are_exact, forks_are_exact
from .model import ZERO_DIGEST, Model
from .record import content, digest

FIRST, SECOND = (digest(content(key, 0, None, 4096)) for key in ("k0", "k1"))
FORK_OF_A = {"volume": "b", "lsn": 1, "page_count": 1, "note": "fork of a at LSN 1", "at": 6}
FORK_OF_A["pages"] = [{"page": 0, "data": FIRST}]


def entry(kind, t0, volume, answer, **fields):
    seen = {"t0": t0, "t1": t0 + 0.5, "status": 200, "answer": answer}
    return {"kind": f"family_{kind}", "volume": volume} | seen | fields


def family(*later, retention=None):
    """`a` has two commits, and `b` is a fork of its first."""
    writes = [{"key": f"k{base}", "base": base, "writes": [[0, None, 4096]]} for base in (0, 1)]
    commits = [entry("commit", n, "a", {"lsn": n + 1}, plan=plan) for n, plan in enumerate(writes)]
    commits.append(entry("commit", 2, "b", {"lsn": 1}, plan={"base": 0, "parent": "a", "lsn": 1}))
    run = {"kind": "run", "volumes": [], "retention": retention, "clock": 0}
    return Model([run, *commits, *later])


@pytest.mark.parametrize(
    "wrong",
    [
        {"answer": {"lsn": 1, "pages": [ZERO_DIGEST]}},
        {"answer": {"lsn": 1, "pages": [SECOND]}},
        {"status": 404, "answer": {"head": 0}},
        {"status": 404, "answer": {"head": 2}},
        {"status": 404, "answer": {"head": 0}, "recovered": "1970-01-01T00:00:03Z"},
        {"status": 410},
        {"status": 500},
        {"status": 503, "last": True},
    ],
)
def test_a_fork_that_is_blank_later_lost_or_unreadable_is_caught(wrong):
    export = entry("export", 3, "b", {"lsn": 1, "pages": [FIRST]})
    early = export | {"status": 404, "answer": {"head": 0}, "recovered": "1970-01-01T00:00:02Z"}
    assert not any(forks_are_exact(family(export, early)))
    assert any(forks_are_exact(family(export | wrong)))


@pytest.mark.parametrize("wrong", [{"oldest": 1}, {"oldest": 3}, {"kept": 9}, {"kept": None}])
def test_a_fork_that_is_refused_a_state_which_must_be_kept_is_caught(wrong):
    def is_caught(oldest=2, kept=2):
        plan = {"base": 0, "parent": "a", "lsn": 1}
        fork = entry("commit", 4, "c", {"oldest": oldest}, plan=plan, status=410)
        return any(forks_are_exact(family(fork, retention=kept)))

    assert not is_caught()
    assert is_caught(**wrong)


@pytest.mark.parametrize(
    "wrong",
    [
        {"event": {"pages": []}},
        {"event": {"pages": [{"page": 0, "data": SECOND}]}},
        {"event": {"page_count": 2}},
        {"event": {"note": "fork of a at LSN 2"}},
        {"event": {"at": 1}},
        {"cursors": {"b": 1}},
        {"ended": {"error": "damaged"}},
        {"ended": {"error": "expired"}},
        {"events": []},
    ],
)
def test_a_feed_that_gives_a_fork_wrongly_is_caught(wrong):
    def is_caught(event=(), **fields):
        events = [FORK_OF_A | dict(event)]
        feed = entry("feed", 0, "", {}, cursors={}, events=events) | fields
        return any(feeds_of_forks_are_exact(family(feed)))

    assert not is_caught()
    assert is_caught(**wrong)


@pytest.mark.parametrize(
    "wrong",
    [
        {"status": 200},
        {"kept": None},
        {"sent": 9},
        {"parent": None},
        {"seen": [entry("export", 5, "c", {"lsn": 1, "pages": [FIRST]})]},
        {"seen": [entry("feed", 5, "", {}, cursors={}, events=[FORK_OF_A | {"volume": "c"}])]},
    ],
)
def test_only_a_failed_fork_may_become_a_deletion(wrong):
    def caught(status=504, kept=2, sent=4, parent="a", seen=()):
        write = {"key": "k0", "writes": [[0, None, 4096]]}
        plan = {"base": 0} | ({"parent": parent, "lsn": 1} if parent else write)
        fork = entry("commit", sent, "c", {"lsn": 1}, plan=plan, status=status)
        export = entry("export", 7, "c", {"head": 1}, status=404)
        gone = {"volume": "c", "lsn": 1, "page_count": 0, "deleted": True, "pages": [], "at": 7}
        feed = entry("feed", 0, "", {}, cursors={}, events=[gone | {"note": ""}])
        model = family(fork, *seen, export, feed, retention=kept)
        return [
            any(evidence for _, evidence in check(model))
            for check in (forks_are_exact, feeds_of_forks_are_exact)
        ]

    assert caught() == [False, False]
    assert caught(**wrong) == [True, True]
