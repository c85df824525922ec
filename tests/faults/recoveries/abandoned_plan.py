"""A plan is applied on node 5 only, and no node starts under its name. A second recovery then keeps all five disks.
Three or four of them have 20 payments that node 5 lacks. It must keep those, or refuse with advice that does.

found      Nodes 4 and 5 missed the payments, and the first plan took 1 to 3 for lost. Then their disks turn up.
resumed    The first recovery is given up, and nodes 1 to 4 take the payments under the old name.
--control  The first plan is applied nowhere, so node 5 only has an old disk.
"""

import json
import time

import recovery
from lab import broken, holds, transfer, undecided
from rig import Node, Rig
from steps import CONTROL, PART


def inspect(name: str, nodes: list[Node]) -> list[str]:
    for node in rig.all:
        node.kill()
    for node in nodes:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.{name}")
    return [f"{node.file}.{name}" for node in nodes]


def pay() -> None:
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    time.sleep(2)


def begin_recovery(kept: list[Node]) -> None:
    plan, lost = f"{rig.dir}/first.json", [f"--lost={node.id}" for node in rig.all if node not in kept]
    recovery.step(rig, "recover", "plan", "--out", plan, *lost, *inspect("first", kept))
    if not CONTROL:
        recovery.step(rig, "recover", "apply", "--config", rig[5].file, "--plan", plan)


with Rig(5, fs=None, memory_mib=128) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(2)
    if PART == "resumed":
        begin_recovery(rig.all)
        for node in rig.all[:4]:
            node.start()
        pay()
    else:
        rig[4].kill()
        rig[5].kill()
        pay()
        begin_recovery(rig.all[3:])

    second, kept, inspections = f"{rig.dir}/second.json", rig.all, inspect("second", rig.all)
    status, said = rig.cli("recover", "plan", "--out", second, *inspections)
    if status and not CONTROL and "One plan is on 5. No plan is on 1,2,3,4." in said:
        kept, inspections = rig.all[:4], ["--lost=5", *inspections[:4]]
        rig[5].empty()
    name = json.loads(recovery.step(rig, "recover", "plan", "--json", "--out", second, *inspections))["cluster"]
    for node in kept:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", second)
    rig.settings["cluster"] = name
    for node in rig.all:
        node.start()
    if not (verified := recovery.verify(rig))["open"]:
        undecided(verified)
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(f"no disk was lost, and the cluster opened with {left} of 20 payments")
