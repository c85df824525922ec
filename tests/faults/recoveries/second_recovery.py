"""Two recoveries. Node 5 fails between steps 6 and 7 of the first, and stays down. The second keeps its disk, "however
old".

The second recovery must go back no further than its own plan says. With --control, node 5 fails after step 7.
"""

import glob
import json
import os
import time

import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Rig
from steps import CONTROL

with Rig(fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(2)
    recovery.relabel(rig, [1, 2, 3])
    if not until(
        lambda: (
            all("recover verify" in str(node.call("/readyz")) for node in rig.all)
            and "0 without a leader" in rig.cli("status")[1]
        ),
        60,
    ):
        undecided("the nodes did not come up")
    time.sleep(3)
    if not CONTROL:
        rig[5].kill()
    if not recovery.verify(rig)["open"]:
        undecided("the first recovery stayed shut")
    time.sleep(2)
    rig[5].kill()
    stamps = [int(rig.ok("/v1/transfers", transfer(f"t{n}", 1, 2, 1))["timestamp"]) for n in range(100)]
    for _ in range(3):
        time.sleep(1)
        rig.ok("/v1/audits", {})

    recovery.relabel(rig, [1, 2, 3])
    plan = max(glob.glob(f"{rig.dir}/rig-*.json"), key=os.path.getmtime)
    said = recovery.step(
        rig, "recover", "plan", "--json", "--lost=1,2,3", "--out", plan, f"{rig.dir}/4.json", f"{rig.dir}/5.json"
    )
    planned = int(json.loads(said)["lost_after"])
    verified = recovery.verify(rig)
    moment = int(verified.get("intact_through") or verified["cut"])
    if planned < stamps[-1]:
        undecided("the plan's own moment is before the transfers")
    rig.ready(30)
    print("a read of the past:", rig[4].call(f"/v1/accounts/2?at={stamps[50]}"))
    if moment < stamps[-1]:
        broken(
            f"the plan says that nothing up to {planned} is lost, "
            f"but the books count as intact only up to {moment}, before the first recovery"
        )
    holds("the books count as intact up to the plan's moment")
