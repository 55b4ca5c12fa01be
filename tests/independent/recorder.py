"""Runs the clients in several processes, and then reads everything back from every node."""

import multiprocessing
import random
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from multiprocessing.synchronize import Event

from .clients import User
from .follower import Follower
from .record import Entry
from .wire import Target, Wire

DETAILS = ("pages", "changes", "numbers")
RECOVERY_S = 60


def insist(ask: Callable[[], Entry]) -> Entry:
    """Asks until a node gives a definite answer, or has had its time to recover."""
    deadline = time.monotonic() + RECOVERY_S
    while (entry := ask())["status"] not in (200, 400, 404, 409) and time.monotonic() < deadline:
        time.sleep(0.2)
    return entry


def follow_to_head(follower: Follower, user: User) -> None:
    def head(volume: str) -> Entry:
        return user.wire.get("head", user.node(), volume)

    for volume in follower.cursors:
        user.learn(insist(partial(head, volume)))
    deadline = time.monotonic() + RECOVERY_S

    def is_done() -> bool:
        return follower.has_reached(user.heads) or time.monotonic() > deadline

    while not is_done():
        follower.connect(is_done)
    user.wire.journal.add("followed", cursors=follower.cursors, heads=user.heads)


def work(target: Target, index: int, seed: int, transact: bool, stop: Event) -> None:
    wire = Wire(target, f"clients-{index}")

    def act(name: str, action: Callable[[User], None]) -> None:
        user = User(wire, f"p{index}{name}", seed)
        while not stop.is_set():
            action(user)
            time.sleep(0.01)
        user.close()

    def follow(number: int) -> None:
        user = User(wire, f"p{index}f{number}", seed)
        one = [target.volumes[(2 * index + number) % len(target.volumes)]]
        volumes = target.volumes if number == 2 else one
        follower = Follower(wire, volumes, DETAILS[(index + number) % 3], f"{seed} {user.name}")
        while not stop.is_set():
            follower.connect(stop.is_set)
        follow_to_head(follower, user)

    jobs = [partial(act, f"w{n}", User.write) for n in range(8)]
    jobs += [partial(act, f"r{n}", User.read) for n in range(2)]
    jobs += [partial(act, "b", User.read_behind)]
    jobs += [partial(act, f"u{n}", User.take_turn) for n in range(2)]
    jobs += [partial(act, f"t{n}", User.transact) for n in range(2 if transact else 0)]
    jobs += [partial(follow, n) for n in range(3)]
    with ThreadPoolExecutor(len(jobs)) as pool:
        for job in [pool.submit(job) for job in jobs]:
            job.result()


@contextmanager
def clients(target: Target, seed: int, processes: int, transact: bool) -> Iterator[None]:
    """Clients run for as long as the block does."""
    target.folder.mkdir(parents=True)
    journal = Wire(target, "run").journal
    clock = time.time() - time.monotonic()
    journal.add("run", nodes=target.nodes, volumes=target.volumes, transact=transact, clock=clock)
    spawn = multiprocessing.get_context("spawn")
    stop = spawn.Event()
    workers = [
        spawn.Process(target=work, args=(target, index, seed, transact, stop), daemon=True)
        for index in range(processes)
    ]
    for worker in workers:
        worker.start()
    try:
        yield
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
    commits: list[Entry] = []
    while True:
        after = commits[-1]["lsn"] if commits else 0
        page = insist(partial(wire.get, "log", node, volume, "/commits", after=after, limit=1000))
        if not page["answer"].get("commits"):
            break
        commits += page["answer"]["commits"]
    wire.journal.add("history", node=node, volume=volume, commits=commits, end=page["status"])
    rng = random.Random(f"{seed} {node} {volume}")
    for lsn in (None, *(rng.randint(0, len(commits)) for _ in range(5))):
        insist(partial(wire.get, "export", node, volume, "/export", lsn=lsn))


def audit(target: Target, seed: int) -> None:
    wire = Wire(target, "audit")

    def audit_volume(index: int, volume: str) -> None:
        user = User(wire, f"audit{index}", seed)
        seal(user, volume)
        with ThreadPoolExecutor(len(target.nodes)) as nodes:
            list(nodes.map(lambda node: read_back(wire, node, volume, seed), target.nodes))
        follow_to_head(Follower(wire, [volume], "pages", f"{seed} {volume}"), user)

    with ThreadPoolExecutor(len(target.volumes)) as pool:
        list(pool.map(audit_volume, range(len(target.volumes)), target.volumes))
