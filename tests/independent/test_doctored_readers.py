"""Each check of analysts, streams and parts must notice a record that is falsified in one place.

The record is written by hand: a shop opens, sells item 0, and then sells it again.
"""

import pytest

from . import analyst_checks as analysts
from . import stream_checks as streams
from .analysts import COLUMNS
from .model import Model
from .part_checks import large_commits_come_in_parts
from .shops import ITEMS, weight

CHECKS = (*analysts.CHECKS, *streams.CHECKS, large_commits_come_in_parts)
OPENING = [[item, 0, "opening", 840] for item in range(ITEMS)]
ITEM = {1: OPENING[0], 2: [0, 1, "k2", 2], 3: [0, 2, "k3", 2]}
SALE = {lsn: [lsn - 1, f"k{lsn}", f"k{lsn}", 0, 0, 0, 1] for lsn in (2, 3)}


def time(lsn):
    return f"1970-01-01T00:00:0{lsn}Z"


def history():
    events = [{"volume": "shop", "lsn": n, "note": "", "time": time(n), "rows": []} for n in ITEM]
    yield {"kind": "run", "volumes": [], "shops": ["shop"], "ledgers": ["sheet"]}
    yield {"kind": "audit", "t0": 8}
    yield {"kind": "rows", "t0": 9, "events": events}
    for lsn, row in SALE.items():
        events[lsn - 1]["rows"] = [{"table": "sales", "after": row}]
        plan = {"key": row[1], "receipt": row[1], "low": 0, "high": 0, "other": 0, "repeats": 1}
        seen = {"t0": lsn, "t1": lsn + 0.5, "outcome": "saved", "lsn": lsn}
        yield {"kind": "sale", "volume": "shop", "plan": plan, **seen}


def messages(lsn, rows):
    """The shop's first commit comes as a snapshot."""
    for order, (table, op, before, after) in enumerate(rows, 1):
        key = {"item" if table == "stock" else "number": after[0]}
        yield {
            **{"db": "shop", "table": table, "lsn": lsn, "ts_ms": 1000 * lsn, "op": op},
            **{"snapshot": str(lsn == 1).lower(), "origin": "snapshot" if lsn == 1 else None},
            **{"id": f"shop:{lsn}", "total_order": order, "last": order == len(rows)},
            **{"before": before, "after": after, "key": {"db": "shop", "table": table, "key": key}},
        }


def line(lsn, volume="shop"):
    return dict(zip(("volume", *COLUMNS), (volume, *ITEM[lsn], f"k{lsn}"), strict=True))


def readers():
    sent = list(messages(1, [("stock", "r", None, row) for row in OPENING]))
    for n in (2, 2, 3):
        sent += messages(n, [("sales", "c", None, SALE[n]), ("stock", "u", ITEM[n - 1], ITEM[n])])
    asked = {"volume": "shop", "t0": 5, "t1": 6, "at": {"time": time(2)}, "looks": [0]}
    fork = {"lsn": 1, "note": "fork of shop at LSN 2", "origin": "import", "ops": ["insert"]}
    stock = sum(weight("stock", row) for row in (ITEM[2], *OPENING[1:]))
    fork["sum"] = stock + weight("sales", SALE[2])
    part = {"volume": "shop", "lsn": 2, "checksum": "c", "bytes": 1 << 20}
    parts = [part | {"more": True, "event_id": "1-b"}, part | {"part": 1, "event_id": "2-c"}]
    survey = {"at": {}, "prefix": "s", "out": [line(3)], "log": [{"volume": "sheet"}]}
    states = [{"volume": "shop", "state": "migrated"}, {"volume": "sheet", "state": "failed"}]
    return {
        "past query": asked | {"answers": [[[*ITEM[2], "k2"]]], "wrote": False, "code": None},
        "fork rows": {"fork": asked, "events": [fork], "answer": {}, "large": [parts]},
        "survey": asked | survey | {"exit": 1, "is_last": False},
        "rehearsal": {"exit": 1, "is_last": True, "out": states},
        "rehearsal forks": {"status": 200, "answer": {"volumes": []}},
        "messages": {"stream": "hook", "t1": 4, "messages": sent},
        "stream": {"stream": "hook", "exit": 0, "is_last": True},
    }


GONE = object()
# Each is a path into the record, and what to put there.
FALSEHOODS = {
    analysts.the_past_is_exact_and_read_only: [
        ("past query", "answers", 0, [[*ITEM[3], "k3"]]),
        ("past query", "at", {"lsn": 1}),
        ("past query", "wrote", True),
        ("past query", "code", "FORBIDDEN"),
    ],
    analysts.a_fork_starts_with_every_row: [
        ("fork rows", "events", 0, "sum", 0),
        ("fork rows", "events", 0, "origin", GONE),
        ("fork rows", "fork", "at", {"lsn": 3}),
        ("fork rows", "ended", {"error": "damaged"}),
    ],
    analysts.a_survey_answers_for_each_volume_or_names_it: [
        ("survey", "out", [line(2)]),
        ("survey", "out", []),
        ("survey", "out", [line(3), line(3)]),
        ("survey", "out", [line(3), line(3, "other")]),
        ("survey", "exit", 0),
        ("survey", "log", [{"volume": "shop"}]),
    ],
    analysts.a_dry_run_foretells_and_leaves_nothing: [
        ("rehearsal", {"is_last": False, "out": [{"volume": "sheet", "state": "migrated"}]}),
        ("rehearsal", "out", 0, "state", "current"),
        ("rehearsal", "exit", 0),
        ("rehearsal forks", "answer", "volumes", [{}]),
    ],
    analysts.the_analysts_have_substance: [("fork rows", "events", [])],
    streams.each_message_is_true: [
        ("messages", "messages", 0, "after", ITEM[2]),
        ("messages", "messages", 0, "op", "c"),
        ("messages", "messages", -1, "before", ITEM[1]),
        ("messages", "messages", -1, "lsn", 4),
        ("messages", "messages", -1, "origin", "restore"),
        ("messages", "messages", -1, "ts_ms", 0),
        ("messages", "messages", -2, "last", True),
        ("messages", "messages", -3, "key", "key", {"item": 1}),
    ],
    streams.rows_first_come_in_order_and_none_is_missed: [
        *(("messages", "messages", at, GONE) for at in (0, ITEMS - 1, -2, -1)),
        *(("messages", "messages", at, GONE) for at in (slice(-6, -2), slice(-2, None))),
        ("messages", "messages", slice(ITEMS), GONE),
    ],
    streams.streams_keep_trying: [("stream", "is_last", False), ("stream", "exit", 1)],
    streams.the_streams_have_substance: [("messages", "t1", 9)],
    large_commits_come_in_parts: [
        ("fork rows", "large", 0, 0, "event_id", "2-c"),
        ("fork rows", "large", 0, 0, "bytes", 4 << 20),
        ("fork rows", "large", 0, 1, "part", 2),
        ("fork rows", "large", 0, 1, "checksum", "d"),
        ("fork rows", "large", []),
    ],
}


def model_of(entries):
    return Model([*history(), *({"kind": kind, "status": 200} | e for kind, e in entries.items())])


@pytest.mark.parametrize("check", CHECKS)
def test_doctored_records_are_caught(check):
    assert not list(check(model_of(readers())))
    for *path, name, value in FALSEHOODS[check]:
        entries = place = readers()
        for step in path:
            place = place[step]
        if value is GONE:
            del place[name]
        else:
            place[name] = value
        assert any(check(model_of(entries))), (path, name, value)
