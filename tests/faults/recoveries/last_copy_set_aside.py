"""A node sets a store aside only "if its ranges can spare it", and `recover` loses only what lost disks held.

    last_copy_set_aside.py identity|engine [--control]

Nodes 1 and 2 commit payments while node 3 is down, and then all lose power. Node 2 has a bad stretch amid its log.
Node 1 cannot open its store, which has the only whole log. The operator then follows the runbook.
With --control node 3 is started only after the operator has mended node 1.
"""

import os
import shutil
import time
from pathlib import Path

import log_files
import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Rig
from steps import CONTROL, PART

with Rig(3, fs=None, memory_mib=512) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2)]})
    time.sleep(5)
    rig[3].kill()
    for n in range(20):
        rig.ok("/v1/transfers", transfer(f"t{n}", 1, 2, 1, metadata=f"late payment {n}."))
    time.sleep(2)
    for node in rig.all:
        node.power_off()

    shutil.rmtree(f"{rig[2].data}/store/log/mirror")
    path, place = log_files.find(f"{rig[2].data}/store", "late payment 5.") or undecided("it is not in the log")
    with open(path, "r+b") as file:
        file.seek(place)
        file.write(bytes(8))
    data = Path(rig[1].data)
    for lost in list(data.glob("identity*") if PART == "identity" else data.glob("store/engine/**/MANIFEST*")):
        lost.unlink()

    def balance() -> str | None:
        status, account = rig[2].call("/v1/accounts/2")
        return str(account["balance"]) if status == 200 else None

    for node in rig.all[: 2 if CONTROL else 3]:
        node.start()
    until(lambda: rig[1].set_aside, 20)
    print("node 1 has set aside", rig[1].set_aside, "and node 2", rig[2].set_aside)
    for node in rig[1], rig[2]:
        print(*[line[:260] for line in node.log.splitlines() if "ERROR" in line or "salvage" in line][:3], sep="\n")
    if not rig[1].set_aside:
        rig[1].kill()
        if PART == "identity":
            os.rename(data / "identity.proposed", data / "identity")
        else:
            os.rename(data / "store/engine", f"{rig.dir}/engine")
    for node in rig.all:
        if not node.alive:
            node.start()
    if not (found := until(balance, 40)):
        print("nothing serves:", *(str(node.call("/readyz"))[:300] for node in rig.all), sep="\n  ")
        recovery.relabel(rig, lost=())
        print("`recover`, with every node kept:", recovery.verify(rig))
        found = until(balance, 40) or undecided("the recovered cluster does not serve")
    (holds if found == "20" else broken)(f"{found} of 20 acknowledged payments are left")
