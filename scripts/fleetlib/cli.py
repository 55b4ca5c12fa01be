"""The command line."""

import argparse
import os
import re
import signal
import sys
import time
from collections.abc import Callable
from dataclasses import fields
from pathlib import Path
from typing import Any

from . import FleetError, breakdown, report
from .barrier import POLL_GAP_S
from .layout import Layout, Settings
from .machine import RUNNER, Machine, Place
from .runner import STOP_SIGNAL, Runner

SCRIPT = Path(__file__).parents[1] / "fleet"
RESTART_TIME_MAX_S = 15


def count(text: str) -> int:
    if not text.strip().isdigit():
        raise argparse.ArgumentTypeError("give a whole number from 0")
    return int(text)


def machines(text: str) -> list[int]:
    spans = [span.partition("-") for span in text.split(",") if span.strip()]
    return [n for first, _, last in spans for n in range(count(first), count(last or first) + 1)]


def run_name(text: str) -> str:
    if not re.fullmatch(r"\w[\w.-]*", text):
        raise argparse.ArgumentTypeError("a name has letters, digits, '-', '_' and '.'")
    return text


def path(text: str) -> str:
    return str(Path(text).absolute())


def option(
    parser: argparse.ArgumentParser, name: str, kind: Callable[[str], Any], help: str, **more: Any
) -> None:
    """An option with a variable. It is required unless it has a default."""
    variable = "FLEET_" + name.upper().replace("-", "_")
    if variable in os.environ:
        more["default"] = os.environ[variable]
    usual = "" if more.get("default") is None else " [%(default)s]"
    help = f"{help}{usual} ({variable})"
    parser.add_argument(f"--{name}", type=kind, help=help, required="default" not in more, **more)


def add_binary(parser: argparse.ArgumentParser) -> None:
    usual = os.environ.get("FENCEPOST_BIN", str(SCRIPT.parents[1] / "target/release/fencepost"))
    option(parser, "binary", path, "the fencepost program", default=usual)


def add_run_options(run: argparse.ArgumentParser) -> None:
    run.epilog = "Arguments after -- go to `fencepost bench`, such as: -- --scale 0.25"
    run.add_argument("name", type=run_name, help="names the run's folder in the results")
    option(run, "me", count, "this machine's number, from 0")
    option(
        run, "hosts", str, "the machines' names: a pattern such as host{}, or a list with commas"
    )
    option(run, "hubs", count, "the first machines, each with one node that may carry lanes")
    option(run, "edges", count, "the next machines, whose nodes carry none")
    option(run, "each", count, "nodes on each edge", default=1)
    option(run, "stores", count, "the last machines, which share the store's keys")
    option(run, "spare-hubs", count, "this many last hubs have no part of the generator", default=0)
    option(run, "spare-edges", count, "the same for edges", default=0)
    failing = "machines whose clients are counted apart, such as 3,20-22 [the spare ones]"
    option(run, "failing", machines, failing, default=None)
    option(run, "seconds", count, "the length of the timed part", default=60)
    option(run, "warmup", count, "seconds of sales before it", default=60)
    option(run, "idle", count, "in place of the warm-up, seconds without a sale", default=None)
    option(run, "seed", count, "repeats a run's traffic", default=None)
    option(run, "audit-limit", count, "seconds after the timed part at which all stop", default=120)
    option(run, "results", path, "the folder to save in")
    option(run, "results-mib", count, "room for the results of all machines together", default=56)
    option(run, "cache", path, "a folder for the nodes' disk caches [--work]", default=None)
    option(run, "port", count, "the first node's; 2 below to 199 above it are used", default=7400)
    option(run, "interface", str, "the one to sample [that towards the others]", default=None)
    add_binary(run)
    option(run, "node-binary", path, "another build for the nodes", default=None)
    for kind in "node", "hub", "store":
        help = f"one more argument for every {kind}, as --{kind}-arg=--OPTION=VALUE; repeatable"
        run.add_argument(
            f"--{kind}-arg", dest=f"{kind}_args", action="append", default=[], help=help
        )


def parser() -> argparse.ArgumentParser:
    whole = argparse.ArgumentParser(
        prog="fleet", description="Runs the benchmark on many machines."
    )
    verbs = whole.add_subparsers(required=True, metavar="VERB")

    def verb(name: str, act: Callable[[argparse.Namespace], int], help: str) -> Any:
        one = verbs.add_parser(name, help=help, description=help)
        one.set_defaults(act=act)
        if name != "report":
            option(one, "work", path, "a folder for logs that outlasts a loss of power")
        return one

    add_run_options(verb("run", run, "a whole run: store, nodes, load, audit, save, stop"))
    add_run_options(verb("start", start, "the same in the background; returns once loaded"))
    verb("wait", wait, "waits until the run has ended and been saved")
    verb("stop", stop, "ends the run now, and saves what there is")
    again = verb("restart", restart, "kills this machine's nodes if they run, and starts them")
    again.add_argument("--empty", action="store_true", help="without their old disks")
    verb("attend", attend, "is the background process, which the other verbs start")
    merge = verb("report", show, "merges the results of all machines")
    merge.add_argument("folder", type=Path, help="holds a copy of each machine's results")
    merge.add_argument("name", nargs="?", help="which run [the last]")
    merge.add_argument("--every-second", action="store_true", help="joins no usual seconds")
    merge.add_argument("--json", action="store_true", help="prints the benchmark's merged figures")
    merge.add_argument("--breakdown", action="store_true", help="shows where the time went")
    add_binary(merge)
    return whole


def main(argv: list[str]) -> int:
    split = argv.index("--") if "--" in argv else len(argv)
    args = parser().parse_args(argv[:split])
    args.bench_args = argv[split + 1 :]
    try:
        return int(args.act(args))
    except (FleetError, OSError) as error:
        print(f"fleet: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return stop(args) if "work" in args else 1


def pick(kind: Any, args: argparse.Namespace) -> Any:
    return kind(**{field.name: getattr(args, field.name) for field in fields(kind)})


def start(args: argparse.Namespace) -> int:
    args.layout = pick(Layout, args)
    args.layout.check()
    args.cache, args.node_binary = args.cache or args.work, args.node_binary or args.binary
    machine = Machine(pick(Settings, args), pick(Place, args))
    machine.create()
    if machine.me >= machine.layout.machines:
        # A small layout may run on the first few machines of a large set.
        machine.note("outcome", {"failure": None})
        return 0
    began = time.time()
    keep_attending(machine)
    while "start" not in (facts := machine.noted("facts")):
        if not machine.programs.usage(RUNNER):
            return outcome(machine)
        time.sleep(POLL_GAP_S)
    if machine.me == machine.layout.first_store:
        timed = facts["start"] + machine.settings.untimed
        ready_s, ahead_s = time.time() - began, timed - time.time()
        print(f"loaded in {ready_s:.0f} s; timed from {timed}, in {ahead_s:.0f} s", flush=True)
    return 0


def run(args: argparse.Namespace) -> int:
    return start(args) or wait(args)


def keep_attending(machine: Machine) -> None:
    """Starts the background process, unless it runs or has finished."""
    if not machine.programs.usage(RUNNER) and not machine.noted("outcome"):
        command = [sys.executable, str(SCRIPT), "attend", "--work", machine.place.work]
        machine.programs.start(RUNNER, command)


def attend(args: argparse.Namespace) -> int:
    Runner(Machine.open(args.work)).run()
    return 0


def outcome(machine: Machine) -> int:
    while machine.programs.usage(RUNNER):
        time.sleep(4 * POLL_GAP_S)
    ended = machine.noted("outcome")
    if not ended:
        machine.programs.require(RUNNER)
    if ended["failure"]:
        raise FleetError(ended["failure"])
    return 0


def wait(args: argparse.Namespace) -> int:
    machine = Machine.open(args.work)
    if "start" in machine.noted("facts"):
        keep_attending(machine)
    return outcome(machine)


def stop(args: argparse.Namespace) -> int:
    machine = Machine.open(args.work)
    programs = machine.programs
    if programs.usage(RUNNER):
        programs.signal(RUNNER, STOP_SIGNAL)
        programs.signal(RUNNER, signal.SIGCONT)
        while programs.usage(RUNNER):
            time.sleep(POLL_GAP_S)
    if not machine.noted("outcome"):
        Runner(machine).end("stopped before the end")
    return 0


def restart(args: argparse.Namespace) -> int:
    machine = Machine.open(args.work)
    facts = machine.noted("facts")
    if "start" not in facts or machine.noted("outcome"):
        raise FleetError("no run is under way on this machine")
    machine.programs.kill([f"node-{node.name}" for node in machine.nodes])
    if args.empty:
        machine.remove_caches()
    urls = machine.start_nodes(facts)
    keep_attending(machine)
    deadline = time.monotonic() + RESTART_TIME_MAX_S
    while not machine.serves(urls, facts):
        if time.monotonic() > deadline:
            raise FleetError(f"the nodes run, but do not serve after {RESTART_TIME_MAX_S} s")
        time.sleep(POLL_GAP_S)
    return 0


def show(args: argparse.Namespace) -> int:
    found = report.Run.find(args.folder, args.name, args.binary)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    if args.breakdown:
        print(breakdown.text(found))
    else:
        print(found.json() if args.json else found.text(args.every_second))
    return int(not found.is_clean)
