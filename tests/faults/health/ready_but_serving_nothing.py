"""docs/operators/monitoring.md: `/readyz` answers only while the node is caught up and serving.

ready_but_serving_nothing.py clock|empty [--control]
"""

import sys
import time
from collections.abc import Callable

from lab import Lab, broken, holds, transfer, undecided
from rig import Rig
from steps import CONTROL

ACCOUNTS = {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2)]}


def judge(call: Callable[..., tuple[int, object]]) -> None:
    """Broken only if the node is ready before and after each of three failed reads and writes."""
    for attempt in range(3):
        statuses = [
            call("/readyz")[0],
            call("/v1/accounts/1")[0],
            call("/v1/transfers", transfer(f"t{attempt}", 1, 2, 1))[0],
            call("/readyz")[0],
        ]
        print("/readyz, a read, a write, /readyz:", statuses)
        if [status == 200 for status in statuses] != [True, False, False, True]:
            holds("the node serves, or says that it does not")
    broken("/readyz succeeds on a node that serves no read and no write")


def clock() -> None:
    """Every node restarts on a time server that was set back by an hour."""
    with Rig(3, fs=None) as rig:
        rig.found()
        rig.ok("/v1/accounts/batch", ACCOUNTS)
        time.sleep(6)  # Nodes that are killed just after the founding do not become ready.
        for node in rig.all:
            node.kill()
        rig.clock.kill()
        rig.clock.wait()
        boot = time.time_ns() - time.clock_gettime_ns(time.CLOCK_BOOTTIME) - (0 if CONTROL else 3600 * 10**9)
        rig.spawn(
            ["time-server", "--source", "reference", "--boot-time", boot, "--listen", rig.settings["time_servers"][0]],
            f"{rig.dir}/time.log",
        )
        for node in rig.all:
            node.start()
        print("every node is ready:", bool(rig.ready(20)))
        judge(rig[1].call)


def empty() -> None:
    """A node that has no replica is cut off from all the others."""
    with Lab("--memory-mib", "256") as lab:
        lab.ok("/v1/accounts/batch", ACCOUNTS)
        for _ in range(2):  # Three nodes in one zone, for two ranges.
            lab.cli("lab add", "--zone", 5)
        time.sleep(10)
        idle = [int(node["id"]) for node in lab.ok("/v1/nodes")["nodes"] if not int(node["replicas"])]
        if not idle:
            undecided("every node has a replica")
        if not CONTROL and lab.cli("lab partition", idle[0]).returncode:
            undecided("no partition")
        time.sleep(10)
        judge(lambda *request: lab.call(*request, node=idle[0]))


{"clock": clock, "empty": empty}[sys.argv[1]]()
