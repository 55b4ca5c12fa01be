"""The promises of SQL: of the extension, of SQL over HTTP, of row events and of the replica."""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import lru_cache
from itertools import dropwhile
from typing import Any

from .model import Findings, Model, Timeline
from .record import Entry
from .shops import CHORES, ITEMS, OPENING, SALE_COLUMNS, weight
from .sql import UNKNOWN

Row = list[Any] | None
Place = tuple[str, int]
KEYS = {"stock": "item", "sales": "number"}
EXCUSED = {
    "extension": ("SQLITE_BUSY_SNAPSHOT", "SQLITE_IOERR", "SQLITE_IOERR_UNLOCK", "SQLITE_CANTOPEN"),
    "http": (
        *("SQLITE_BUSY", "STREAM_EXPIRED", "UNAVAILABLE", "OVERLOADED", "NOT_SENT"),
        # A node that is frozen takes a request past its 5 s.
        "SQLITE_INTERRUPT",
    ),
}


def key_of(event: Entry) -> str:
    if event.get("origin") == "restore":
        return str(event["id"])
    if event["note"].startswith("chore "):
        return str(event["note"].removeprefix("chore "))
    keys = [row["after"][1] for row in event["rows"] if row["table"] == "sales" and row["after"]]
    return " and ".join(keys)


def next_id(model: Model, claimed: int, last: int, commits: int) -> int:
    """The id that a new row must have. Unless transactions are serial it may skip some, but ids
    rise, and at most four for each commit. For a claim that breaks this, it is the next."""
    return claimed if last < claimed <= 4 * commits and not model.of("serial") else last + 1


class Shop(Timeline):
    """Every row at every LSN. The audit's feed gives only the order of the sales, and the gaps
    between their numbers."""

    def __init__(self, model: Model, events: list[Entry], sales: list[Entry]) -> None:
        self._model = model
        sent = {sale["plan"]["key"]: sale for sale in sales}
        self.events = [{}, *events]
        self.sales: list[Entry] = [{}, {}, *(sent.get(key_of(event), {}) for event in events[1:])]
        self.lsn_of = {key_of(event): event["lsn"] for event in events}
        self.changes: list[dict[Place, tuple[Row, Row]]] = [{}]
        # The number of the last sale, how many sales there are, and the fingerprint.
        self.lasts, self.counts, self.sums = [0], [0], [0]
        self._versions: dict[Place, list[tuple[int, Row]]] = defaultdict(list)
        self._commit(self._stocked(OPENING, set(range(ITEMS)), sold=0), 0, 0)
        for sale in self.sales[2:]:
            self._apply({} if sale.get("mode") in CHORES else sale.get("plan", {}))
        self.set_sent([sale.get("t0", -math.inf) for sale in self.sales])
        saved = [(sale["t1"], sale["lsn"]) for sale in sales if sale["outcome"] == "saved"]
        self.set_acks([(-math.inf, 1), *saved])

    @property
    def head(self) -> int:
        return len(self.counts) - 1

    def row(self, place: Place, lsn: int) -> Row:
        versions = self._versions[place]
        index = bisect_right(versions, lsn, key=lambda version: version[0])
        return versions[index - 1][1] if index else None

    def seen(self, looks: list[int], lsn: int) -> list[list[Row]]:
        """What a transaction's two queries must give."""
        last = self.row(("sales", self.lasts[lsn]), lsn)
        return [[last] if last else [], [self.row(("stock", item), lsn) for item in looks]]

    def _stocked(self, plan: Entry, items: set[int], sold: int) -> dict[Place, Row]:
        rows: dict[Place, Row] = {}
        for item in items:
            before = self.row(("stock", item), self.head) or [item, 0]
            length = len(plan["key"]) * plan["repeats"]
            rows["stock", item] = [item, before[1] + sold, plan["key"], length]
        return rows

    def _apply(self, plan: Entry) -> None:
        if not plan:
            self._commit({}, self.lasts[-1], self.counts[-1])
        elif "lsn" in plan:
            lsn = min(plan["lsn"], self.head)
            places = {place for changes in self.changes[lsn + 1 :] for place in changes}
            rows = {place: self.row(place, lsn) for place in places}
            self._commit(rows, self.lasts[lsn], self.counts[lsn])
        else:
            changes = self.events[self.head + 1]["rows"]
            added = [row["after"][0] for row in changes if row["table"] == "sales" and row["after"]]
            number = next_id(self._model, max(added, default=0), self.lasts[-1], self.head)
            items = {*range(plan["low"], min(plan["high"] + 1, ITEMS)), plan["other"]}
            sale = [number, *(plan[column] for column in SALE_COLUMNS)]
            rows = self._stocked(plan, items, sold=1) | {("sales", number): sale}
            self._commit(rows, number, self.counts[-1] + 1)

    def _commit(self, rows: dict[Place, Row], last: int, count: int) -> None:
        pairs = {place: (self.row(place, self.head), row) for place, row in rows.items()}
        changes = {place: pair for place, pair in pairs.items() if pair[0] != pair[1]}
        total = self.sums[-1]
        for place, (before, after) in changes.items():
            self._versions[place].append((self.head + 1, after))
            total += weight(place[0], after) if after else 0
            total -= weight(place[0], before) if before else 0
        self.changes.append(changes)
        self.lasts.append(last)
        self.counts.append(count)
        self.sums.append(total)


def audited_events(model: Model, kind: str, volume: str) -> list[Entry]:
    audit = min((entry["t0"] for entry in model.of("audit")), default=math.inf)
    feeds = [feed for feed in model.of(kind) if feed["t0"] > audit]
    return [event for feed in feeds for event in feed["events"] if event["volume"] == volume]


@lru_cache(1)
def shops_of(model: Model) -> dict[str, Shop]:
    return {
        name: Shop(
            model,
            audited_events(model, "rows", name),
            [sale for sale in model.of("sale") if sale["volume"] == name],
        )
        for name in model.run["shops"]
    }


def sales(model: Model, *outcomes: str) -> list[tuple[Shop, Entry]]:
    shops = shops_of(model)
    return [(shops[s["volume"]], s) for s in model.of("sale") if s["outcome"] in outcomes]


def is_duplicate(sale: Entry) -> bool:
    return str(sale["code"]).startswith("SQLITE_CONSTRAINT")


def saved_sales_survive(model: Model) -> Findings:
    for shop, sale in sales(model, "saved"):
        if (found := shop.lsn_of.get(sale["plan"]["key"])) != sale["lsn"]:
            yield f"saved as {sale['lsn']}, but the history has it at {found}", sale


def refused_sales_never_appear(model: Model) -> Findings:
    for shop, sale in sales(model, "refused", "read"):
        if lsn := shop.lsn_of.get(sale["plan"]["key"]):
            yield f"refused or rolled back, yet in the history at {lsn}", sale


def a_duplicate_receipt_was_saved(model: Model) -> Findings:
    for shop, sale in sales(model, "refused"):
        # A receipt is the key of its first sending.
        if is_duplicate(sale) and sale["plan"]["receipt"] not in shop.lsn_of:
            yield "a constraint error for a receipt that is not in the history", sale


def may_restore_at(plan: Entry, lsn: int) -> bool:
    return bool(plan["base"] < lsn if "undo_later" in plan else plan["base"] == lsn - 1)


def sales_are_serial(model: Model) -> Findings:
    for shop in shops_of(model).values():
        for lsn in range(2, shop.head + 1):
            sale, event = shop.sales[lsn], shop.events[lsn]
            if not sale or shop.lsn_of[key_of(event)] != lsn:
                yield "nobody sent this commit, or it is there twice", event
            elif shop.floor(sale["t0"]) >= lsn:
                yield f"at {lsn}, before a commit that was acknowledged earlier", sale
            elif sale["mode"] == "restore" and not may_restore_at(sale["plan"], lsn):
                yield f"a restore at {lsn} whose base was not the head", sale
            elif sale["outcome"] == "saved" and sale["saw"]:
                before = shop.seen(sale["plan"]["looks"], lsn - 1)
                if sale["saw"] != before:
                    yield f"it read something other than the state before: {before}", sale


def queries_are_exact_and_fresh(model: Model) -> Findings:
    for shop, sale in sales(model, "read"):
        lsns = [sale["asked"]] if "asked" in sale else list(shop.possible_heads(sale))
        if sale["mode"].endswith("read"):
            lsns = [lsn for lsn in lsns if lsn == sale["lsn"]]
        if not any(shop.seen(sale["plan"]["looks"], lsn) == sale["saw"] for lsn in lsns):
            yield f"wrong or stale, with the head in {shop.possible_heads(sale)}", sale


def saw_a_lost_commit(shop: Shop, sale: Entry) -> bool:
    saw, lsns = sale["saw"], range(shop.ceiling(sale["t1"]), 0, -1)
    return bool(saw) and all(shop.seen(sale["plan"]["looks"], n)[: len(saw)] != saw for n in lsns)


def plain_cashiers_see_only_saved_commits(model: Model) -> Findings:
    """The rows of a transaction that ended well are judged more strictly above."""
    for shop, sale in sales(model, "refused", "unknown"):
        if not sale.get("unsaved") and saw_a_lost_commit(shop, sale):
            yield "rows that the history never had", sale


def exports_are_whole_databases(model: Model) -> Findings:
    for copy in model.of("copy", status=200):
        shop = shops_of(model)[copy["volume"]]
        lsns = [copy["asked"]] if copy["asked"] else shop.possible_heads(copy)
        if copy["lsn"] not in lsns or copy["lsn"] > shop.head:
            yield f"its LSN is not in {lsns}", copy
        elif (copy["integrity"], copy["sum"]) != ("ok", shop.sums[copy["lsn"]]):
            yield "not the rows at its LSN", copy


def the_replica_has_only_true_states(model: Model) -> Findings:
    def is_blank(copy: Entry) -> bool:
        return copy["integrity"] == "no such table: stock" and not copy["was_announced"]

    # Until its first copy is whole, which it then announces, it has the state at LSN 0.
    for copy in dropwhile(is_blank, sorted(model.of("replica"), key=lambda copy: copy["t1"])):
        shop = shops_of(model)[copy["volume"]]
        sums = shop.sums[-1:] if copy["is_last"] else shop.sums[: shop.ceiling(copy["t1"]) + 1]
        if copy["integrity"] != "ok" or copy["sum"] not in sums:
            yield "a state that the volume never had, or not the last one at the end", copy


def row_events_are_ordered_and_exact(model: Model) -> Findings:
    for feed in model.of("rows"):
        [(name, cursor)] = feed["cursors"].items()
        shop = shops_of(model)[name]
        for lsn, event in enumerate(feed["events"], cursor + 1):
            if event["lsn"] != lsn or lsn > shop.ceiling(event["at"]):
                yield f"out of order, or not in the history, where {lsn} was due", event
                break
            told = [(r["table"], r["key"], r["op"], r["before"], r["after"]) for r in event["rows"]]
            true = [
                (table, {KEYS[table]: key}, operation(before, after), before, after)
                for (table, key), (before, after) in shop.changes[lsn].items()
                if feed["detail"] in ("rows", table)
            ]
            if sorted(map(repr, told)) != sorted(map(repr, true)):
                yield f"the rows that changed are {true}", event
            if any(event[field] != shop.events[lsn][field] for field in ("id", "checksum")):
                yield "another commit than the final history has at its LSN", event


def operation(before: Row, after: Row) -> str:
    return "insert" if not before else "update" if after else "delete"


def no_sale_without_the_store(model: Model) -> Findings:
    for outage in model.of("store_down"):
        for _, sale in sales(model, "saved"):
            if outage["t0"] < sale["t0"] and sale["t1"] < outage["t1"]:
                yield "sent and saved while the store was down", sale


def sql_errors_are_the_documented_ones(model: Model) -> Findings:
    for _, sale in sales(model, "refused", "unknown"):
        if sale["code"] and not is_duplicate(sale):
            is_excused = sale["code"] in (*EXCUSED[sale["way"]], *UNKNOWN)
            if not is_excused:
                yield f"{sale['code']}, which no fault excuses", sale
    for entry in model.of("rows", "copy", "shop head", "shop restore"):
        error = entry.get("ended", {}).get("error", "unavailable")
        if entry["status"] in (400, 404, 410, 422, 500) or error not in (
            "unavailable",
            "overloaded",
        ):
            yield "an error that no fault excuses", entry | {"events": None}


def every_cashier_recovers(model: Model) -> Findings:
    for entry in model.of("stuck"):
        yield "no sale after the faults", entry


def the_bucket_has_the_shops(model: Model) -> Findings:
    for entry in model.of("verify"):
        stored = {told["name"]: told for told in entry["report"].get("volumes", [])}
        for name, shop in shops_of(model).items():
            told, last = stored.get(name, {}), shop.events[-1]
            if (told.get("head"), told.get("checksum")) != (shop.head, last.get("checksum")):
                yield f"the bucket's head of {name} is not the one that was served", told


def tally(model: Model) -> Counter[str]:
    counts = Counter(
        f"{sale['way']} {sale['code'] or sale['outcome']}" for sale in model.of("sale")
    )
    for shop, sale in sales(model, "unknown"):
        counts["unknown, and in the history"] += sale["plan"]["key"] in shop.lsn_of
    for shop, sale in sales(model, "refused", "unknown"):
        who = "opted in" if sale.get("unsaved") else "plain"
        counts[f"{who}, and failed after rows"] += bool(sale["saw"])
        counts[f"{who}, and saw a lost commit"] += saw_a_lost_commit(shop, sale)
    undoing = (s for _, s in sales(model, "saved") if "undo_later" in s["plan"])
    counts["restores past their base"] = len(
        {sale["lsn"] for sale in undoing if sale["lsn"] > sale["plan"]["base"] + 1}
    )
    counts.update(f"saved: {s['mode']}" for _, s in sales(model, "saved"))
    counts["row events"] = sum(len(feed["events"]) for feed in model.of("rows"))
    counts["shop exports"] = len(model.of("copy", status=200))
    counts["replica states"] = len({copy["sum"] for copy in model.of("replica")})
    return +counts


def the_shops_have_substance(model: Model) -> Findings:
    counts = tally(model)
    needed = [f"{way} {outcome}" for way in EXCUSED for outcome in ("saved", "read")]
    for name in (*needed, "row events", "shop exports") if model.run["shops"] else ():
        if counts[name] < 10:
            yield "too few to judge by", (name, counts[name])


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    saved_sales_survive,
    refused_sales_never_appear,
    a_duplicate_receipt_was_saved,
    sales_are_serial,
    queries_are_exact_and_fresh,
    plain_cashiers_see_only_saved_commits,
    exports_are_whole_databases,
    the_replica_has_only_true_states,
    row_events_are_ordered_and_exact,
    no_sale_without_the_store,
    sql_errors_are_the_documented_ones,
    every_cashier_recovers,
    the_bucket_has_the_shops,
    the_shops_have_substance,
)
