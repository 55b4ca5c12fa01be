"""The promises of the sinks to Kafka and to a web hook."""

from collections import Counter
from collections.abc import Callable, Iterator
from itertools import groupby, product

from .lake_checks import micros
from .model import Findings, Model
from .record import Entry
from .shop_checks import KEYS, Shop, operation, shops_of

OPS = {"insert": "c", "update": "u", "delete": "d"}


def deliveries(model: Model) -> Iterator[tuple[str, Shop, list[Entry]]]:
    """What each target got of each shop, in the order of arrival."""
    streams = sorted({life["stream"] for life in model.of("stream")})
    for stream, (name, shop) in product(streams, shops_of(model).items()):
        batches = (entry["messages"] for entry in model.of("messages") if entry["stream"] == stream)
        yield (
            f"{name} in {stream}",
            shop,
            [m for batch in batches for m in batch if m["db"] == name],
        )


def position(message: Entry) -> tuple[int, bool, int]:
    return message["lsn"], message["snapshot"] != "false", message["total_order"]


def without_repeats(messages: list[Entry]) -> Iterator[Entry]:
    """The manual's rule for a reader."""
    last = (0, False, 0)
    for message in messages:
        if position(message) > last:
            last = position(message)
            yield message


def place_of(message: Entry) -> tuple[str, int]:
    return message["table"], (message["after"] or message["before"])[0]


def row_count(shop: Shop, lsn: int, is_snapshot: bool) -> int:
    return len(shop.changes[1]) + shop.counts[lsn] if is_snapshot else len(shop.changes[lsn])


def each_message_is_true(model: Model) -> Findings:
    for name, shop, messages in deliveries(model):
        for message in messages:
            (lsn, is_snapshot, order), (table, key) = position(message), place_of(message)
            if lsn > shop.head:
                yield f"{name} has a commit that the history lacks", message
                continue
            event, pair = shop.events[lsn], shop.changes[lsn].get((table, key), (None, None))
            before, after = (None, shop.row((table, key), lsn)) if is_snapshot else pair
            true = {
                "key": {"db": event["volume"], "table": table, "key": {KEYS[table]: key}},
                "op": "r" if is_snapshot else OPS[operation(before, after)],
                "origin": "snapshot" if is_snapshot else event.get("origin"),
                "last": order == row_count(shop, lsn, is_snapshot),
                "ts_ms": micros(event["time"]) // 1000,
                **{"before": before, "after": after, "id": f"{event['volume']}:{lsn}"},
            }
            if message | true != message:
                yield f"{name} must have {true}", message


def rows_first_come_in_order_and_none_is_missed(model: Model) -> Findings:
    """Only a snapshot, which starts the copy afresh, makes up for rows that never came."""
    for name, shop, messages in deliveries(model):
        reached, is_whole = 0, True
        for (lsn, is_snapshot), group in groupby(
            without_repeats(messages), lambda message: position(message)[:2]
        ):
            rows = list(group)
            if not is_snapshot and (not is_whole or any(shop.changes[reached + 1 : lsn])):
                yield f"{name} lacks rows from LSN {reached} to before this", rows[0]
            if len({*map(place_of, rows)}) != rows[-1]["total_order"]:
                yield f"{name} lacks a row of this commit", rows[-1]
            reached, is_whole = lsn, rows[-1]["last"]
        if not is_whole or any(shop.changes[reached + 1 :]):
            yield f"{name} never reached the head", (reached, shop.head)


def streams_keep_trying(model: Model) -> Findings:
    for life in model.of("stream"):
        if life["exit"] != (0 if life["is_last"] else None):
            yield "it ended by itself, or does not catch up after the faults", life


def tally(model: Model) -> Counter[str]:
    counts, [audit] = Counter[str](), model.of("audit")
    for entry in model.of("messages"):
        when = "early" if entry["t1"] < audit["t0"] else "in the audit"
        counts[f"{entry['stream']} messages {when}"] += len(entry["messages"])
    for _, _, messages in deliveries(model):
        counts["messages repeated"] += len(messages) - len([*without_repeats(messages)])
    return counts


def the_streams_have_substance(model: Model) -> Findings:
    counts = tally(model)
    for stream in {life["stream"] for life in model.of("stream")}:
        if not counts[f"{stream} messages early"]:
            yield "nothing came during the faults", stream


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    each_message_is_true,
    rows_first_come_in_order_and_none_is_missed,
    streams_keep_trying,
    the_streams_have_substance,
)
