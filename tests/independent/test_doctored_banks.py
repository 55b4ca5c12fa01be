"""Each check of the banks must notice a true record that is falsified in one place."""

import json
from typing import Any

from . import bank_checks, record
from .model import Model
from .test_promises import step

DOCTORS: list[Any] = []
KINDS = ("run", "transfer", "mirror", "statement", "bank")


def caught_by(check):
    return lambda doctor: DOCTORS.append((check, doctor))


def all_saved(model):
    return [transfer for transfer in model.of("transfer") if transfer["outcome"] == "saved"]


def saved(model):
    return all_saved(model)[-1]


def step_with(model, field):
    transfers = all_saved(model)
    return next(step for transfer in transfers for step in transfer["steps"] if field in step)


def mirrored(model):
    return max((feed["events"] for feed in model.of("mirror")), key=len)


def snapshot(model):
    return next(e for feed in model.of("mirror") for e in feed["events"] if e["origin"])


def migration(**fields):
    return {"kind": "migration", "scripts": 1, "exit": 0, "is_last": True, **fields}


@caught_by(bank_checks.a_transfer_is_told_what_happened)
def a_refused_transfer_is_saved(model):
    saved(model).update(outcome="refused", code="STREAM_EXPIRED")


@caught_by(bank_checks.a_transfer_is_told_what_happened)
def a_transfer_is_saved_twice(model):
    for audit in model.of("bank"):
        audit["notes"].append(f"teller {saved(model)['key']}")


@caught_by(bank_checks.replayed_transactions_are_serial)
def a_stale_read_goes_on(model):
    saved(model)["steps"][1]["rows"][0][1] += 1


@caught_by(bank_checks.replayed_transactions_are_serial)
def a_replay_changes_other_rows(model):
    step_with(model, "count")["count"] += 1


@caught_by(bank_checks.replayed_transactions_are_serial)
def an_id_falls(model):
    step_with(model, "rowid")["rowid"] = -1


@caught_by(bank_checks.banks_are_whole_at_every_lsn)
def a_slip_is_stored_under_another_number(model):
    model.of("statement", status=200)[0]["slips"] = "others"


@caught_by(bank_checks.banks_are_whole_at_every_lsn)
def an_index_lacks_a_row(model):
    model.of("statement", status=200)[0]["integrity"] = "row 7 missing from index by_1"


@caught_by(bank_checks.banks_are_whole_at_every_lsn)
def a_write_is_lost(model):
    model.of("statement", status=200)[0]["sum"] = "another"


@caught_by(bank_checks.mirrors_are_exact)
def a_feed_skips_a_commit(model):
    del mirrored(model)[-2]


@caught_by(bank_checks.mirrors_are_exact)
def a_snapshot_is_of_another_state(model):
    snapshot(model)["sum"] = "another"


@caught_by(bank_checks.mirrors_are_exact)
def a_new_column_restates_rows(model):
    mirrored(model)[-1].update(origin="migration", rows=1)


@caught_by(bank_checks.each_script_applies_once)
def a_script_applies_twice(model):
    for audit in model.of("bank"):
        audit["head"].update(scripts=[1, 1], indexes=["by_1"])
    return migration()


@caught_by(bank_checks.each_script_applies_once)
def an_index_is_never_built(model):
    for audit in model.of("bank"):
        audit["head"].update(scripts=[1])
    return migration()


@caught_by(bank_checks.each_script_applies_once)
def the_last_run_fails(model):
    return migration(exit=1)


@caught_by(bank_checks.tellers_get_documented_errors)
def a_replay_fails_inside_the_node(model):
    saved(model).update(outcome="refused", code="INTERNAL")


@caught_by(bank_checks.the_banks_have_substance)
def nothing_is_replayed(model):
    for transfer in all_saved(model):
        transfer["lsns"][0] = transfer["lsns"][-1] - 1


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} == set(bank_checks.CHECKS)


def test_doctored_records_are_caught(own_cluster, extension, tmp_path):
    folder = tmp_path / "record"
    options = ("--seconds=8", "--processes=0", "--extension", extension)
    step("record", folder, *options, "--node", *own_cluster.urls)
    text = json.dumps([entry for entry in record.load(folder) if entry["kind"] in KINDS])
    true = Model(json.loads(text))
    assert not [finding for check in bank_checks.CHECKS for finding in check(true)]
    for check, doctor in DOCTORS:
        entries = json.loads(text)
        added = doctor(Model(entries))
        assert any(check(Model([*entries, added] if added else entries))), doctor.__name__
