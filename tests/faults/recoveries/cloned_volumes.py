"""Bug 351. A stopped cluster's volumes are cloned, and `data_dir` is pointed at the clones.
The old volumes stay mounted. After 20 payments `data_dir` is set back.

recover    On all nodes. `recover` must not say that the old volumes have every commit.
start      On nodes 1 and 2, while node 3 is down. They must not serve the old books.
--control  The old volumes are not mounted while the nodes first start on the clones.
"""

import signal
import time

import recovery
from lab import broken, holds, transfer, until
from rig import Rig, Volume, sh
from steps import CONTROL, PART

with Rig(3, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(3)
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        clone = Volume(rig, f"clone{node.id}")
        sh("umount", node.volume.path, clone.path)
        sh("cp", "--sparse=always", node.volume.image, clone.image)
        clone.mount()
        if not CONTROL:
            node.volume.mount()
        node.settings["data_dir"] = f"{clone.path}/node"
        node.start()
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        if CONTROL:
            node.volume.mount()
        node.settings["data_dir"] = node.data
        node.spawn("start", "--help").wait()  # Only writes its settings.

    if PART == "start":
        rig[1].start(), rig[2].start()
        if not until(lambda: rig[1].call("/v1/accounts/2")[0] == 200, 20):
            holds("they wait for node 3")
        left = int(rig.ok("/v1/accounts/2")["balance"])
        (holds if left == 20 else broken)(f"a strong read shows {left} of 20 transfers")
    for node in rig.all:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.json")
    inspections = [f"{node.file}.json" for node in rig.all]
    plan = recovery.step(rig, "recover", "plan", "--out", f"{rig.dir}/plan.json", *inspections)
    if not recovery.claims_every_commit(plan):
        holds(plan.splitlines()[0])
    recovery.go_on_without(rig, [])
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(f"the plan claims every commit, and {left} of 20 transfers are left")
