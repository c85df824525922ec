"""As unproven_split.py, but the first plan is applied on nodes 1 and 2, and node 1's file `basis` is then damaged,
and deleted. The second plan must refuse, or lose nothing.

--control  The file is left alone.
"""

import json
import os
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
    status, said = rig.cli("recover", "plan", "--json", "--out", f"{rig.dir}/{name}.json", *inspections)
    if status:
        (holds if name == "second" else undecided)(f"refused: {said}")
    print(name, "plan:", said[:700])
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
    for node in rig.all[:2]:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", f"{rig.dir}/first.json")
    if not CONTROL:
        with open(f"{rig[1].data}/basis", "w") as file:
            file.write("damaged")
        print(rig.cli("recover", "inspect", "--config", rig[1].file, "--out", f"{rig.dir}/refused.json"))
        os.remove(f"{rig[1].data}/basis")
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
