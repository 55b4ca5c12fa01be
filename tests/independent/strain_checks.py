"""The promises under stopped clocks and starved nodes, and to a crowd with old bases."""

from collections import Counter

from .model import Findings, Model

# Each fault ends well before this.
SILENCE_MAX_S = 30
OLD_BASE = 256


def reads_are_fresh_though_a_clock_stops(model: Model) -> Findings:
    for probe in model.of("probe"):
        if probe["saw"] is not None and probe["saw"] < probe["due"]:
            yield f"a stale answer by way of {probe['way']}", probe


def open_feeds_never_starve(model: Model) -> Findings:
    for feed in model.of("feed", status=200):
        cursors, since = dict(feed["cursors"]), feed["t0"]
        for event in [*feed["events"], None]:
            at = event["at"] if event else feed["t1"]
            if (then := at - SILENCE_MAX_S) > since and any(
                model.volumes[name].floor(then) > lsn for name, lsn in cursors.items()
            ):
                yield f"commits were due, and none came for {at - since:.0f} s", cursors
            cursors |= {event["volume"]: event["lsn"]} if event else {}
            since = at


def tally(model: Model) -> Counter[str]:
    counts = Counter(f"probe {p['when']}" for p in model.of("probe") if p["saw"] is not None)
    counts["stopped clocks"] = sum(stop["was_misled"] for stop in model.of("stopped_clock"))
    for entry in model.of("commit", status=200) + model.of("commit", status=409):
        if entry["volume"] == model.run["crowd"]:
            answer, base = entry["answer"], entry["plan"]["base"]
            is_old = answer.get("lsn", answer.get("head")) > base + OLD_BASE
            counts[f"old base {entry['status']}"] += is_old
    return counts


def the_strains_have_substance(model: Model) -> Findings:
    counts = tally(model)
    for name in "stopped clocks", "probe while it stands", "old base 200", "old base 409":
        if not counts[name]:
            yield "none to judge by", name


CHECKS = (reads_are_fresh_though_a_clock_stops, open_feeds_never_starve, the_strains_have_substance)
