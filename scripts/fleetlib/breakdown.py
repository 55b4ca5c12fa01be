"""Where a run's time went: that of its steps, its sales, its nodes' calls and its machines."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator

from .barrier import Facts
from .report import Run
from .tables import table

Row = list[str | float]

WORST_SHOWN = 6
PHASES = "late", "between_parts", "reading", "retrying", "committing"
# Each step of a run, and the roles that have work in it.
STEPS = {
    "stores": ["store"],
    "hubs": ["hub"],
    "edges": ["edge"],
    "loading": ["hub", "edge"],
    "audit": ["hub", "edge"],
}
# Each wait in a node: the keys of its sum and its count in a sample.
CALLS = {
    title: (f"{name}_seconds_sum", f"{name}_seconds_count")
    for title, name in {
        "a read of pages": "read",
        "a conflict, until the next turn": "retry",
        "SQL, for its turn": "sql_turn_wait",
        "SQL, running": "sql_run",
        "a commit, in the writer's node": "commit",
        "one put": "store_put",
    }.items()
} | {
    f"a commit at its sequencer, for the {cause}": (
        f"{cause}_wait_seconds",
        "sequenced_commits_total",
    )
    for cause in ("slot", "store")
}


def marks(values: Iterable[float]) -> list[float]:
    """The values that half, 90% and all of them do not pass."""
    ordered = sorted(values)
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def of_roles(run: Run, *roles: str) -> list[Facts]:
    return [m for m in run.machines if run.settings.layout.role(m["me"]) in roles]


def steps(run: Run) -> Iterator[str]:
    rows: list[Row] = [["s until done", "half", "90%", "last", "the last machine"]]
    began = max(machine["began"] for machine in run.machines)
    for step, roles in STEPS.items():
        ends = {m["me"]: m["steps"][step] for m in of_roles(run, *roles) if step in m["steps"]}
        if ends:
            began = run.window.stop if step == "audit" else began
            last = max(ends, key=lambda machine: ends[machine])
            rows.append([step, *marks(max(0, end - began) for end in ends.values()), str(last)])
            began = ends[last]
    return table(rows)


def sales(run: Run) -> Iterator[str]:
    keys = [*(f"{phase}_ms" for phase in PHASES), "hot_percent", "contended_percent"]
    rows = [["a sale", *keys]]
    for kind, title in ("typical", "the middle tenth"), ("slowest", "the slowest 1%"):
        rows.append([title, *(run.figure(f"{kind}_{key}") for key in keys)])
    return table(rows)


def calls(run: Run) -> Iterator[str]:
    rows: list[Row] = [["mean ms", "a second", "all", "half of the machines", "90%", "last"]]
    for title, keys in CALLS.items():
        each = [[run.mean(machine, key) for key in keys] for machine in run.machines]
        if each := [[time, count] for time, count in each if count]:
            time, count = map(sum, zip(*each, strict=True))
            means = marks(1000 * time / count for time, count in each)
            rows.append([title, count, 1000 * time / count, *means])
    return table(rows)


def shares(run: Run, machine: Facts) -> dict[str, float]:
    """What a machine's cores did, in percent. Only `nodes ready` is no part of the whole."""

    def percent(kind: str) -> float:
        return float(run.mean(machine, f"{kind}_ms") / 10 / machine["cores"])

    programs = percent("node") + percent("part") + percent("store")
    return {
        "nodes": percent("node") - percent("node_kernel"),
        "their kernel": percent("node_kernel"),
        "generator": percent("part"),
        "store": percent("store"),
        "others": max(0, percent("busy") - programs),
        "disk": percent("disk"),
        "withheld": percent("steal"),
        "idle": max(0, 100 - percent("busy") - percent("disk") - percent("steal")),
        "nodes ready": percent("node_ready"),
    }


def cores(run: Run) -> Iterator[str]:
    rows: list[Row] = [["% of cores", *shares(run, run.machines[0])]]
    for role in "hub", "edge", "store":
        each = sorted((shares(run, m) for m in of_roles(run, role)), key=lambda s: -s["idle"])
        most = math.ceil(0.9 * len(each))
        for title, group in ("the idlest 90%", each[:most]), ("the others", each[most:]):
            if group:
                means = (sum(one[key] for one in group) / len(group) for key in group[0])
                rows.append([f"{role}s, {title}", *means])
    return table(rows)


def tail(run: Run) -> Iterator[str]:
    """The machines whose tills had most of the slowest sales, and the slowest sequencers."""
    sold: Counter[int] = Counter()
    slow: Counter[int] = Counter()
    for counts, key in (sold, "each_node_sales"), (slow, "each_node_slowest_sales"):
        for node, count in zip(run.settings.layout.nodes, run.figures[key], strict=True):
            counts[node.machine] += count

    def sequenced(machine: Facts) -> float:
        return run.mean(machine, "sequenced_commits_total")

    def saving_ms(machine: Facts) -> float:
        waits = sum(run.mean(machine, f"{cause}_wait_seconds") for cause in ("slot", "store"))
        return 1000 * waits / sequenced(machine) if sequenced(machine) else 0

    tills = sorted(run.machines, key=lambda machine: -slow[machine["me"]])[:WORST_SHOWN]
    hubs = sorted(filter(sequenced, run.machines), key=saving_ms)[::-1][: WORST_SHOWN // 2]
    kinds = "withheld", "idle", "nodes ready"
    titles = ["% of sales", "% of the slowest", "sequenced/s", "in ms", *(f"% {k}" for k in kinds)]
    rows: list[Row] = [["machine", *titles]]
    for machine in tills + [hub for hub in hubs if hub not in tills]:
        me, used = machine["me"], shares(run, machine)
        parts = (100 * counts[me] / max(1, counts.total()) for counts in (sold, slow))
        name = f"{run.settings.layout.role(me)} {me}"
        rows.append(
            [name, *parts, sequenced(machine), saving_ms(machine), *(used[k] for k in kinds)]
        )
    if sold.total():
        percents = marks(100 * slow[me] / count for me, count in sold.items() if count)
        yield (
            "Of a machine's sales, at most {:.2f}% were among the slowest 1% on half of the "
            "machines, {:.2f}% on 90%, and {:.2f}% on the last."
        ).format(*percents)
    yield from table(rows)


def text(run: Run) -> str:
    sections = [
        steps(run),
        *(section(run) for section in (sales, calls, cores, tail) if run.figures),
    ]
    return "\n\n".join("\n".join(section) for section in sections)
