"""A leader dies with a split in its log that never commits, and the others then take 20 payments. No disk is lost.
A plan of all five disks is applied on that node only, and the recovery begins again, as the runbook allows.
The second plan must keep the payments.

--control  The first plan is applied nowhere.
"""

import json
import signal
import time

import recovery
from lab import broken, holds, transfer, undecided
from rig import Rig
from steps import CONTROL, Json


def plan(name: str) -> Json:
    for node in rig.all:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.{name}")
    inspections = [f"{node.file}.{name}" for node in rig.all]
    said = recovery.step(rig, "recover", "plan", "--json", "--out", f"{rig.dir}/{name}.json", *inspections)
    return dict(json.loads(said))


with Rig(3, fs=None, memory_mib=128, policy={"automatic": False}) as rig:
    rig.found()
    for id in (4, 5):
        rig.add(id).start()
    rig.ready(60)
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 101, "allow_negative": True}, {"id": 102}]})
    data = rig.ok("/v1/ranges?account=101")["ranges"][0]["id"]
    # The directory stays on nodes 1 to 3, so that it can order a split while nodes 4 and 5 are away.
    recovery.step(rig, "range", "move", data, "--from", 2, "--to", 4)
    recovery.step(rig, "range", "move", data, "--from", 3, "--to", 5)
    rig.ok("/v1/admin/lease", {"range": data, "to": 1})
    time.sleep(2)

    for id in (4, 5):
        rig[id].process.send_signal(signal.SIGSTOP)
    rig[1].call("/v1/admin/split", {"account": 100}, timeout=1)
    for node in rig.all:
        node.kill()
    for node in rig.all[1:]:
        node.start()
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 101, 102, 1))
    print("ranges:", [(it["id"], it["replicas"]) for it in rig.ok("/v1/ranges")["ranges"]])
    for node in rig.all:
        node.kill()

    plan("first")
    if not CONTROL:
        recovery.step(rig, "recover", "apply", "--config", rig[1].file, "--plan", f"{rig.dir}/first.json")
    name = plan("second")["cluster"]
    for node in rig.all:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", f"{rig.dir}/second.json")
    rig.settings["cluster"] = name
    for node in rig.all:
        node.start()
    if not (verified := recovery.verify(rig))["open"]:
        undecided(verified)
    left = int(rig.ok("/v1/accounts/102")["balance"])
    (holds if left == 20 else broken)(f"no disk was lost, and the cluster opened with {left} of 20 payments")
