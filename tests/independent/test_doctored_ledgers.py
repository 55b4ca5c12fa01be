"""Each check of ledgers and sinks must notice a true record that is falsified in one place."""

import json
import math
from typing import Any

from pyarrow import fs

from . import lake_checks, ledger_checks, record
from .lakes import Lake
from .ledger_checks import entered, ledgers_of
from .model import Model
from .test_promises import step

DOCTORS: list[Any] = []
# What these checks read. The rest would only slow each doctor down.
KINDS = ("run", "audit", "sending", "look", "entries", "rewrite", "sale", "rows", "file", "glance")


def caught_by(check):
    return lambda doctor: DOCTORS.append((check, doctor))


def books(model):
    return ledgers_of(model)[model.run["ledgers"][0]]


def last(model, outcome, **fields):
    wanted = {"outcome": outcome, "volume": model.run["ledgers"][0], "way": "http", **fields}
    found = (s for s in model.of("sending") if s["id"] and wanted.items() <= s.items())
    return max(found, key=lambda sending: sending["t0"])


def last_look(model):
    found = (look for look in model.of("look") if not look["code"] and look["saw"][0])
    return max(found, key=lambda look: look["t0"])


def last_entry(model):
    return entered(books(model).events[last(model, "saved", shape="batch")["lsn"]])[0]


def live_events(model):
    [audit] = model.of("audit")
    return max((f["events"] for f in model.of("entries") if f["t0"] < audit["t0"]), key=len)


def with_an_origin(model):
    return next(e for feed in model.of("entries") for e in feed["events"] if "origin" in e)


def file_of(model, table):
    return next(file for file in model.of("file") if file["table"] == table)


def life(**fields):
    true = {"lake": "folder", "t0": 0, "t1": 1, "exit": None, "wrote": True, "said": ""}
    return {"kind": "sink", **true, "is_last": False, "is_replaced": False, **fields}


@caught_by(ledger_checks.an_id_applies_once)
def a_resend_applies_again(model):
    last(model, "saved", shape="batch")["id"] = next(iter(books(model).lsns_of_id))


@caught_by(ledger_checks.an_id_applies_once)
def a_resend_that_changes_no_row_applies_again(model):
    feed = max(model.of("entries"), key=lambda feed: feed["t0"])
    event = feed["events"][-1]
    feed["events"].append(event | {"lsn": event["lsn"] + 1, "id": "another", "rows": []})


@caught_by(ledger_checks.a_sending_is_told_what_happened)
def a_sending_is_told_another_lsn(model):
    last(model, "saved", shape="batch")["lsn"] -= 1


@caught_by(ledger_checks.a_sending_is_told_what_happened)
def a_refused_sending_is_saved(model):
    last(model, "saved", shape="batch").update(outcome="refused", code="UNAVAILABLE", lsn=None)


@caught_by(ledger_checks.already_saved_names_the_commit)
def a_rollback_uses_up_an_id(model):
    last(model, "already saved")["id"] = "rolled back"


@caught_by(ledger_checks.already_saved_names_the_commit)
def already_saved_names_another_commit(model):
    sending = last(model, "already saved")
    sending.update(lsn=sending["lsn"] - 1, message=f"at LSN {sending['lsn'] - 1}")


@caught_by(ledger_checks.already_saved_names_the_commit)
def a_sending_is_taken_for_its_own_resend(model):
    sending = last(model, "saved", shape="batch")
    sending.update(outcome="already saved", message=f"at LSN {sending['lsn']}")


@caught_by(ledger_checks.a_saved_id_stops_the_statements)
def a_resend_gets_a_constraint_error(model):
    sending = last(model, "already saved", is_audit=True)
    sending.update(outcome="refused", code=ledger_checks.NOT_NULL, lsn=None)


@caught_by(ledger_checks.an_unknown_outcome_names_its_commit)
def an_unknown_outcome_names_another_commit(model):
    sending = last(model, "saved", shape="batch")
    sending.update(outcome="unknown", code="OUTCOME_UNKNOWN", commit="another", message="")


@caught_by(ledger_checks.an_unknown_outcome_names_its_commit)
def a_lost_sending_is_said_to_be_saved(model):
    sending = last(model, "already saved", is_audit=True, shape="batch")
    sending.update(outcome="unknown", code="OUTCOME_UNKNOWN")


@caught_by(ledger_checks.final_results_rest_on_saved_commits)
def a_look_sees_an_entry_that_is_lost(model):
    last_look(model)["saw"][0][0][1] = "'lost'"


@caught_by(ledger_checks.final_results_rest_on_saved_commits)
def a_look_is_stale(model):
    last_look(model)["saw"] = [books(model).lasts[1]]


@caught_by(ledger_checks.final_results_rest_on_saved_commits)
def a_replay_runs_on_a_later_state(model):
    sending = last(model, "saved", shape="batch")
    sending["saw"] = [books(model).lasts[sending["lsn"]]]


@caught_by(ledger_checks.values_are_exact)
def a_double_loses_its_last_bit(model):
    entry = last_entry(model)
    entry["real"] = ascii(math.nextafter(float(entry["real"]), 0) or 1.0)


@caught_by(ledger_checks.values_are_exact)
def an_integer_becomes_a_double(model):
    entry = last_entry(model)
    entry["whole"] = ascii(float(entry["whole"]))


@caught_by(ledger_checks.entry_events_agree)
def a_subscriber_misses_a_commit(model):
    live_events(model).pop(0)


@caught_by(ledger_checks.entry_events_agree)
def a_subscriber_gets_another_row(model):
    next(event for event in live_events(model) if event["rows"])["rows"][0]["op"] = "replace"


@caught_by(ledger_checks.origins_are_true)
def an_origin_is_lost(model):
    del with_an_origin(model)["origin"]


@caught_by(ledger_checks.origins_are_true)
def a_sale_is_called_an_import(model):
    max((feed["events"] for feed in model.of("rows")), key=len)[-1]["origin"] = "import"


@caught_by(ledger_checks.clerks_get_documented_errors)
def a_constraint_error_lacks_its_extended_code(model):
    last(model, "saved").update(outcome="refused", shape="failing", code="SQLITE_CONSTRAINT")


@caught_by(ledger_checks.the_ledgers_have_substance)
def no_resend_is_recognised(model):
    for sending in model.of("sending"):
        sending["code"] = None


@caught_by(lake_checks.each_row_is_in_one_file)
def a_file_is_written_twice(model):
    return file_of(model, "entries") | {"path": "again"}


@caught_by(lake_checks.each_row_is_in_one_file)
def a_row_is_left_out(model):
    file_of(model, "stock")["events"].pop()


@caught_by(lake_checks.each_row_is_in_one_file)
def a_file_has_a_commit_that_was_lost(model):
    events = file_of(model, "sales")["events"]
    events.append(events[-1] | {"lsn": 10**9})


@caught_by(lake_checks.each_row_is_in_one_file)
def rows_change_places(model):
    first, second = file_of(model, "prices")["events"][:2]
    first["seq"], second["seq"] = second["seq"], first["seq"]


@caught_by(lake_checks.each_row_is_in_one_file)
def a_value_is_not_rescued(model):
    events = file_of(model, "entries")["events"]
    next(e["after"] for e in events if e["after"]["anything"] != "None")["anything"] = "None"


@caught_by(ledger_checks.values_are_exact)
def an_id_falls(model):
    [audit] = model.of("audit")
    feeds = (feed for feed in model.of("entries") if feed["t0"] > audit["t0"])
    events = [e for feed in feeds for e in feed["events"] if entered(e) and not e.get("origin")]
    next(row for row in events[-1]["rows"] if row["table"] == "entries")["key"]["number"] = -1


@caught_by(lake_checks.files_describe_their_commits)
def a_time_has_no_zone(model):
    file_of(model, "entries")["zone"] = None


@caught_by(lake_checks.files_describe_their_commits)
def a_file_has_another_origin(model):
    file_of(model, "entries")["events"][-1]["origin"] = "another"


@caught_by(lake_checks.files_never_change)
def a_file_is_written_anew(model):
    model.of("glance")[0]["digest"] = "0"


@caught_by(lake_checks.columns_keep_their_types)
def a_type_drifts(model):
    file = file_of(model, "stock")
    return file | {"types": file["types"] | {"sold": "string"}}


@caught_by(lake_checks.sinks_keep_trying)
def a_sink_gives_up(model):
    return life(lake="bucket", exit=1, wrote=False)


@caught_by(lake_checks.sinks_keep_trying)
def a_sink_does_not_catch_up(model):
    return life(is_last=True, exit=1)


@caught_by(lake_checks.the_sinks_have_substance)
def no_sink_writes(model):
    for entry in model.of("sink"):
        entry["wrote"] = False


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} == {*ledger_checks.CHECKS, *lake_checks.CHECKS}


def test_doctored_records_are_caught(own_cluster, extension, tmp_path):
    folder, files = tmp_path / "record", tmp_path / "lake"
    options = ("--seconds=8", "--processes=0", "--extension", extension)
    step("record", folder, *options, "--node", *own_cluster.urls)
    run = record.load(folder, "run")[0]
    own_cluster.run("sink", files, *run["shops"], *run["ledgers"], "--once")
    lake = Lake(record.Journal(folder, "sinks"), "folder", fs.LocalFileSystem(), str(files))
    lake.glance()
    lake.read()
    kept = [entry for entry in record.load(folder) if entry["kind"] in KINDS]
    text = json.dumps([*kept, life()])
    true = Model(json.loads(text))
    assert not [finding for check in {check for check, _ in DOCTORS} for finding in check(true)]
    for check, doctor in DOCTORS:
        entries = json.loads(text)
        added = doctor(Model(entries))
        assert any(check(Model([*entries, added] if added else entries))), doctor.__name__
