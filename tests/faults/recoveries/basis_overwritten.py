"""A first plan is applied on node 1 only. The second plan's `apply` is killed there as it begins, and the machine
reboots. No node has run, and every plan saw both disks, so a third plan of both must be allowed (P27).

--control  The second plan's `apply` is never begun.
"""

import os
import time

import recovery
from lab import broken, holds, undecided
from rig import Rig
from steps import CONTROL


def plan(name: str) -> tuple[int, str]:
    kept = rig.all[:2]
    for node in kept:
        recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", f"{node.file}.{name}")
    inspections = [f"{node.file}.{name}" for node in kept]
    status, said = rig.cli("recover", "plan", "--lost=3,4,5", "--out", f"{rig.dir}/{name}.json", *inspections)
    return status, said


with Rig(5, fs=None, memory_mib=128) as rig:
    rig.found()
    rig.ok("/v1/accounts", {"id": 1})
    for node in rig.all:
        node.kill()
    plan("first")
    recovery.step(rig, "recover", "apply", "--config", rig[1].file, "--plan", f"{rig.dir}/first.json")
    if plan("second")[0]:
        undecided("the second plan was refused")
    if not CONTROL:
        basis = f"{rig[1].data}/basis"
        before = os.stat(basis).st_ino if os.path.exists(basis) else undecided("this release keeps no basis")
        applying = rig.spawn(
            ["recover", "apply", "--config", rig[1].file, "--plan", f"{rig.dir}/second.json"], rig[1].log_file
        )
        while applying.poll() is None and os.stat(basis).st_ino == before:
            time.sleep(0.001)
        applying.kill()
        applying.wait()
    rig[1].power_off()
    status, said = plan("third")
    (broken if status else holds)(said)
