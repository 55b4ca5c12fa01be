"""The promise of `follow --exec`."""

from .model import Findings, Model


def a_failing_command_misses_nothing(model: Model) -> Findings:
    logs = (model.volumes[name].log for name in model.run["volumes"])
    true = {(c["volume"], c["lsn"], c["checksum"]) for log in logs for c in log}
    for entry in model.of("handled"):
        kept = {(e["volume"], e["lsn"], e["checksum"]) for es in entry["batches"] for e in es}
        if kept != true:
            yield "these commits were missed, or are not in the history", sorted(kept ^ true)
        for batch in entry["batches"]:
            cursors: dict[str, int] = {}
            for event in batch:
                if event["lsn"] != cursors.get(event["volume"], event["lsn"] - 1) + 1:
                    yield "a batch is out of order", event
                cursors[event["volume"]] = event["lsn"]
