"""Volumes of 05fafd51 are snapshotted before an upgrade that also changes `runtime_dir`. Later the volumes and the
settings are rolled back, with no reboot.

`recover` must not take those disks for the nodes' latest. --control keeps the `runtime_dir`.
TALLYDB_PREVIOUS names the binary of 05fafd51.
"""

import signal
import time
from pathlib import Path

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer
from rig import Rig, sh
from steps import CONTROL, old_binary


def copy_images(rig: Rig, source: str, target: str) -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for volume in (node.volume for node in rig.all):
        sh("umount", volume.path)
        sh("cp", "--sparse=always", volume.image + source, volume.image + target)
        volume.mount()


rigs.BINARY = old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Rig(3, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(3)
    copy_images(rig, "", ".snapshot")
    rigs.BINARY = BINARY
    for node in rig.all:
        if not CONTROL:
            node.settings["runtime_dir"] += "-new"
        node.start()
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    copy_images(rig, ".snapshot", "")

    for node in rig.all:
        file = Path(node.file)
        file.write_text(file.read_text().replace(node.settings["runtime_dir"], node.runtime_dir))
        node.settings["runtime_dir"] = node.runtime_dir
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
