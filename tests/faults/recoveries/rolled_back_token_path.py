"""Stopped nodes have their volumes snapshotted, and get another `runtime_dir`. Later the volumes are rolled back.

`recover` must not take those disks for the nodes' latest. --control keeps the `runtime_dir`.
"""

import signal
import time

import recovery
from lab import broken, holds, transfer
from rig import Rig, sh
from steps import CONTROL


def copy_images(rig: Rig, source: str, target: str) -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for volume in (node.volume for node in rig.all):
        sh("umount", volume.path)
        sh("cp", "--sparse=always", volume.image + source, volume.image + target)
        volume.mount()


with Rig(3, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(3)
    copy_images(rig, "", ".snapshot")
    for node in rig.all:
        if not CONTROL:
            node.settings["runtime_dir"] += "-new"
        node.start()
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    copy_images(rig, ".snapshot", "")

    for node in rig.all:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.json")
    inspections = [f"{node.file}.json" for node in rig.all]
    plan = recovery.step(rig, "recover", "plan", "--out", f"{rig.dir}/plan.json", *inspections)
    if not recovery.claims_every_commit(plan):
        holds(plan.splitlines()[0])
    recovery.go_on_without(rig, [])
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(
        f"every range is said to have all its commits, and {left} of 20 transfers are left"
    )
