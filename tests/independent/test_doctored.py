"""Each check must notice a true record that has been falsified in one place."""

import json
from datetime import UTC, datetime
from typing import Any

import pytest

from . import backup_checks, checks, cursor_checks, handler_checks, record
from .model import Model, acknowledged, key_of
from .test_promises import step

DOCTORS: list[Any] = []


def caught_by(check):
    return lambda doctor: DOCTORS.append((check, doctor))


def one(model, kind, status=None, where=lambda entry: True):
    return next(entry for entry in reversed(model.of(kind, status=status)) if where(entry))


def logs(model, sort):
    return [entry["commits"] for entry in model.of("history") if entry["volume"].endswith(sort)]


def a_read(model, kind, past):
    def fits(entry):
        floor = model.volumes[entry["volume"]].floor(entry["t0"])
        is_empty = entry["answer"].get("pages") == []
        return ("lsn" in entry["query"]) == past and floor > 1 and not is_empty

    return one(model, kind, 200, fits)


def a_turn(model, field):
    """The plan, as first sent, of a commit that was saved in a turn."""
    plans = (state.plan for volume in model.volumes.values() for state in volume.states)
    return next(plan for plan in plans if "turn" in plan and field in plan)


def events(model, detail):
    feeds = [feed for feed in model.of("feed") if feed["detail"] == detail]
    return max((feed["events"] for feed in feeds), key=len)


def every_commit(model):
    return [logged for name in model.run["volumes"] for logged in model.volumes[name].log]


@caught_by(cursor_checks.workers_miss_nothing)
def a_handover_skips_a_commit(model):
    return {"kind": "workers", "lives": [every_commit(model)[:5], every_commit(model)[6:]]}


@caught_by(cursor_checks.workers_miss_nothing)
def a_worker_gets_a_commit_that_was_lost(model):
    commits = every_commit(model)
    return {"kind": "workers", "lives": [commits, [commits[0] | {"checksum": "0"}]]}


def handled(*batches):
    return {"kind": "handled", "batches": list(batches)}


@caught_by(handler_checks.a_failing_command_misses_nothing)
def a_failed_batch_does_not_come_again(model):
    return handled(every_commit(model)[:5], every_commit(model)[6:])


@caught_by(handler_checks.a_failing_command_misses_nothing)
def a_batch_is_out_of_order(model):
    return handled(every_commit(model)[::-1])


def recovery(model, **fields):
    """A true one, of a backup that was made after the last commit."""
    end = max(entry["t1"] for entry in model.of("commit")) + model.run["clock"] + 1
    told = {"as_of": datetime.fromtimestamp(end, UTC).strftime(record.RFC_3339)}
    report = json.loads(json.dumps(model.of("verify")[0]["report"]))
    return {"kind": "recovery", "asked": None, "told": told, "report": report, **fields}


@caught_by(backup_checks.a_recovery_is_a_prefix_of_each_history)
def a_recovery_lacks_an_acknowledged_commit(model):
    made = recovery(model)
    told = next(v for v in made["report"]["volumes"] if v["name"].endswith("strict"))
    before = model.volumes[told["name"]].log[-2]
    told.update(head=before["lsn"], checksum=before["checksum"])
    return made


@caught_by(backup_checks.a_recovery_is_a_prefix_of_each_history)
def a_recovery_has_a_commit_that_was_lost(model):
    made = recovery(model)
    made["report"]["volumes"][0]["checksum"] = "0"
    return made


@caught_by(backup_checks.a_recovery_is_a_prefix_of_each_history)
def a_recovery_passes_its_time(model):
    return recovery(model, asked=every_commit(model)[0]["time"])


@caught_by(backup_checks.a_recovery_is_a_prefix_of_each_history)
def a_recovery_fails(model):
    return recovery(model, told={}, report={})


def recovered_guard(model, **fields):
    as_of = recovery(model)["told"]["as_of"]
    cursors = dict.fromkeys(model.volumes, 10**9)
    about = {"consumer": "guard", "as_of": as_of, "cursors": cursors, "errors": {}}
    return {"kind": "recovered_consumer", **about, **fields}


@caught_by(backup_checks.recovered_consumers_can_resume)
def a_recovery_lacks_a_saved_cursor(model):
    return recovered_guard(model, cursors={})


@caught_by(backup_checks.recovered_consumers_can_resume)
def retention_has_passed_a_recovered_cursor(model):
    return recovered_guard(model, errors={"till": "expired"})


@caught_by(backup_checks.the_backup_keeps_up)
def a_backup_gives_up(model):
    return {"kind": "backup", "exit": 1, "said": "Generation 1 is 6.6 s behind. Copied 2 MiB"}


@caught_by(backup_checks.the_backup_keeps_up)
def a_backup_stalls(model):
    return recovery(model, asked="2999-01-01T00:00:00Z")


@caught_by(checks.plain_turns_show_only_saved_commits)
def a_plain_turn_shows_a_commit_that_was_lost(model):
    one(model, "turn", 200, lambda turn: not turn["unsaved"])["answer"]["pages"][0] = "lost"


@caught_by(checks.acknowledged_commits_survive)
def the_last_commit_is_lost(model):
    for log in logs(model, "strict"):
        log.pop()


@caught_by(checks.acknowledged_commits_survive)
def a_resend_gets_another_lsn(model):
    one(model, "commit", 200)["answer"]["lsn"] += 1


@caught_by(checks.acknowledged_commits_survive)
def a_transaction_gets_another_lsn(model):
    one(model, "transact", where=acknowledged)["lsn"] += 1


@caught_by(checks.refused_commits_never_appear)
def a_refused_commit_is_applied(model):
    one(model, "commit", 200, lambda entry: "audit" in entry["plan"]["key"])["status"] = 503


@caught_by(checks.refused_commits_never_appear)
def an_abandoned_run_is_applied(model):
    runs = one(model, "transact", where=acknowledged)["runs"]
    runs.append(runs[-1] | {"key": "the next run"})


@caught_by(checks.history_is_linear)
def a_gap(model):
    for log in logs(model, "strict"):
        log[-1]["lsn"] += 1


@caught_by(checks.history_is_linear)
def a_commit_is_applied_twice(model):
    for log in logs(model, "strict"):
        log.append(log[-1] | {"lsn": len(log) + 1})


@caught_by(checks.history_is_linear)
def a_commit_from_nobody(model):
    for log in logs(model, "strict"):
        log.append(log[-1] | {"lsn": len(log) + 1, "note": "stray"})


@caught_by(checks.history_is_linear)
def time_goes_back(model):
    for log in logs(model, "strict"):
        log[-1]["time"] = "2001-01-01T00:00:00Z"


@caught_by(checks.history_is_linear)
def a_node_served_a_fork(model):
    entry = one(model, "log", 200, lambda entry: entry["answer"]["commits"])
    entry["answer"]["commits"][0]["checksum"] = "0"


@caught_by(checks.conflicts_follow_the_rules)
def a_stale_strict_commit_is_accepted(model):
    one(model, "commit", 200, lambda entry: "audit" in entry["plan"]["key"])["plan"]["base"] -= 1


@caught_by(checks.conflicts_follow_the_rules)
def a_commit_with_a_stale_read_is_accepted(model):
    plan = one(model, "commit", 200, lambda entry: "audit" in entry["plan"]["key"])["plan"]
    plan |= {"base": plan["base"] - 1, "reads": [0], "writes": []}


@caught_by(checks.conflicts_follow_the_rules)
def a_conflict_names_an_old_head(model):
    entry = one(model, "commit", 409)
    entry["answer"]["head"] = model.volumes[entry["volume"]].floor(entry["t0"]) - 1


@caught_by(checks.conflicts_follow_the_rules)
def a_harmless_commit_is_refused(model):
    def crosses_no_deletion(entry):
        states, plan = model.volumes[entry["volume"]].states, entry["plan"]
        since = states[plan.get("base", 0) + 1 : entry["answer"]["head"] + 1]
        return "base" in plan and all(state.exists for state in since)

    one(model, "commit", 409, crosses_no_deletion)["plan"] |= {"reads": [], "writes": []}


@caught_by(checks.an_id_names_one_commit)
def other_content_is_acknowledged(model):
    one(model, "reuse")["status"] = 200


@caught_by(checks.transactions_are_serial)
def a_lost_update(model):
    one(model, "transact", where=acknowledged)["runs"][-1]["saw"][0][1] = "0"


@caught_by(checks.transactions_are_serial)
def a_dirty_read(model):
    entry = one(model, "transact", where=lambda e: e["lsn"] and not acknowledged(e))
    entry["runs"][-1]["saw"][0][1] = "0"


@caught_by(checks.transactions_are_serial)
def a_turn_shows_a_wrong_page(model):
    a_turn(model, "saw")["saw"][0][1] = "0"


@caught_by(checks.transactions_are_serial)
def a_turn_shows_a_wrong_size(model):
    a_turn(model, "saw_size")["saw_size"] += 1


@caught_by(checks.snapshots_are_exact_and_fresh)
def a_read_behind_the_head_gets_the_head(model):
    entry = a_read(model, "behind", past=True)
    head = model.volumes[entry["volume"]].states[-1]
    entry["query"]["page"], entry["answer"]["pages"] = "0", [head.page(0)]


@caught_by(checks.snapshots_are_exact_and_fresh)
def a_wrong_page(model):
    a_read(model, "pages", past=True)["answer"]["pages"][0] = "0"


@caught_by(checks.snapshots_are_exact_and_fresh)
def a_short_export(model):
    a_read(model, "export", past=True)["answer"]["pages"].pop()


@caught_by(checks.snapshots_are_exact_and_fresh)
def a_wrong_checksum(model):
    a_read(model, "head", past=False)["answer"]["checksum"] = "0"


@caught_by(checks.snapshots_are_exact_and_fresh)
def an_exact_but_stale_snapshot(model):
    entry = a_read(model, "export", past=False)
    volume = model.volumes[entry["volume"]]
    lsn = volume.floor(entry["t0"]) - 1
    entry["answer"] = {"lsn": lsn, "pages": volume.states[lsn].pages}


@caught_by(checks.snapshots_are_exact_and_fresh)
def half_of_a_commit_is_applied(model):
    key = key_of(logs(model, "strict")[0][-1])
    one(model, "commit", 200, lambda e: e["plan"]["key"] == key)["plan"]["writes"].append([1, 0, 8])


@caught_by(checks.snapshots_are_exact_and_fresh)
def an_acknowledged_lsn_is_unknown(model):
    entry = a_read(model, "pages", past=False)
    lsn = model.volumes[entry["volume"]].floor(entry["t0"])
    entry["query"]["lsn"] = lsn
    entry |= {"status": 404, "answer": {"error": "no_such_lsn", "head": lsn - 1}}


@caught_by(checks.listings_are_exact_and_fresh)
def a_volume_is_not_listed(model):
    entry = one(model, "list", 200, lambda e: "strict" in json.dumps(e["answer"]["volumes"]))
    entry["answer"]["volumes"].pop()


@caught_by(checks.feeds_are_ordered_and_exact)
def an_event_is_skipped(model):
    del events(model, "pages")[0]


@caught_by(checks.feeds_are_ordered_and_exact)
def an_event_has_the_wrong_page(model):
    next(event for event in events(model, "pages") if event["pages"])["pages"][0]["data"] = "0"


@caught_by(checks.feeds_are_ordered_and_exact)
def an_event_lacks_its_id(model):
    events(model, "changes")[0]["event_id"] = None


@caught_by(checks.feeds_reach_the_head)
def a_feed_stops_short(model):
    entry = one(model, "followed")
    entry["cursors"] = dict.fromkeys(entry["cursors"], 0)


@caught_by(checks.feeds_reach_the_head)
def the_last_new_volume_never_joins(model):
    till = list(model.volumes)[-1]
    del one(model, "followed", where=lambda entry: till in entry["heads"])["cursors"][till]


@caught_by(checks.feeds_are_ordered_and_exact)
def a_new_volume_joins_after_its_first_commit(model):
    feeds = (feed for feed in model.of("feed") if "prefix" in feed and "consumer" not in feed)
    events = max((feed["events"] for feed in feeds), key=len)
    events.remove(next(e for e in events if e["lsn"] == 1 and "0001" in e["volume"]))


@caught_by(checks.feeds_are_ordered_and_exact)
def a_volume_outside_the_prefix_joins(model):
    one(model, "feed", 200, lambda feed: "prefix" in feed and feed["events"])["prefix"] += "x"


@caught_by(checks.reads_by_time_are_exact)
def a_read_by_time_gets_the_commit_before(model):
    def is_settled(entry):
        return 1 < entry["answer"]["head"] <= model.volumes[entry["volume"]].floor(entry["t0"])

    entry = one(model, "timed", 200, is_settled)
    before = model.volumes[entry["volume"]].log[entry["answer"]["head"] - 2]
    entry["answer"] = before | {"head": before["lsn"]}


@caught_by(checks.reads_by_time_are_exact)
def a_read_by_time_gets_another_state(model):
    one(model, "timed", 200, lambda entry: entry["answer"]["head"])["answer"]["page_count"] += 1


@caught_by(checks.diffs_are_exact)
def a_diff_lacks_a_page(model):
    one(model, "diff", 200, lambda entry: entry["answer"]["runs"])["answer"]["runs"][0]["end"] -= 1


@caught_by(checks.diffs_are_exact)
def a_diff_has_a_page_too_many(model):
    one(model, "diff", 200)["answer"]["runs"].append({"start": 9000, "end": 9001})


def final_positions(model):
    def is_final(entry):
        return entry["consumer"] == "reader" and entry["answer"]["positions"]

    looks = [entry for entry in model.of("cursors", status=200) if is_final(entry)]
    return max(looks, key=lambda entry: entry["t0"])["answer"]["positions"]


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_cursor_goes_back_to_an_earlier_save(model):
    at = final_positions(model)[0]
    saves = (entry["cursors"] for entry in model.of("save") if entry["consumer"] == "reader")
    at["after"] = min(saved[at["volume"]] for saved in saves if at["volume"] in saved)


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_cursor_runs_ahead_of_its_saves(model):
    final_positions(model)[0]["after"] += 1


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_save_that_was_refused_is_stored(model):
    at = final_positions(model)[0]
    at["after"] += 1
    save = one(model, "save", 200, lambda entry: entry["consumer"] == "reader")
    refusal = {"status": 410, "answer": {"error": "expired", "oldest": at["after"] + 1}}
    # It ends after every look, so only its status can show that the last one is wrong.
    return save | refusal | {"cursors": {at["volume"]: at["after"]}, "t1": float("inf")}


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_cursor_is_lost(model):
    final_positions(model).pop(0)


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_saved_cursor_is_called_unsaved(model):
    final_positions(model)[0] |= {"after": 0, "unsaved": True}


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_cursor_that_has_moved_is_called_unsaved(model):
    max(final_positions(model), key=lambda at: at["after"])["unsaved"] = True


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_consumer_lags_in_a_volume_that_it_never_followed(model):
    look = one(model, "cursors", 200, lambda entry: entry["consumer"] == "guard")
    volume = next(name for name in model.volumes if name not in str(look["answer"]))
    head = min(model.volumes[volume].possible_heads(look))
    look["answer"]["positions"].append(
        {"volume": volume, "after": 0, "head": head, "unsaved": True}
    )


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_position_has_a_stale_head(model):
    final_positions(model)[0]["head"] -= 1


@caught_by(cursor_checks.cursors_are_kept_and_only_rise)
def a_removed_consumer_stays(model):
    looks = [entry for entry in model.of("cursors", status=200) if entry["consumer"] == "reader"]
    max(looks, key=lambda entry: entry["t0"])["answer"]["positions"] = final_positions(model)


def last_resumption(model):
    return max((feed for feed in model.of("feed") if "started" in feed), key=lambda f: f["t0"])


@caught_by(cursor_checks.consumers_resume_from_their_cursors)
def a_consumer_resumes_past_its_cursor(model):
    cursors = last_resumption(model)["cursors"]
    cursors[min(cursors)] += 1


@caught_by(cursor_checks.consumers_resume_from_their_cursors)
def a_consumer_starts_again_from_nothing(model):
    last_resumption(model)["cursors"].clear()


def expire(model, past_guard=0, asked=0, retention=0.001):
    """A last read of the first till gets `expired`. With the defaults, that breaks no rule."""
    model.run["retention"] = retention
    guards = [entry for entry in model.of("save") if entry["consumer"] == "guard"]
    till = min(name for entry in guards for name in entry["cursors"])
    oldest = max(entry["cursors"].get(till, 0) for entry in guards) + past_guard
    at = min(entry["t0"] for entry in model.of("remove") if entry["consumer"] == "reader")
    answer = {"error": "expired", "oldest": oldest}
    read = {"kind": "head", "volume": till, "query": {"lsn": asked}, "node": ""}
    return read | {"t0": at - 0.002, "t1": at - 0.001, "status": 410, "answer": answer}


@caught_by(cursor_checks.retention_passes_no_cursor)
def retention_passes_a_cursor_by_one(model):
    return expire(model, past_guard=1)


@caught_by(cursor_checks.retention_passes_no_cursor)
def a_first_cursor_is_saved_though_retention_had_passed_it(model):
    read = expire(model)
    late = one(model, "save", 200, lambda entry: entry["consumer"].startswith("c"))
    late |= {"consumer": "late", "cursors": {read["volume"]: 0}, "t0": read["t1"] + 1}
    return read


@caught_by(cursor_checks.retention_passes_no_cursor)
def a_consumers_feed_expires(model):
    last_resumption(model)["ended"] = expire(model)["answer"]


@caught_by(cursor_checks.only_old_history_expires)
def a_kept_lsn_is_called_expired(model):
    return expire(model, asked=expire(model)["answer"]["oldest"])


@caught_by(cursor_checks.only_old_history_expires)
def history_expires_early(model):
    return expire(model, retention=60)


@caught_by(cursor_checks.only_old_history_expires)
def a_feed_expires_without_a_retention(model):
    feed = one(model, "feed", 200, lambda feed: not cursor_checks.is_of_many(feed))
    feed |= {"events": [], "cursors": dict.fromkeys(feed["cursors"], 0)}
    feed["ended"] = {"error": "expired", "oldest": 1}


@caught_by(checks.the_record_has_substance)
def retention_never_dropped_anything(model):
    model.run["retention"] = 1


@caught_by(checks.no_acknowledgement_without_the_store)
def a_local_acknowledgement(model):
    entry = one(model, "commit", 200, lambda entry: "audit" in entry["plan"]["key"])
    return {"kind": "store_down", "t0": entry["t0"] - 0.001, "t1": entry["t1"] + 0.001}


@caught_by(checks.answers_come_in_time)
def a_late_answer(model):
    entry = one(model, "commit", 200)
    entry["t1"] = entry["sent"] + 10.01


@caught_by(checks.answers_come_in_time)
def a_late_turn(model):
    entry = one(model, "turn", 200)
    entry["t1"] = entry["sent"] + 10.01


@caught_by(checks.errors_are_the_documented_ones)
def damage_is_reported(model):
    one(model, "pages").update(status=500, answer={"error": "damaged", "message": ""})


@caught_by(checks.every_node_recovers)
def one_node_has_another_history(model):
    logs(model, "strict")[-1].pop()


@caught_by(checks.the_bucket_is_whole)
def the_bucket_is_damaged(model):
    one(model, "verify")["report"] = {"whole": False}


@caught_by(checks.the_bucket_is_whole)
def the_bucket_lacks_a_commit(model):
    one(model, "verify")["report"]["volumes"][0]["head"] -= 1


@caught_by(checks.background_load_is_right)
def the_benchmark_saw_a_wrong_answer(model):
    return {"kind": "bench", "report": {"wrong_answers": 1}}


@caught_by(checks.the_record_has_substance)
def no_event_ever_came(model):
    for feed in model.of("feed"):
        feed["events"].clear()


@caught_by(checks.the_record_has_substance)
def no_turn_ever_committed(model):
    for entry in model.of("commit"):
        entry["plan"].pop("turn", None)


@pytest.mark.parametrize(
    ("refusals", "lacking"),
    [
        ([("head", 5, 1), ("save", 6, 2)], set()),
        ([("head", 5, 1), ("save", 5, 2)], {"trims"}),
        ([("head", 5, 1), ("head", 6, 2)], {"refused"}),
        ([("head", 5, 11), ("save", 6, 12)], {"trims", "refused"}),
    ],
)
def test_retention_must_be_met_before_the_audit(refusals, lacking):
    options = {"transact": False, "consumers": True, "retention": 2}
    entries = [{"kind": "run", "volumes": [], **options}, {"kind": "audit", "t0": 10}]
    for kind, oldest, at in refusals:
        asked = {"cursors": {"a": 1}} if kind == "save" else {"volume": "a", "query": {"lsn": 1}}
        answer = {"error": "expired", "oldest": oldest}
        entries.append({"kind": kind, "t1": at, "status": 410, "answer": answer, **asked})
    few = [str(evidence) for _, evidence in checks.the_record_has_substance(Model(entries))]
    assert {word for word in ("trims", "refused") if word in " ".join(few)} == lacking


def test_every_check_has_a_doctored_record():
    assert {check for check, _ in DOCTORS} == set(checks.CHECKS)


def test_doctored_records_are_caught(own_cluster, tmp_path):
    folder = tmp_path / "record"
    options = ("--seconds=10", "--processes=2", "--transact", "--consumers")
    step("record", folder, *options, "--node", *own_cluster.urls)
    for node in own_cluster.nodes:
        node.kill()
    verified = {"kind": "verify", "report": json.loads(own_cluster.run("verify", "--json"))}
    text = json.dumps([*record.load(folder), verified])
    bare = Model(json.loads(text))
    true = Model([*json.loads(text), recovery(bare), handled(every_commit(bare))])
    before = {check: list(check(true)) for check in checks.CHECKS}
    for check, doctor in DOCTORS:
        entries = json.loads(text)
        added = doctor(Model(entries))
        after = check(Model([*entries, added] if added else entries))
        assert any(finding not in before[check] for finding in after), doctor.__name__
    assert not any(before.values()), "the true record has violations"
    entries = json.loads(text)
    lawful = Model([*entries, expire(Model(entries))])
    assert not list(cursor_checks.retention_passes_no_cursor(lawful))
    assert not list(cursor_checks.only_old_history_expires(lawful))
