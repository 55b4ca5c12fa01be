"""Records what clients of Fencepost send and get back, and checks it against the promises."""

import argparse
import json
import os
import secrets
import shutil
import sys
import time
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

from . import (
    analyst_checks,
    bank_checks,
    fork_checks,
    lake_checks,
    ledger_checks,
    record,
    recorder,
    shop_checks,
    strain_checks,
    stream_checks,
)
from .analysts import HeadOffice
from .backups import Backups
from .checks import CHECKS, tally
from .clients import RECOVERY_S
from .companions import Companions
from .faults import Faults
from .handlers import Handler
from .log_buckets import LogFaults, LogRig
from .migrations import migrating
from .model import Model
from .part_checks import large_commits, large_commits_come_in_parts
from .rig import NODES_MIN, STORE, Rig
from .strains import Strains
from .wire import Target

# Under faults a trim may never come. A lane that is left in peace makes a pass each minute.
RETENTION_WAIT_S = 60 + RECOVERY_S
STARVED_S = (4, 12)


def record_cluster(args: argparse.Namespace) -> int:
    nodes = [node.rstrip("/") for node in args.node]
    prefix = f"promise-{secrets.token_hex(4)}-"
    target = Target(nodes, args.folder, prefix, args.token, args.ca_file, args.consumers)
    target = replace(target, extension=args.extension)
    with recorder.clients(target, args.seed, args.processes, args.transact):
        time.sleep(args.seconds)
    recorder.audit(target, args.seed)
    return 0


def check_record(args: argparse.Namespace) -> int:
    entries = record.load(args.folder)
    clock = next(entry["clock"] for entry in entries if entry["kind"] == "run")

    def span(start: str, end: str) -> record.Entry:
        return {"t0": float(start) - clock, "t1": float(end) - clock}

    entries += [{"kind": "away", "node": url.rstrip("/"), **span(*at)} for url, *at in args.away]
    entries += [{"kind": "store_down", **span(*at)} for at in args.store_down]
    if args.verified:
        entries.append({"kind": "verify", "report": json.loads(args.verified.read_text())})
    return judge(entries)


def judge(entries: list[record.Entry]) -> int:
    model = Model(entries)
    counts, checks = tally(model), [*CHECKS, *fork_checks.CHECKS, large_commits_come_in_parts]
    counts["commits in parts"] = sum(len(parts) > 1 for parts in large_commits(model))
    parts = [shop_checks, ledger_checks, bank_checks, analyst_checks] if model.run["shops"] else []
    parts += [strain_checks] if model.run["crowd"] else []
    for part in parts + ([lake_checks, stream_checks] if model.of("sink") else []):
        counts, checks = counts | part.tally(model), [*checks, *part.CHECKS]
    print(json.dumps(dict(sorted(counts.items()))))
    if not model.of("verify"):
        print("The record has no report from `fencepost verify`, so the bucket is not checked.")
    violations = 0
    for check in checks:
        findings = list(check(model))
        violations += len(findings)
        print(f"{check.__name__}: {f'{len(findings)} VIOLATIONS' if findings else 'ok'}")
        for what, evidence in list(dict(findings).items())[:5]:
            print(f"    {what:.400}\n        {json.dumps(evidence):.900}")
    return 1 if violations else 0


def run_locally(args: argparse.Namespace) -> int:
    args.folder.mkdir(parents=True)
    rig_kind, faults_kind = (LogRig, LogFaults) if args.log_buckets else (Rig, Faults)
    with rig_kind(
        args.binary.resolve(), args.folder, max(args.nodes, NODES_MIN), args.guard
    ) as rig:
        if args.strain:
            rig.prepare_strains()
        rig.start(args.latency, args.retention)
        urls = [node.url for node in rig.nodes]
        access = (rig.token, rig.ca_file)
        target = Target(urls, args.folder / "record", "promise-", *access, True, args.retention)
        target = replace(target, is_strained=args.strain)
        if args.extension:
            target = replace(target, extension=args.extension, replica=args.folder / "replica.db")
        journal, sinks, streams, office = record.Journal(target.folder, "faults"), None, None, None
        if args.serial:
            rig.keep_serial()
        if args.extension:
            from .lakes import Sinks  # Only this needs pyarrow.
            from .streams import Streams  # And this confluent-kafka.

            sinks, streams = Sinks(rig, target, args.seed), Streams(rig, target, args.seed)
            office = HeadOffice(rig, target, args.seed)
        if args.bench:
            load = (f"--scale={args.bench}", f"--seconds={max(args.seconds, 45)}", "--warmup=0")
            bench = rig.spawn("bench", "bench", "--json", *load, "--patience=45", "--node", *urls)
        with recorder.clients(target, args.seed, args.processes, args.transact) as met_retention:
            companions = Companions(rig, target)
            faults = faults_kind(rig, journal, args.seed, companions)
            if args.strain:
                faults.add(Strains(rig, target, args.seed, STARVED_S))
            backups, handler = Backups(rig, target, args.seed), Handler(rig, target, args.seed)
            with (
                backups.running(),
                handler.running(),
                sinks.running(args.seed) if sinks else nullcontext(),
                streams.running(args.seed) if streams else nullcontext(),
                office.running() if office else nullcontext(),
                migrating(rig, target, args.seed) if target.banks else nullcontext(),
            ):
                faults.run(args.seconds)
            if args.retention:
                met_retention.wait(RETENTION_WAIT_S)
        if args.bench:
            journal.add("bench", exit=bench.wait(), report=rig.result("bench"))
        # What the audit reads can then come from the bucket alone.
        faults.restart(rig.nodes, "empty")
        recorder.audit(target, args.seed)
        companions.audit()
        recorder.run_all([part.audit for part in (handler, sinks, streams, office) if part])
        for node in rig.nodes:
            node.kill()
            shutil.rmtree(node.cache)
        backups.audit()
        if args.serial:
            journal.add("serial")
        rig.spawn("verify", "verify", "--json", "--store", STORE).wait()
        journal.add("verify", report=rig.result("verify"))
    return judge(record.load(target.folder))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.independent", description=__doc__)
    steps = parser.add_subparsers(required=True)
    remote = steps.add_parser("record", help="record clients of a running cluster")
    check = steps.add_parser("check", help="check a record")
    local = steps.add_parser("local", help="start a cluster, break it, record and check")
    for step, run in ((remote, record_cluster), (check, check_record), (local, run_locally)):
        step.set_defaults(run=run)
        step.add_argument("folder", type=Path, help="the record; only check takes one that exists")
    for step in (remote, local):
        step.add_argument("--seed", type=int, default=1)
        step.add_argument("--seconds", type=int, default=60)
        step.add_argument("--processes", type=int, default=4)
        step.add_argument("--transact", action="store_true", help="needs the fencepost package")
        step.add_argument("--extension", type=Path, help="the SQLite extension; adds SQL clients")
    remote.add_argument("--node", nargs="+", action="extend", required=True, metavar="URL")
    remote.add_argument("--token", default=os.environ.get("FENCEPOST_TOKEN"))
    remote.add_argument("--ca-file", default=os.environ.get("FENCEPOST_CA_FILE"))
    remote.add_argument("--consumers", action="store_true", help="needs a token for all")
    for flag, names, meaning in (
        ("--away", ("URL", "FROM", "TO"), "the node was frozen or out of the recorder's reach"),
        ("--store-down", ("FROM", "TO"), "no node could reach the store"),
    ):
        text = f"between these Unix times {meaning}; repeatable"
        check.add_argument(
            flag, nargs=len(names), metavar=names, action="append", default=[], help=text
        )
    check.add_argument("--verified", type=Path, help="the output of `fencepost verify --json`")
    binary = os.environ.get("FENCEPOST_BIN", "target/debug/fencepost")
    local.add_argument("--binary", type=Path, default=Path(binary))
    local.add_argument("--nodes", type=int, default=4, help="relays form with over 10")
    local.add_argument("--guard", action="store_true", help="nodes demand tokens and TLS")
    local.add_argument("--log-buckets", action="store_true", help="on MinIO; they fail too")
    local.add_argument("--strain", action="store_true", help="starved nodes, stopped clocks, zones")
    local.add_argument("--serial", action="store_true", help="SQL then leaves no gaps in ids")
    local.add_argument("--latency", default="5-30", help="of the store, in milliseconds")
    # The benchmark's audit reads whole histories, which a retention would have cut.
    either = local.add_mutually_exclusive_group()
    either.add_argument("--retention", type=int, metavar="SECONDS", help="drop older history")
    either.add_argument("--bench", type=float, metavar="SCALE", help="run the benchmark beside it")
    args = parser.parse_args()
    return int(args.run(args))


if __name__ == "__main__":
    sys.exit(main())
