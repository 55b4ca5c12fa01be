"""A short run of the strains alone. `local --strain` deals them among all other faults."""

import json
import multiprocessing
from concurrent.futures import ThreadPoolExecutor

from . import checks, crowd, record, recorder, strain_checks
from .clients import User
from .model import Model
from .rig import Rig
from .strains import Strains
from .test_doctored import one
from .wire import Target, Wire

SEED = 1
CHECKS = (
    *strain_checks.CHECKS,
    checks.acknowledged_commits_survive,
    checks.refused_commits_never_appear,
    checks.history_is_linear,
    checks.conflicts_follow_the_rules,
    checks.snapshots_are_exact_and_fresh,
    checks.feeds_are_ordered_and_exact,
    checks.feeds_reach_the_head,
    checks.errors_are_the_documented_ones,
)


def a_woken_node_tells_its_old_head(model):
    probe = one(model, "probe", where=lambda probe: probe["when"] == "while it stands")
    probe["saw"] = probe["due"] - 1


def a_feed_gets_only_heartbeats(model):
    feed = one(model, "feed", 200, lambda feed: feed["events"])
    feed.update(events=[], t1=feed["t1"] + 10 * strain_checks.SILENCE_MAX_S)


def no_clock_really_stopped(model):
    for stop in model.of("stopped_clock"):
        stop["was_misled"] = False


def last_write_of_its_page(model):
    """A saved commit whose base is the commit that had last written its page."""
    states = model.volumes[model.run["crowd"]].states
    plans = (state.plan for state in reversed(states[1:]))
    return next(p for p in plans if any(w[0] in states[p["base"]].changed for w in p["writes"]))


def a_conflict_is_missed(model):
    last_write_of_its_page(model)["base"] -= 1


def a_conflict_is_invented(model):
    refusal = one(model, "commit", 409, lambda entry: "reads" in entry["plan"])
    refusal["plan"]["base"] = refusal["answer"]["head"]


DOCTORS = {
    a_woken_node_tells_its_old_head: strain_checks.reads_are_fresh_though_a_clock_stops,
    a_feed_gets_only_heartbeats: strain_checks.open_feeds_never_starve,
    no_clock_really_stopped: strain_checks.the_strains_have_substance,
    a_conflict_is_missed: checks.conflicts_follow_the_rules,
    a_conflict_is_invented: checks.conflicts_follow_the_rules,
}


def test_promises_hold_for_a_crowd_while_clocks_stop_and_nodes_starve(binary, tmp_path):
    with Rig(binary, tmp_path, 3, is_guarded=False) as rig, ThreadPoolExecutor(1) as pool:
        rig.prepare_strains()
        rig.start("5-30", None)
        target = Target([node.url for node in rig.nodes], tmp_path / "record", "promise-")
        target.folder.mkdir()
        wire, stop = Wire(target, "run"), multiprocessing.Event()
        wire.journal.add("run", volumes=[], crowd=target.crowd, retention=None)
        work = pool.submit(crowd.work, target, SEED, stop)
        try:
            strains, user = Strains(rig, target, SEED, (1, 1.5)), User(wire, "audit", SEED)
            crowd.await_commits(user, 400)
            for strain in strains.stop_clock_of_leader, strains.ration, strains.crowd_out:
                strain(rig.sequencer_of(target.crowd) or rig.nodes[0])
                crowd.await_commits(user, 200)
        finally:
            stop.set()
        work.result()
        recorder.audit_crowd(user)
    text = json.dumps(record.load(target.folder))
    model = Model(json.loads(text))
    assert [finding for check in CHECKS for finding in check(model)] == []
    for doctor, check in DOCTORS.items():
        doctor(model := Model(json.loads(text)))
        assert any(check(model)), doctor.__name__
