"""A leader dies with a split in its log that never commits. The others take 20 payments. A plan keeps all disks.
The one disk with the best log is lost just afterwards. Node 5 still has every payment, so a second plan must keep them.

`earlier`: 05fafd51 makes the first plan. The second must be refused, with advice that keeps the payments.
--control  There is no split.
"""

import json
import re
import signal
import time

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided
from rig import Rig
from steps import CONTROL, PART, old_binary


def recover(name: str, lost: set[int]) -> str | None:
    """Plans without the lost disks, and applies that. Returns the refusal, if there is one."""
    kept, plan = [node for node in rig.all if node.id not in lost], f"{rig.dir}/{name}.json"
    for node in kept:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.{name}")
    inspections = [f"{node.file}.{name}" for node in kept]
    status, said = rig.cli("recover", "plan", "--json", "--out", plan, *(f"--lost={id}" for id in lost), *inspections)
    if status:
        return str(said)
    for node in kept:
        recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", plan)
    rig.settings["cluster"] = json.loads(said)["cluster"]
    return None


if PART == "earlier":
    rigs.BINARY = old_binary("05fafd51", "TALLYDB_PREVIOUS")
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
    if not CONTROL:
        rig[1].call("/v1/admin/split", {"account": 100}, timeout=1)
    for node in rig.all:
        node.kill()
    for node in rig.all[1:]:
        node.start()
    rig.ok("/v1/accounts/102")
    rig.ok("/v1/admin/lease", {"range": data, "to": 4})
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 101, 102, 1))
    # This is never acknowledged, and gives node 4 alone the best log.
    rig[5].process.send_signal(signal.SIGSTOP)
    rig[4].call("/v1/accounts", {"id": 103}, timeout=0.3)
    for node in rig.all:
        node.kill()

    if refusal := recover("first", set()):
        undecided(refusal)
    lost, rigs.BINARY = {4}, BINARY
    if PART != "earlier":
        for node in rig.all:
            if node.id not in lost:
                node.start()
        time.sleep(4)
        for node in rig.all:
            node.kill()
    if refusal := recover("second", lost):
        print(refusal)
        advice = re.search(r"leave node (\d+) out", refusal) if PART == "earlier" else None
        lost.add(int((advice or broken("the second plan was refused"))[1]))
        if refusal := recover("third", lost):
            broken(f"the advice was followed, and then: {refusal}")
    for node in rig.all:
        if node.id in lost:
            node.empty()
        node.start()
    if not (verified := recovery.verify(rig))["open"]:
        undecided(verified)
    left = int(rig.ok("/v1/accounts/102")["balance"])
    (holds if left == 20 else broken)(f"node 5 had all 20 payments, and the cluster opened with {left}")
