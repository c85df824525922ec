#!/usr/bin/env python3
"""Measures what one consumer of the change feed adds to an idle cluster. Founds a lab, and removes it.

    benchmarks/idle_feed.py NODES RANGES      such as 25 500

The consumer is a long poll over HTTP, so all its work is counted among the nodes'. The script counts processor time,
so the machine may be busy with other work. TALLYDB names the binary [target/release/tallydb].
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from http.client import HTTPConnection
from pathlib import Path

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
SECONDS, REPEATS = 10, 3
# A node keeps its voters' ceilings ahead for ten seconds after a consumer has left.
COOLING_SECONDS = 12


def tallydb(*args: object) -> bytes:
    return subprocess.run([TALLYDB, *map(str, args)], check=True, stdout=subprocess.PIPE).stdout


def await_rest() -> list[tuple[int, int]]:
    """Returns each node's replicas and leases, once none has moved for ten seconds."""
    last = None
    while True:
        now = [(it["replicas"], it["leases"]) for it in json.loads(tallydb("node", "list", "--json"))["nodes"]]
        if now == last:
            return now
        last = now
        time.sleep(10)


def cores(pids: list[int], step: Callable[[], None]) -> float:
    """How many cores the processes use while `step` is repeated."""

    def nanoseconds() -> int:
        tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir())
        return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks)

    before, began = nanoseconds(), time.monotonic()
    while time.monotonic() - began < SECONDS:
        step()
    return (nanoseconds() - before) / 1e9 / (time.monotonic() - began)


class Consumer:
    """It waits a second for each page, as a gRPC stream does."""

    def __init__(self, address: str) -> None:
        self.address, self.cursor = address, ""

    def poll(self) -> None:
        link = HTTPConnection(self.address, timeout=60)
        while True:
            link.request("GET", f"/v1/changes?limit=10000&wait_ms=1000&cursor={self.cursor}")
            page = json.load(link.getresponse())
            self.cursor = page["cursor"]
            if not page["changes"]:
                return link.close()


def main(node_count: int, ranges: int, lab: Path) -> None:
    tallydb("lab", "up", "--nodes", node_count, "--memory-mib", 256)
    nodes = json.loads((lab / "lab.json").read_text())["nodes"]
    tallydb("bench", "--accounts", 20_000, "--ranges", ranges, "--rate", 10, "--seconds", 1, "--quiet")
    leases = [count for _, count in await_rest()]
    print(f"{sum(leases)} ranges, and {min(leases)} to {max(leases)} leases on a node", flush=True)
    pids, consumer = [node["pid"] for node in nodes], Consumer(nodes[-1]["http"])
    for _ in range(REPEATS):
        time.sleep(COOLING_SECONDS)
        idle = cores(pids, lambda: time.sleep(1))
        for _ in range(3):
            consumer.poll()
        followed = cores(pids, consumer.poll)
        print(f"cores: {idle:.3f} idle, {followed:.3f} followed, {followed - idle:.3f} added", flush=True)


if len(sys.argv) != 3:
    sys.exit(__doc__)
with tempfile.TemporaryDirectory() as folder:
    os.environ["TALLYDB_DIR"] = folder
    try:
        main(int(sys.argv[1]), int(sys.argv[2]), Path(folder))
    finally:
        tallydb("lab", "down")
