"""Each check of SQL must notice a true record that has been falsified in one place."""

import json
from typing import Any

from . import checks, record, shop_checks
from .model import Model
from .shop_checks import shops_of
from .test_promises import step

DOCTORS: list[Any] = []


def caught_by(check):
    return lambda doctor: DOCTORS.append((check, doctor))


def last(model, outcome, **fields):
    """Of the busy shop, which has no restores."""
    wanted = {"outcome": outcome, "volume": model.run["shops"][0], **fields}
    found = (sale for sale in model.of("sale") if wanted.items() <= sale.items())
    return max(found, key=lambda sale: sale["t0"])


def busy(model):
    return shops_of(model)[model.run["shops"][0]]


def feed(model, detail):
    """The events of the longest feed of the busy shop. The audit's has the detail `sales`."""
    feeds = (f for f in model.of("rows") if model.run["shops"][0] in f["cursors"])
    return max((f["events"] for f in feeds if f["detail"] == detail), key=len)


def replica(model, **fields):
    true = {"sum": busy(model).sums[2], "integrity": "ok", "is_last": False, "t1": float("inf")}
    true["was_announced"] = True
    return {"kind": "replica", "volume": model.run["shops"][0], **true, **fields}


@caught_by(shop_checks.saved_sales_survive)
def the_last_sale_is_lost(model):
    feed(model, "sales").pop()


def renumber_last_sale(model, renumber):
    row = next(event for event in reversed(feed(model, "sales")) if event["rows"])["rows"][0]
    row["key"]["number"] = row["after"][0] = renumber(row["after"][0])


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def an_id_falls(model):
    renumber_last_sale(model, lambda _: -1)


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def an_id_leaps(model):
    renumber_last_sale(model, lambda _: 10**9)


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def a_serial_shop_skips_an_id(model):
    renumber_last_sale(model, lambda number: number + 1)
    return {"kind": "serial"}


@caught_by(shop_checks.saved_sales_survive)
def a_sale_is_told_another_lsn(model):
    last(model, "saved", way="extension")["lsn"] -= 1


@caught_by(shop_checks.refused_sales_never_appear)
def a_busy_sale_is_applied(model):
    last(model, "saved").update(outcome="refused", code="SQLITE_BUSY")


@caught_by(shop_checks.refused_sales_never_appear)
def a_rollback_is_applied(model):
    last(model, "saved").update(outcome="read", mode="rolled back")


@caught_by(shop_checks.a_duplicate_receipt_was_saved)
def a_lost_commit_is_called_a_duplicate(model):
    last(model, "read").update(outcome="refused", code="SQLITE_CONSTRAINT_UNIQUE")


@caught_by(shop_checks.sales_are_serial)
def an_update_is_lost(model):
    last(model, "saved", mode="batch", way="extension")["saw"][1][0][1] -= 1


@caught_by(shop_checks.sales_are_serial)
def a_sale_is_applied_twice(model):
    events = feed(model, "sales")
    events.append(events[-1] | {"lsn": events[-1]["lsn"] + 1})


@caught_by(shop_checks.sales_are_serial)
def a_later_sale_is_ordered_first(model):
    busy(model).sales[2]["t0"] = last(model, "saved")["t0"]


@caught_by(shop_checks.queries_are_exact_and_fresh)
def a_kept_page_is_stale(model):
    sale = last(model, "read", mode="long read")
    sale.update(lsn=1, saw=busy(model).seen(sale["plan"]["looks"], 1))


@caught_by(shop_checks.queries_are_exact_and_fresh)
def a_rollback_saw_a_commit_that_was_lost(model):
    last(model, "read", mode="rolled back")["saw"][1][0][2] = "lost"


@caught_by(shop_checks.plain_cashiers_see_only_saved_commits)
def a_refused_sale_saw_a_commit_that_was_lost(model):
    sale = last(model, "read", unsaved=False)
    sale.update(outcome="refused", code="SQLITE_BUSY")
    sale["saw"][1][0][2] = "lost"


@caught_by(shop_checks.saved_sales_survive)
def a_restore_that_is_sent_again_applies_twice(model):
    sale = last(model, "saved", volume=model.run["shops"][1], mode="restore")
    return sale | {"lsn": sale["lsn"] + 1}


@caught_by(shop_checks.sales_are_serial)
def a_restore_undoes_later_sales_unasked(model):
    sale = last(model, "saved", volume=model.run["shops"][1], mode="restore")
    sale = shops_of(model)[sale["volume"]].sales[sale["lsn"]]
    del sale["plan"]["undo_later"]
    sale["plan"]["base"] -= 1


@caught_by(shop_checks.exports_are_whole_databases)
def an_export_has_another_row(model):
    model.of("copy", status=200)[-1]["sum"] += 1


@caught_by(shop_checks.exports_are_whole_databases)
def an_export_has_a_broken_index(model):
    model.of("copy", status=200)[-1]["integrity"] = "row 7 missing from index by_last"


@caught_by(shop_checks.exports_are_whole_databases)
def an_export_is_stale(model):
    copies = (c for c in model.of("copy", status=200) if c["volume"] == model.run["shops"][0])
    max(copies, key=lambda c: c["t0"]).update(asked=None, lsn=1, sum=busy(model).sums[1])


@caught_by(shop_checks.the_replica_has_only_true_states)
def the_replica_is_torn(model):
    return replica(model, sum=1)


@caught_by(shop_checks.the_replica_has_only_true_states)
def the_replica_stays_blank(model):
    return replica(model, sum=None, integrity="no such table: stock", is_last=True)


@caught_by(shop_checks.the_replica_has_only_true_states)
def the_replica_is_blank_after_its_first_line(model):
    return replica(model, sum=None, integrity="no such table: stock")


@caught_by(shop_checks.the_replica_has_only_true_states)
def the_replica_stays_behind(model):
    return replica(model, is_last=True)


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def an_event_is_skipped(model):
    feed(model, "rows").pop(-2)


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def a_row_is_left_out(model):
    feed(model, "stock")[-1]["rows"].pop()


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def a_row_has_another_past(model):
    feed(model, "stock")[-1]["rows"][0]["before"][1] += 1


@caught_by(shop_checks.row_events_are_ordered_and_exact)
def an_event_is_of_another_history(model):
    feed(model, "rows")[-1]["checksum"] = "0"


@caught_by(shop_checks.no_sale_without_the_store)
def a_sale_is_saved_in_an_outage(model):
    sale = last(model, "saved")
    return {"kind": "store_down", "t0": sale["t0"] - 1, "t1": sale["t1"] + 1}


@caught_by(shop_checks.sql_errors_are_the_documented_ones)
def a_lost_vacuum_has_the_code_for_no_turn(model):
    last(model, "read", way="extension").update(
        outcome="refused",
        mode="vacuum",
        code="SQLITE_BUSY",
        message="nothing was saved, so run the transaction again",
    )


@caught_by(shop_checks.sql_errors_are_the_documented_ones)
def a_lost_transaction_has_the_code_for_no_turn(model):
    last(model, "read", way="extension").update(outcome="refused", code="SQLITE_BUSY")


@caught_by(shop_checks.sql_errors_are_the_documented_ones)
def a_cashier_finds_the_database_malformed(model):
    last(model, "read", way="extension").update(outcome="refused", code="SQLITE_CORRUPT")


@caught_by(shop_checks.sql_errors_are_the_documented_ones)
def a_feed_finds_the_database_malformed(model):
    model.of("rows")[0]["ended"] = {"error": "malformed_database"}


@caught_by(shop_checks.every_cashier_recovers)
def a_connection_never_sells_again(model):
    return {"kind": "stuck"}


@caught_by(shop_checks.the_bucket_has_the_shops)
def the_bucket_lacks_the_last_sale(model):
    for told in model.of("verify")[0]["report"]["volumes"]:
        told["head"] -= 1


@caught_by(shop_checks.the_shops_have_substance)
def the_extension_never_saves(model):
    for sale in model.of("sale"):
        sale["way"] = "http"


@caught_by(checks.answers_come_in_time)
def a_request_of_sql_is_late(model):
    model.of("sql")[0]["t1"] += 11


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} >= set(shop_checks.CHECKS)


def test_doctored_records_are_caught(own_cluster, extension, tmp_path):
    folder = tmp_path / "record"
    options = ("--seconds=8", "--processes=0", "--extension", extension)
    step("record", folder, *options, "--node", *own_cluster.urls)
    for node in own_cluster.nodes:
        node.kill()
    verified = {"kind": "verify", "report": json.loads(own_cluster.run("verify", "--json"))}
    (folder / "clerks.jsonl").unlink()  # No check of shops reads it.
    text = json.dumps([*record.load(folder), verified])
    true = Model([*json.loads(text), replica(Model(json.loads(text)))])
    assert not [finding for check, _ in DOCTORS for finding in check(true)]
    for check, doctor in DOCTORS:
        entries = json.loads(text)
        added = doctor(Model(entries))
        assert any(check(Model([*entries, added] if added else entries))), doctor.__name__

    entries = json.loads(text)
    copied = replica(Model(entries), t1=1e18)
    for blank_at, is_wrong in (0, False), (2e18, True):
        blank = copied | {"sum": None, "integrity": "no such table: stock", "t1": blank_at}
        model = Model([*entries, copied, blank | {"was_announced": False}])
        assert any(shop_checks.the_replica_has_only_true_states(model)) == is_wrong
