"""A lab on this machine, a sampled load on it, and the faults that a row of the benchmark asks for."""

import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import samples
import summary
from samples import Process, Sample
from summary import Run, Window

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
# Samples are taken this much further apart for each node, since they cost CPU too.
SAMPLE_SECONDS_PER_NODE = 0.05
# A node that stalls now and then does so for between these many seconds, and for this share of the time.
STALL_SECONDS = (0.05, 0.25)
STALLED_SHARE = 0.1


class Lab:
    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def tallydb(self, command: str, flags: str = "") -> str:
        words = [TALLYDB, *command.split(), "--dir", str(self.folder), *flags.split()]
        return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout

    def nodes(self) -> dict[str, Process]:
        nodes = json.loads((self.folder / "lab.json").read_text())["nodes"]
        return {f"node{node['id']}": Process(node["pid"], node["http"]) for node in nodes}

    def status(self) -> Any:
        """What is known of each node, even while the cluster is unwell."""
        command = [TALLYDB, "status", "--dir", str(self.folder), "--json"]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}").get("nodes", [])


@contextmanager
def founded(folder: Path, flags: str) -> Iterator[Lab]:
    """Each node logs the slowest commits of every second."""
    lab = Lab(folder)
    try:
        lab.tallydb("lab up", f"{flags} -- --slow-commit 1ms")
        yield lab
    finally:
        lab.tallydb("lab down")


# Runs beside a load, from the end of its warm-up. The event is set when the load is over.
Sideline = Callable[[Lab, threading.Event], None]


@dataclass
class Measured:
    lab: Lab
    run: Run
    taken: list[Sample]
    sample_seconds: float

    def window(self) -> Window:
        return Window(self.taken, *summary.measured(self.run))


def is_sending(pid: int) -> bool:
    return any(name.startswith("run load ") for name in samples.threads(pid))


def measure(lab: Lab, flags: str, warmup: int, seconds: int, sidelines: Iterable[Sideline] = ()) -> Measured:
    command = [TALLYDB, "bench", "--dir", str(lab.folder), "--quiet", "--json", *flags.split()]
    command += ["--warmup", str(warmup), "--seconds", str(seconds)]
    nodes, path = lab.nodes(), lab.folder / "samples.gz"
    every = SAMPLE_SECONDS_PER_NODE * len(nodes)
    over, ended = threading.Event(), threading.Event()

    def beside(load: int) -> None:
        while not is_sending(load):
            if ended.wait(0.1):
                return
        ended.wait(warmup)
        threads = [threading.Thread(target=sideline, args=(lab, over)) for sideline in sidelines]
        for thread in threads:
            thread.start()
        ended.wait(seconds)
        over.set()
        for thread in threads:
            thread.join()

    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        processes = {**nodes, "bench": Process(load.pid)}
        sampler = threading.Thread(target=samples.record, args=(path, every, lambda: processes, ended.is_set))
        helpers = [sampler, threading.Thread(target=beside, args=(load.pid,))]
        for helper in helpers:
            helper.start()
        try:
            output, complaints = load.communicate()
        finally:
            ended.set()
        for helper in helpers:
            helper.join()
    if not output:
        raise SystemExit(complaints)
    return Measured(lab, json.loads(output), list(samples.read(path)), every)


def freeze(node: Process, seconds: float) -> None:
    with suppress(ProcessLookupError):
        os.kill(node.pid, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(node.pid, signal.SIGCONT)


def freeze_coordinators(lab: Lab, over: threading.Event) -> None:
    """Freezes a leaseholder for one second in five. It spares the busier half, and so the merchant's."""
    nodes = lab.nodes()
    while not over.wait(4):
        holders = sorted((node for node in lab.status() if node["leases"]), key=lambda node: float(node["load"]))
        if holders:
            freeze(nodes[f"node{holders[len(holders) // 2]['id']}"], 1)


def kill_the_merchants_leaseholder(lab: Lab, over: threading.Event) -> None:
    """After ten seconds, and for good. The merchant's range is the busiest."""
    if not over.wait(10):
        ranges = re.findall(r"(\d+) +[\d.]+ \w*B +(\d+) *$", lab.tallydb("range list"), re.M)
        leader, _ = max(ranges, key=lambda it: int(it[1]))
        lab.tallydb(f"lab kill {leader}")


def stall_every_node(lab: Lab, over: threading.Event) -> None:
    """Freezes each node at moments of its own, as a shared host does."""

    def stall(node: Process) -> None:
        mean_gap = sum(STALL_SECONDS) / 2 * (1 / STALLED_SHARE - 1)
        while not over.wait(random.expovariate(1 / mean_gap)):
            freeze(node, random.uniform(*STALL_SECONDS))

    threads = [threading.Thread(target=stall, args=(node,)) for node in lab.nodes().values()]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
