"""Runs the clients in several processes, and then reads everything back from every node."""

import multiprocessing
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from itertools import product
from multiprocessing.synchronize import Event

from . import analysts, banks, consumers, crowd, forks, ledgers, shops
from .clients import User, insist, read_whole_log
from .follower import Follower, follow_to_head
from .record import Entry
from .sql import load_extension
from .wire import Target, Wire

DETAILS = ("pages", "changes", "numbers")


def repeat(user: User, action: Callable[[User], object], stop: Event) -> None:
    while not stop.is_set():
        action(user)
        time.sleep(0.01)
    user.close()


def run_all(jobs: Sequence[Callable[[], None]]) -> None:
    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in [pool.submit(job) for job in jobs]:
            job.result()


def work_tills(target: Target, seed: int, stop: Event, met_retention: Event) -> None:
    wire = Wire(target, "tills")
    tills = consumers.Tills(wire, seed, met_retention)
    actions = enumerate(tills.actions())
    jobs = [partial(repeat, User(wire, f"c{n}", seed), action, stop) for n, action in actions]
    run_all([*jobs, partial(tills.keep_opening, stop), partial(tills.consume, stop), tills.follow])


def work_shops(target: Target, way: str, index: int, seed: int, stop: Event) -> None:
    load_extension(str(target.extension))
    run_all(shops.cashiers(Wire(target, f"{way}-{index}"), way, index, seed, stop))


def work_ledgers(target: Target, seed: int, stop: Event) -> None:
    load_extension(str(target.extension))
    wire = Wire(target, "clerks")
    rewrite = partial(repeat, User(wire, "rewriter", seed), ledgers.rewrite_the_office, stop)
    run_all([*ledgers.staff(wire, seed, stop), rewrite])


def work_banks(target: Target, seed: int, stop: Event) -> None:
    run_all(banks.staff(Wire(target, "tellers"), seed, stop))


def watch_shops(target: Target, seed: int, stop: Event) -> None:
    load_extension(str(target.extension))
    wire = Wire(target, "shops")

    def read_replica() -> None:
        while target.replica and not stop.wait(1):
            shops.read_replica(wire, target.replica)

    jobs: list[Callable[[], None]] = [read_replica]
    for action in (
        *(shops.read_the_past, shops.do_chore, shops.restore, shops.restore_in_the_rush),
        *(analysts.query_the_past, analysts.follow_forks),
    ):
        jobs.append(partial(repeat, User(wire, action.__name__, seed), action, stop))
    for shop, detail in product(target.shops, ("rows", "stock")):
        user = User(wire, f"{shop} {detail}", seed)
        jobs.append(partial(shops.follow_rows, user, shop, detail, stop))
    run_all(jobs)


def work(target: Target, index: int, seed: int, transact: bool, stop: Event) -> None:
    wire = Wire(target, f"clients-{index}")

    def act(name: str, action: Callable[[User], None]) -> None:
        repeat(User(wire, f"p{index}{name}", seed), action, stop)

    def follow(number: int) -> None:
        user = User(wire, f"p{index}f{number}", seed)
        one = [target.volumes[(2 * index + number) % len(target.volumes)]]
        volumes = target.volumes if number == 2 else one
        follower = Follower(wire, volumes, DETAILS[(index + number) % 3], f"{seed} {user.name}")
        while not stop.is_set():
            follower.connect(stop.is_set)
        follow_to_head(follower, user, volumes)

    jobs = [partial(act, f"w{n}", User.write) for n in range(8)]
    jobs += [partial(act, f"r{n}", User.read) for n in range(2)]
    jobs += [partial(act, "b", User.read_behind), partial(act, "h", User.look_back)]
    jobs += [partial(act, f"u{n}", User.take_turn) for n in range(2)]
    jobs += [partial(act, f"t{n}", User.transact) for n in range(2 if transact else 0)]
    jobs += [partial(follow, n) for n in range(3)]
    run_all(jobs)


@contextmanager
def clients(target: Target, seed: int, processes: int, transact: bool) -> Iterator[Event]:
    """Clients run for as long as the block does. The event says that they have met retention."""
    target.folder.mkdir(parents=True)
    wire = Wire(target, "run")
    clock = time.time() - time.monotonic()
    options: Entry = {
        "transact": transact,
        "consumers": target.consumers,
        "retention": target.retention,
    }
    names = {"nodes": target.nodes, "volumes": target.volumes, "shops": target.shops}
    options["crowd"] = target.is_strained and target.crowd
    wire.journal.add(
        "run", clock=clock, ledgers=target.ledgers, banks=target.banks, **names, **options
    )
    spawn = multiprocessing.get_context("spawn")
    stop, met_retention = spawn.Event(), spawn.Event()
    workers = [
        spawn.Process(target=work, args=(target, index, seed, transact, stop), daemon=True)
        for index in range(processes)
    ]
    workers.append(spawn.Process(target=forks.live, args=(target, seed, stop), daemon=True))
    if target.consumers:
        consumers.keep_whole(User(wire, "keeper", seed))
        args = (target, seed, stop, met_retention)
        workers.append(spawn.Process(target=work_tills, args=args, daemon=True))
    if target.is_strained:
        workers.append(spawn.Process(target=crowd.work, args=(target, seed, stop), daemon=True))
    if target.shops:
        shops.create(User(wire, "opener", seed), target.shops, shops.SCHEMA)
        shops.create(User(wire, "opener", seed), target.ledgers, ledgers.SCHEMA)
        banks.create(User(wire, "opener", seed))
        for job in (watch_shops, work_ledgers, work_banks):
            workers.append(spawn.Process(target=job, args=(target, seed, stop), daemon=True))
        for way, index in product(("extension", "http"), range(max(1, processes // 2))):
            cashiers = partial(work_shops, target, way, index, seed, stop)
            workers.append(spawn.Process(target=cashiers, name=f"{way}-{index}", daemon=True))
    for worker in workers:
        worker.start()
    try:
        yield met_retention
    finally:
        stop.set()
    for worker in workers:
        worker.join()
    if any(worker.exitcode for worker in workers):
        raise RuntimeError("a client process failed, so the record is incomplete")


def seal(user: User, volume: str) -> None:
    """A last commit through each node, which also brings a deleted volume back."""
    for node in user.wire.target.nodes:
        for _ in range(20):
            key = user.key()
            plan = {"key": key, "id": key, "base": user.heads[volume], "writes": [[0, 0, 8]]}
            if user.learn(insist(partial(user.wire.commit, node, volume, plan)))["status"] != 409:
                break


def read_back(wire: Wire, node: str, volume: str, seed: int) -> None:
    commits = read_whole_log(wire, node, volume)
    wire.journal.add("history", node=node, volume=volume, commits=commits)
    rng = random.Random(f"{seed} {node} {volume}")
    for lsn in (None, *(rng.randint(0, len(commits)) for _ in range(5))):
        insist(partial(wire.get, "export", node, volume, "/export", lsn=lsn))


def audit_crowd(user: User) -> None:
    target = user.wire.target
    seal(user, target.crowd)
    read_whole_log(user.wire, user.node(), target.crowd)
    for node in target.nodes:
        insist(partial(user.wire.get, "export", node, target.crowd, "/export"))


def audit(target: Target, seed: int) -> None:
    wire = Wire(target, "audit")
    wire.journal.add("audit", t0=time.monotonic())

    def audit_volume(index: int, volume: str) -> None:
        user = User(wire, f"audit{index}", seed)
        seal(user, volume)
        with ThreadPoolExecutor(len(target.nodes)) as nodes:
            list(nodes.map(lambda node: read_back(wire, node, volume, seed), target.nodes))
        follow_to_head(Follower(wire, [volume], "pages", f"{seed} {volume}"), user, [volume])

    with ThreadPoolExecutor(len(target.volumes)) as pool:
        list(pool.map(audit_volume, range(len(target.volumes)), target.volumes))
    forks.audit(wire, target.nodes[0])
    if target.is_strained:
        audit_crowd(User(wire, "audit-crowd", seed))
    for shop in target.shops:
        shops.audit(User(wire, f"audit-{shop[-4:]}", seed), shop)
    if target.shops:
        analysts.audit(User(wire, "analyst", seed))
    for ledger in target.ledgers:
        ledgers.audit(User(wire, f"audit-{ledger[-5:]}", seed), ledger)
    for bank in target.banks:
        banks.audit(User(wire, f"audit-{bank[-5:]}", seed), bank)
    if target.consumers:
        consumers.audit(User(wire, "audit", seed))
