"""Which machine runs what. Every machine works this out for itself, from the same settings."""

import hashlib
import json
from dataclasses import asdict, dataclass
from functools import cached_property

from . import FleetError

NODES_EACH_MAX = 100


@dataclass(frozen=True)
class Node:
    machine: int
    slot: int
    """Its place among its machine's nodes."""

    @property
    def name(self) -> str:
        return f"{self.machine}.{self.slot}"


@dataclass(frozen=True)
class Layout:
    """Machines are numbered from 0: first the hubs, then the edges, then the store's."""

    hosts: str
    port: int
    hubs: int
    edges: int
    each: int
    stores: int
    spare_hubs: int
    spare_edges: int
    failing: list[int] | None

    def check(self) -> None:
        if "{}" not in self.hosts and len(self.hosts.split(",")) != self.machines:
            raise FleetError(f"--hosts needs a {{}} for the number, or {self.machines} names")
        if self.hubs < 1 or self.stores < 1 or not 1 <= self.each <= NODES_EACH_MAX:
            raise FleetError(f"give a hub, a store, and 1 to {NODES_EACH_MAX} nodes on each edge")
        if self.spare_hubs > self.hubs or self.spare_edges > self.edges:
            raise FleetError("there are more spare hubs or edges than hubs or edges")
        if not self.parts:
            raise FleetError("every machine is spare, so none would send sales")
        if any(machine >= self.first_store for machine in self.failing or []):
            raise FleetError(f"--failing takes hubs and edges: 0 to {self.first_store - 1}")

    @property
    def first_store(self) -> int:
        return self.hubs + self.edges

    @property
    def machines(self) -> int:
        return self.first_store + self.stores

    def role(self, machine: int) -> str:
        return "hub" if machine < self.hubs else "edge" if machine < self.first_store else "store"

    def host(self, machine: int) -> str:
        if "{}" in self.hosts:
            return self.hosts.replace("{}", str(machine))
        return self.hosts.split(",")[machine].strip()

    def is_spare(self, machine: int) -> bool:
        if machine < self.hubs:
            return machine >= self.hubs - self.spare_hubs
        return machine >= self.first_store - self.spare_edges

    def nodes_of(self, machine: int) -> list[Node]:
        count = {"hub": 1, "edge": self.each, "store": 0}[self.role(machine)]
        return [Node(machine, slot) for slot in range(count)]

    @cached_property
    def nodes(self) -> list[Node]:
        """In the generator's order. Those with a part come first. The first parts have the most to
        do, so each is on another edge, and the hubs' come last."""
        nodes = [node for machine in range(self.first_store) for node in self.nodes_of(machine)]
        return sorted(
            nodes, key=lambda n: (self.is_spare(n.machine), n.machine < self.hubs, n.slot)
        )

    @cached_property
    def parts(self) -> list[Node]:
        """The node beside each part of the generator."""
        return [node for node in self.nodes if not self.is_spare(node.machine)]

    def is_failing(self, machine: int) -> bool:
        return self.is_spare(machine) if self.failing is None else machine in self.failing

    def node_address(self, node: Node) -> str:
        return f"{self.host(node.machine)}:{self.port + node.slot}"

    def part_address(self, node: Node) -> str:
        return f"{self.host(node.machine)}:{self.port + NODES_EACH_MAX + node.slot}"

    def store_address(self, machine: int) -> str:
        return f"{self.host(machine)}:{self.port - 1}"

    @property
    def store_urls(self) -> str:
        machines = range(self.first_store, self.machines)
        return ",".join(f"http://{self.store_address(machine)}" for machine in machines)

    @property
    def barrier_address(self) -> tuple[str, int]:
        """On a machine of the store, as a run cannot outlive the loss of one anyway."""
        return self.host(self.first_store), self.port - 2


@dataclass(frozen=True)
class Settings:
    """What all the machines of a run have in common."""

    name: str
    layout: Layout
    seconds: int
    warmup: int
    idle: int | None
    seed: int | None
    audit_limit: int
    results_mib: int
    node_args: list[str]
    hub_args: list[str]
    store_args: list[str]
    bench_args: list[str]

    @property
    def untimed(self) -> int:
        return self.idle or self.warmup

    def to_json(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def from_json(cls, text: str) -> "Settings":
        fields = json.loads(text)
        return cls(**fields | {"layout": Layout(**fields["layout"])})

    def digest(self) -> str:
        return hashlib.sha256(self.to_json().encode()).hexdigest()
