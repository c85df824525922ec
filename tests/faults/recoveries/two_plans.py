"""Two recoveries are begun, each from one disk, and no node starts. A third keeps both disks. Node 2 has 20 payments
that node 3 lacks. The new cluster's replicas must agree, whichever of them has the lease.

--control  The first two plans are applied nowhere.
"""

import json
import time

import recovery
from lab import broken, holds, transfer, undecided
from rig import Node, Rig
from steps import CONTROL


def plan(name: str, kept: list[Node], is_applied: bool) -> str:
    path, lost = f"{rig.dir}/{name}.json", [f"--lost={node.id}" for node in rig.all if node not in kept]
    for node in kept:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.{name}")
    inspections = [f"{node.file}.{name}" for node in kept]
    status, said = rig.cli("recover", "plan", "--json", "--out", path, *lost, *inspections)
    if status:
        (holds if name == "third" and not CONTROL and "an earlier plan" in said else broken)(f"refused: {said}")
    for node in kept if is_applied else []:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", path)
    return str(json.loads(said)["cluster"])


def range_of(account: int) -> str:
    return str(rig.ok(f"/v1/ranges?account={account}")["ranges"][0]["id"])


def balance_under(leaseholder: int) -> int:
    rig.ok("/v1/admin/lease", {"range": range_of(2), "to": leaseholder})
    return int(rig.ok("/v1/accounts/2")["balance"])


with Rig(3, fs=None, memory_mib=128) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2, 101, 102)]})
    rig.ok("/v1/admin/split", {"account": 100})
    for number in range(400):  # The other range has the longest log, and is idle from here on.
        rig.ok("/v1/transfers", transfer(f"b{number}", 101, 102, 1))
    for it in rig.ok("/v1/ranges")["ranges"]:
        rig.ok("/v1/admin/lease", {"range": it["id"], "to": 1})
    time.sleep(8)
    rig[3].kill()
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    rig[2].kill()
    rig[1].kill()

    plan("first", [rig[3]], not CONTROL)
    plan("second", [rig[2]], not CONTROL)
    rig.settings["cluster"] = plan("third", [rig[2], rig[3]], True)
    rig[1].empty()
    for node in rig.all:
        node.start()
    if not (verified := recovery.verify(rig))["open"] or not rig.ready(60):
        undecided(verified)
    seen = [balance_under(node) for node in (2, 3, 2, 3)]
    print(rig.cli("range", "verify")[1].splitlines()[-1])
    (holds if len(set(seen)) == 1 else broken)(f"with the lease on nodes 2, 3, 2 and 3, strong reads show {seen}")
