"""The promises of a backup that follows the cluster."""

from collections.abc import Iterator
from datetime import UTC

from .cursor_checks import Cursors
from .ledger_checks import ledgers_of
from .model import Findings, Model, Timeline
from .record import Entry, moment
from .shop_checks import shops_of


def histories(model: Model) -> Iterator[tuple[str, Timeline, list[Entry]]]:
    """Each volume whose whole history is on the record, with its commits."""
    yield from ((name, volume, volume.log) for name, volume in model.volumes.items())
    yield from ((name, shop, shop.events[1:]) for name, shop in shops_of(model).items())
    yield from ((name, books, books.events[1:]) for name, books in ledgers_of(model).items())


def on_record(model: Model, time: str) -> float:
    """A time of day, by the clock of the record."""
    return float(moment(time).replace(tzinfo=UTC).timestamp() - model.run["clock"])


def a_recovery_is_a_prefix_of_each_history(model: Model) -> Findings:
    for entry in model.of("recovery"):
        about = entry | {"report": None}
        if "as_of" not in entry["told"] or not entry["report"].get("whole"):
            yield "it failed, or is not whole", entry
            continue
        stored = {told["name"]: told for told in entry["report"]["volumes"]}
        for name, timeline, commits in histories(model):
            told = stored.get(name, {"head": 0})
            last = commits[: told["head"]][-1:]
            if told["head"] < (due := timeline.floor(on_record(model, entry["told"]["as_of"]))):
                yield f"{name} ends at {told['head']}, but {due} was acknowledged by then", about
            if told["head"] and [(c["lsn"], c["checksum"]) for c in last] != [
                (told["head"], told["checksum"])
            ]:
                yield f"{name} is in a state that it never had", told
            if entry["asked"] and any(moment(c["time"]) > moment(entry["asked"]) for c in last):
                yield f"{name} has a commit after the time that was asked for", about


def recovered_consumers_can_resume(model: Model) -> Findings:
    saves = Cursors(model).saves
    for entry in model.of("recovered_consumer"):
        as_of = on_record(model, entry["as_of"])
        for volume, sent in saves[entry["consumer"]].items():
            due = [save["lsn"] for save in sent if save["status"] == 200 and save["t1"] < as_of]
            if entry["cursors"].get(volume, -1) < max(due, default=-1):
                yield f"the cursor in {volume} was saved at {max(due)} by then", entry
        for volume, error in entry["errors"].items():
            if error not in (None, "no_such_volume"):
                yield f"the state at its cursor in {volume} is {error}", entry


def the_backup_keeps_up(model: Model) -> Findings:
    for life in model.of("backup"):
        # It may give up at its start, which is before it tells of any progress.
        if life["exit"] is not None and (life["exit"] != 1 or "Copied" in life["said"]):
            yield "it ended by itself", life
    # The manual's alert is at a lag of 60 s.
    end = max((fault["t1"] for fault in model.of("fault")), default=0)
    for entry in model.of("recovery"):
        due = on_record(model, entry["asked"]) if entry["asked"] else end
        if "as_of" in entry["told"] and on_record(model, entry["told"]["as_of"]) < due - 60:
            yield "its generation was over a minute behind", entry | {"report": None}
