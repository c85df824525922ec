"""A trial's plan: its hosts, what each of them is for, and its runs. example.toml explains the file."""

import shlex
import tomllib
from dataclasses import dataclass, field
from pathlib import Path

FIRST_PORT = 7400
# A node takes three ports, and a host's first node has the time servers and the benchmark above its own.
PORTS_PER_NODE = 10
MEETING_PORT = 7405
FAULTS = ("kill", "pause", "uncertainty")


def require(holds: object, complaint: str) -> None:
    if not holds:
        raise SystemExit(f"error: {complaint}")


@dataclass(frozen=True)
class Node:
    id: int
    zone: int
    host: str
    port: int

    @property
    def grpc(self) -> str:
        return f"{self.host}:{self.port + 1}"

    @property
    def http(self) -> str:
        return f"{self.host}:{self.port + 2}"


@dataclass(frozen=True)
class Fault:
    do: str
    at: float
    seconds: float
    nodes: list[int] = field(default_factory=list)
    zones: list[int] = field(default_factory=list)
    merchant: bool = False

    def names(self, node: Node) -> bool:
        return node.id in self.nodes or node.zone in self.zones


@dataclass(frozen=True)
class Run:
    bench: str
    faults: list[Fault] = field(default_factory=list)


@dataclass(frozen=True)
class Plan:
    hosts: list[str]
    load_hosts: int
    accounts: int
    runs: dict[str, Run]
    zones: int = 5
    nodes_per_host: int = 1
    node_flags: str = ""
    fill_flags: str = ""
    sample_seconds: float = 2

    @staticmethod
    def read(path: Path) -> "Plan":
        try:
            settings = tomllib.loads(path.read_text(encoding="utf-8-sig"))
            runs = {
                name: Run(**{**run, "faults": [Fault(**fault) for fault in run.get("faults", [])]})
                for name, run in settings.pop("runs", {}).items()
            }
            plan = Plan(runs=runs, **settings)
        except (OSError, TypeError, ValueError) as error:
            raise SystemExit(f"error: {path}: {error}") from error
        plan.validate()
        return plan

    def validate(self) -> None:
        require(len(set(self.hosts)) == len(self.hosts), "a host is listed twice")
        require(self.load_hosts >= 1, "`load_hosts` must be at least 1")
        require(1 <= self.zones <= len(self.hosts) - self.load_hosts, "every zone needs a host that offers no load")
        require("fill" not in self.runs, "the run `fill` is built in")
        for name, run in self.runs.items():
            for fault in run.faults:
                require(fault.do in FAULTS, f"{name}: a fault is one of {', '.join(FAULTS)}, not {fault.do}")
                is_aimed = fault.do == "uncertainty" or fault.merchant or any(map(fault.names, self.nodes))
                require(is_aimed, f"{name}: the fault at {fault.at} s hits no node")

    @property
    def nodes(self) -> list[Node]:
        """In order of id. The founders come first, on hosts of their own. A host's nodes share a zone."""
        hosts = self.hosts[self.load_hosts :]
        return [
            Node(turn * len(hosts) + place + 1, place % self.zones + 1, host, FIRST_PORT + turn * PORTS_PER_NODE)
            for turn in range(self.nodes_per_host)
            for place, host in enumerate(hosts)
        ]

    @property
    def founders(self) -> list[Node]:
        return self.nodes[: self.zones]

    def run(self, name: str) -> Run:
        if name == "fill":
            return Run(f"--rate 10 --seconds 1 --no-audits {self.fill_flags}")
        require(name in self.runs, f"the plan has no run {name}")
        return self.runs[name]

    def bench_flags(self, name: str, index: int) -> list[str]:
        """For the load host with this index."""
        meeting = f"--listen 0.0.0.0:{MEETING_PORT}" if index == 0 else f"--join {self.hosts[0]}:{MEETING_PORT}"
        addresses = ",".join(node.grpc for node in self.founders)
        return shlex.split(
            f"--address {addresses} --accounts {self.accounts} --machines {self.load_hosts} {meeting} "
            f"--zone {index % self.zones + 1} --quiet --json {self.run(name).bench}"
        )
