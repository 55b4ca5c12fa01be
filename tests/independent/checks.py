"""One function for each promise. Each yields what is wrong, and the evidence."""

from collections import Counter, defaultdict
from collections.abc import Callable
from datetime import datetime
from itertools import pairwise, zip_longest

from . import backup_checks, cursor_checks, handler_checks
from .consumers import TRIMS_MIN
from .cursor_checks import expiries, is_of_many
from .model import Findings, Model, State, Volume, acknowledged, key_of, written
from .record import Entry, content, digest
from .wire import NO_ANSWER, NOT_SENT

ANSWER_LIMIT_S = 10
READS = ("head", "pages", "behind", "export")
PAST = ("timed", "diff")
CURSORS = ("save", "cursors", "remove")
REQUESTS = (*READS, "commit", "reuse", "turn", "log", "list", *PAST, *CURSORS)
REFUSALS = (NOT_SENT, 400, 404, 409, 429, 503)
CODES = {
    404: ("no_such_volume", "no_such_page", "no_such_lsn"),
    409: ("conflict",),
    429: ("overloaded",),
    503: ("unavailable",),
    504: ("outcome_unknown",),
}


def acknowledged_commits_survive(model: Model) -> Findings:
    for entry in model.of("commit", "transact"):
        ack = acknowledged(entry)
        if ack and (found := model.volumes[entry["volume"]].lsn_of.get(ack[0])) != ack[1]:
            yield f"acknowledged as {ack[1]}, but the history has it at {found}", entry


def refused_commits_never_appear(model: Model) -> Findings:
    attempts = defaultdict(list)
    for entry in model.of("commit"):
        attempts[entry["volume"], entry["plan"]["key"]].append(entry)
    for (name, key), entries in attempts.items():
        statuses = {entry["status"] for entry in entries}
        if (409 in statuses or statuses <= set(REFUSALS)) and key in model.volumes[name].lsn_of:
            yield "refused, yet in the history", entries
    for entry in model.of("transact"):
        may_commit = entry["error"] in (None, "outcome_unknown")
        for run in entry["runs"][:-1] if may_commit else entry["runs"]:
            if run["key"] in model.volumes[entry["volume"]].lsn_of:
                yield f"the abandoned run {run['key']} is in the history", entry


def history_is_linear(model: Model) -> Findings:
    for name, volume in model.volumes.items():
        for lsn, state in enumerate(volume.states[1:], 1):
            if state.logged["lsn"] != lsn or volume.lsn_of[key_of(state.logged)] != lsn:
                yield f"a gap or a duplicate at {lsn}", state.logged
            if not state.plan:
                yield "nobody sent this commit", state.logged
            elif volume.floor(state.first_sent) >= lsn:
                yield "ordered before a commit that was acknowledged earlier", state.logged
            if not describes(state.logged, state):
                yield f"the log differs from what was sent: {state.plan}", state.logged
        times = [datetime.strptime(c["time"][:19], "%Y-%m-%dT%H:%M:%S") for c in volume.log]
        exact = [float("0" + logged["time"][19:-1]) for logged in volume.log]
        if any(a > b for a, b in pairwise(zip(times, exact, strict=True))):
            yield "time goes backwards", name
    for entry in model.of("log", status=200):
        after, commits = entry["query"]["after"], entry["answer"]["commits"]
        volume = model.volumes[entry["volume"]]
        if commits != volume.log[after : after + len(commits)]:
            yield "this log differs from the final one", entry
        if not commits and after < volume.floor(entry["t0"]):
            yield "an empty log before the head", entry


def conflicts_follow_the_rules(model: Model) -> Findings:
    for volume in model.volumes.values():
        for head, state in enumerate(volume.states[1:]):
            plan = state.plan
            if "base" in plan and (plan["base"] > head or volume.conflicts(plan, head)):
                yield f"accepted in spite of a conflict: {plan}", state.logged
    for entry in model.of("commit", status=409):
        volume, head = model.volumes[entry["volume"]], entry["answer"]["head"]
        if head not in volume.possible_heads(entry):
            yield f"the conflict's head is not in {volume.possible_heads(entry)}", entry
        elif "base" in entry["plan"] and not volume.conflicts(entry["plan"], head):
            yield "refused, though none of its pages had changed and nothing was deleted", entry


def an_id_names_one_commit(model: Model) -> Findings:
    for entry in model.of("reuse"):
        if entry["status"] in (200, 409):
            yield "the same id and base with other content was not invalid", entry


def transactions_are_serial(model: Model) -> Findings:
    for volume in model.volumes.values():
        for before, state in pairwise(volume.states):
            if any(before.page(page) != saw for page, saw in state.plan.get("saw", [])):
                yield f"it read something other than the state before: {state.plan}", state.logged
            if state.plan.get("saw_size", len(before.pages)) != len(before.pages):
                yield (
                    f"its turn showed another size than the one before: {state.plan}",
                    state.logged,
                )
    for entry in model.of("transact"):
        if entry["lsn"] is not None and not acknowledged(entry):
            volume, saw = model.volumes[entry["volume"]], entry["runs"][-1]["saw"]
            states = [volume.states[lsn] for lsn in volume.possible_heads(entry)]
            if not any(all(state.page(n) == data for n, data in saw) for state in states):
                yield "a transaction that only read saw no current state", entry


def plain_turns_show_only_saved_commits(model: Model) -> Findings:
    for turn in model.of("turn", status=200):
        volume, shown = model.volumes[turn["volume"]], turn["answer"]
        if not turn["unsaved"] and not any(
            (len(state.pages), [state.page(number) for number in turn["pages"]])
            == (shown["page_count"], shown["pages"])
            for state in reversed(volume.states[: volume.ceiling(turn["t1"]) + 1])
        ):
            yield "a state that the history never had", turn


def describes(told: Entry, state: State) -> bool:
    """Whether a head, a listing, a log entry or an event is that of this state."""
    same = ("checksum", "id", "note", "time")
    return (
        told["page_count"] == len(state.pages)
        and told.get("deleted", False) != state.exists
        and all(told[name] == state.logged[name] for name in same if name in told)
    )


def pages_asked(entry: Entry) -> list[int]:
    numbers = entry["query"].get("page") or entry["tail"].removeprefix("/pages/")
    return [int(number) for number in numbers.split(",")]


def is_answer_at(entry: Entry, lsn: int, state: State) -> bool:
    answer = entry["answer"]
    if answer.get("error") == "no_such_page":
        size = len(state.pages)
        return bool(answer["page_count"] == size <= max(pages_asked(entry)))
    if entry["status"] != 200 or answer.get("lsn", answer.get("head")) != lsn:
        return False
    if not state.exists and "lsn" not in entry["query"]:
        return False
    if entry["kind"] == "head":
        return describes(answer, state) if state.exists else answer["page_count"] == 0
    numbers = range(len(state.pages)) if entry["kind"] == "export" else pages_asked(entry)
    return bool(answer["pages"] == [state.pages[n] if n < len(state.pages) else 0 for n in numbers])


def is_truly_missing(entry: Entry, volume: Volume, lsn: int | None) -> bool:
    """Whether `no_such_volume` or `no_such_lsn` was true at some moment of the request."""
    head = entry["answer"].get("head")
    if head not in volume.possible_heads(entry):
        return False
    if entry["answer"]["error"] == "no_such_lsn":
        return lsn is not None and lsn > head
    return not volume.states[head].exists and (lsn is None or lsn >= head)


def snapshots_are_exact_and_fresh(model: Model) -> Findings:
    for entry in model.of(*READS, status=200) + model.of(*READS, "log", status=404):
        volume, query = model.volumes[entry["volume"]], entry["query"]
        asked, heads = query.get("lsn", query.get("after")), volume.possible_heads(entry)
        if entry["answer"].get("error") in ("no_such_volume", "no_such_lsn"):
            is_right = is_truly_missing(entry, volume, asked)
        else:
            lsns = heads if asked is None else range(asked, min(asked + 1, heads.stop))
            is_right = any(is_answer_at(entry, lsn, volume.states[lsn]) for lsn in lsns)
        if not is_right:
            yield f"wrong or stale, with the head in {heads}", entry


def listings_are_exact_and_fresh(model: Model) -> Findings:
    for entry in model.of("list", status=200):
        answer, after = entry["answer"], entry["query"].get("after", "")
        listed = {told["name"]: told for told in answer["volumes"]}
        covered = sorted(n for n in model.run["volumes"] if after < n <= answer.get("next", "~"))
        if [told["name"] for told in answer["volumes"]] != [n for n in covered if n in listed]:
            yield "names out of order or out of range", entry
        for name in covered:
            states, heads = model.volumes[name].states, model.volumes[name].possible_heads(entry)
            if (told := listed.get(name)) is None:
                if all(states[lsn].exists for lsn in heads):
                    yield f"{name} is missing", entry
            elif told["head"] not in heads or not describes(told, states[told["head"]]):
                yield f"{name} is wrong or stale, with the head in {heads}", entry


def reads_by_time_are_exact(model: Model) -> Findings:
    for entry in model.of("timed", status=200):
        volume, told = model.volumes[entry["volume"]], entry["answer"]
        last = volume.lsn_at(entry["query"]["time"])
        if told["head"] not in {min(last, head) for head in volume.possible_heads(entry)}:
            yield f"the last commit by that time is {last}", entry
        elif told["head"] and not describes(told, volume.states[told["head"]]):
            yield "not the state at its LSN", entry


def diffs_are_exact(model: Model) -> Findings:
    for entry in model.of("diff", status=200):
        states = model.volumes[entry["volume"]].states
        pairs = zip_longest(*(states[entry["query"][end]].pages for end in ("from", "to")))
        told = [n for run in entry["answer"]["runs"] for n in range(run["start"], run["end"])]
        if told != (differ := [number for number, (a, b) in enumerate(pairs) if a != b]):
            yield f"the pages that differ are {differ}", entry


def carries(event: Entry, detail: str, state: State) -> bool:
    pages, plan = event["pages"], state.plan
    numbers = {page["page"] for page in pages}
    if "lsn" in plan:
        if not numbers >= {n for n in state.changed if n < len(state.pages)}:
            return False
    elif numbers != written(plan):
        return False
    if detail == "pages" or (detail == "changes" and "lsn" in plan):
        return all(page["data"] == state.page(page["page"]) for page in pages)
    if detail == "changes" and ("base" in plan or "turn" in plan):
        sent = [(n, at or 0, digest(content(plan["key"], n, at, k))) for n, at, k in plan["writes"]]
        return sorted(sent) == sorted((p["page"], p["offset"], p["data"]) for p in pages)
    return True


def feeds_are_ordered_and_exact(model: Model) -> Findings:
    for feed in model.of("feed"):
        cursors, about = dict(feed["cursors"]), feed | {"events": len(feed["events"])}
        is_of_tills = "prefix" in feed
        for event in feed["events"]:
            name, lsn = event["volume"], event["lsn"]
            volume = model.volumes[name]
            if not name.startswith(feed.get("prefix", "")) or not (is_of_tills or name in cursors):
                yield f"{name} was not asked for", about
            elif lsn != cursors.get(name, 0) + 1:
                yield f"LSN {lsn} of {name} came after {cursors.get(name, 0)}", about
            elif event["event_id"] != f"{name}:" * is_of_many(feed) + f"{lsn}-{event['checksum']}":
                yield "the event's id is not its LSN and checksum", event
            elif lsn > volume.ceiling(event["at"]):
                yield "an event that is not in the history", event
            elif not describes(event, state := volume.states[lsn]) or not carries(
                event, feed["detail"], state
            ):
                yield f"the event differs from the commit: {state.plan}", event
            cursors[name] = lsn
        if feed["status"] == 404:
            name, cursor = next(iter(cursors.items()), ("", 0))
            if is_of_many(feed) or not is_truly_missing(feed, model.volumes[name], cursor):
                yield "a feed was refused a cursor that exists", about


def feeds_reach_the_head(model: Model) -> Findings:
    for entry in model.of("followed"):
        if any(entry["cursors"].get(name, 0) < head for name, head in entry["heads"].items()):
            yield "a subscriber never caught up", entry


def no_acknowledgement_without_the_store(model: Model) -> Findings:
    for outage in model.of("store_down"):
        for entry in model.of("commit", "transact"):
            if (ack := acknowledged(entry)) and outage["t0"] < entry["t1"] < outage["t1"]:
                states = model.volumes[entry["volume"]].states[ack[1] : ack[1] + 1]
                if all(state.first_sent > outage["t0"] for state in states):
                    yield "sent and acknowledged while the store was down", entry


def answers_come_in_time(model: Model) -> Findings:
    for entry in model.of(*REQUESTS, "sql", "shop head", "shop restore", "rewrite"):
        start: float = entry.get("sent") or entry["t0"]
        for away in model.of("away"):
            if away["node"] == entry["node"] and away["t0"] < entry["t1"]:
                start = max(start, away["t1"])
        if entry["t1"] - start > ANSWER_LIMIT_S and entry["kind"] != "export":
            yield f"no answer for {entry['t1'] - start:.2f} s", entry


def is_expected_error(model: Model, entry: Entry) -> bool:
    status, answer = entry["status"], entry["answer"]
    if status == 400 and entry["kind"] == "reuse":
        return bool(answer["error"] == "invalid")
    if status == 404 and entry["kind"] in (*PAST, *CURSORS):
        return False
    if status == 410:
        return bool(answer["error"] == "expired" and "oldest" in answer and model.run["retention"])
    if status in (400, 404) and entry["kind"] == "commit":
        # Only to restore a deletion, or to delete what is not there.
        plan, states = entry["plan"], model.volumes[entry["volume"]].states
        lsn = plan["base"] if plan.get("delete") else plan.get("lsn")
        return lsn is not None and not any(state.exists for state in states[lsn : lsn + 1])
    needs = {429: "retry_after", 503: "retry_after", 504: "id", 409: "head"}.get(status, "error")
    return answer.get("error") in CODES.get(status, ()) and {needs, "message"} <= set(answer)


def errors_are_the_documented_ones(model: Model) -> Findings:
    for entry in model.of(*REQUESTS, "feed"):
        if entry["status"] not in (200, NOT_SENT, NO_ANSWER) and not is_expected_error(
            model, entry
        ):
            yield "an error that no fault excuses", entry
        if entry.get("ended", {}).get("error") in ("damaged", "invalid", "no_such_lsn"):
            yield "a feed ended with an error that no fault excuses", entry["ended"]
    for entry in model.of("transact"):
        if entry["error"] not in (None, "conflict", "unavailable", "overloaded", "outcome_unknown"):
            yield "an error that no fault excuses", entry


def every_node_recovers(model: Model) -> Findings:
    logs = {(entry["node"], entry["volume"]): entry for entry in model.of("history")}
    acks = model.of("commit", status=200)
    sealed = {(e["node"], e["volume"]) for e in acks if e["plan"]["key"].startswith("audit")}
    for node in model.run["nodes"]:
        for name in model.run["volumes"]:
            if (node, name) not in sealed:
                yield "no commit after the faults", (node, name)
            if logs.get((node, name), {}).get("commits") != model.volumes[name].log:
                yield "another history than the other nodes have", (node, name)


def the_bucket_is_whole(model: Model) -> Findings:
    for entry in model.of("verify"):
        report = entry["report"]
        if not report.get("whole"):
            yield "verify failed", report
            continue
        stored = {told["name"]: told for told in report["volumes"]}
        for name, volume in model.volumes.items():
            told = stored.get(name)
            if (
                not told
                or told["head"] != len(volume.log)
                or not describes(told, volume.states[-1])
            ):
                yield f"the bucket's head of {name} is not the one that was served", told


def background_load_is_right(model: Model) -> Findings:
    for entry in model.of("bench"):
        if entry["report"].get("wrong_answers") != 0:
            yield "the benchmark saw wrong answers, or gave no report", entry


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"{e['kind']} {e['status']}" for e in model.of(*REQUESTS, "feed"))
    counts.update(f"transact {entry['error'] or 200}" for entry in model.of("transact"))
    counts["events"] = sum(len(feed["events"]) for feed in model.of("feed"))
    counts["tills"] = len(model.volumes) - len(model.run["volumes"])
    counts["expired"] = len(list(expiries(model)))
    counts["trims seen"] = len({(volume, oldest) for _, volume, _, oldest in expiries(model)})
    counts.update(cursor_checks.retention_under_load(model))
    counts["events of workers"] = sum(len(es) for e in model.of("workers") for es in e["lives"])
    counts["batches handled"] = sum(len(entry["batches"]) for entry in model.of("handled"))
    counts["faults"] = len(model.of("fault"))
    counts["faults of relays"] = sum(fault["is_relay"] for fault in model.of("fault"))
    counts["most lanes"] = max((int(fault["lanes"]) for fault in model.of("fault")), default=0)
    for state in (state for volume in model.volumes.values() for state in volume.states[1:]):
        counts["history"] += 1
        counts["history: large"] += len(written(state.plan)) >= 300
        for name in ("reads", "page_count", "delete", "lsn", "turn"):
            counts[f"history: with {name}"] += name in state.plan
    return counts


def the_record_has_substance(model: Model) -> Findings:
    counts = tally(model)
    needed = [f"{kind} 200" for kind in (*READS, "commit", "log", "list", *PAST)]
    needed += ["commit 409", "events", "history: with turn"]
    needed += ["transact 200"] if model.run["transact"] else []
    needed += ["save 200", "cursors 200"] if model.run["consumers"] else []
    needed += ["expired"] if model.run["retention"] else []
    least = dict.fromkeys(needed, 10)
    if model.run["retention"]:
        least |= {"trims before the audit": TRIMS_MIN, "refused saves before the audit": 1}
    for name, count in least.items():
        if counts[name] < count:
            yield "too few to judge by", (name, counts[name])


CHECKS: tuple[Callable[[Model], Findings], ...] = (
    acknowledged_commits_survive,
    refused_commits_never_appear,
    history_is_linear,
    conflicts_follow_the_rules,
    an_id_names_one_commit,
    transactions_are_serial,
    plain_turns_show_only_saved_commits,
    snapshots_are_exact_and_fresh,
    listings_are_exact_and_fresh,
    reads_by_time_are_exact,
    diffs_are_exact,
    feeds_are_ordered_and_exact,
    feeds_reach_the_head,
    cursor_checks.cursors_are_kept_and_only_rise,
    cursor_checks.consumers_resume_from_their_cursors,
    cursor_checks.workers_miss_nothing,
    handler_checks.a_failing_command_misses_nothing,
    cursor_checks.retention_passes_no_cursor,
    cursor_checks.only_old_history_expires,
    no_acknowledgement_without_the_store,
    answers_come_in_time,
    errors_are_the_documented_ones,
    every_node_recovers,
    the_bucket_is_whole,
    backup_checks.a_recovery_is_a_prefix_of_each_history,
    backup_checks.recovered_consumers_can_resume,
    backup_checks.the_backup_keeps_up,
    background_load_is_right,
    the_record_has_substance,
)
