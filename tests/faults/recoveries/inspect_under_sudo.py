"""Nodes run as under deploy/tallydb.service, with deploy/tallydb.toml: only RUNTIME_DIRECTORY says where their boot
tokens are. Three disks are lost, which were the majority of one idle range. The runbook's own commands then recover the
cluster. Applications read users' keys, in a sound range, until step 2. No kept machine reboots, and no commit is
missing, so it must open.

--control puts `runtime_dir` in the nodes' files.
"""

import json
import os
import re
import sys
import time

import recovery
import runbook_steps
from lab import broken, holds, transfer
from rig import Rig, sh
from steps import CONTROL
from users_keys import has, keep_reading, move_replica, way_out

if not os.environ.get("HAS_OWN_SHM"):  # `inspect` writes to the default runtime directory.
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-u", *sys.argv], {**os.environ, "HAS_OWN_SHM": "1"})
sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
with open("deploy/tallydb.toml") as file:
    IS_IN_FILE = CONTROL or re.search(r"^runtime_dir", file.read(), re.M)


class UnderUnit(Rig):
    def add(self, id: int, **settings: object) -> object:
        node = super().add(id, **settings)
        if not IS_IN_FILE:
            del node.settings["runtime_dir"]
        return node

    def spawn(self, args: list[str], log: str, env: object = None) -> object:
        unit = next(({"RUNTIME_DIRECTORY": node.runtime_dir} for node in self.all if node.log_file == log), {})
        return super().spawn(args, log, {**os.environ, **unit})


with UnderUnit(fs=None, memory_mib=128, policy={"hold": "1h", "merge_after": "1h", "repair_after": "1h"}) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}, {"id": 500}]})
    for account in 500, 1000:
        rig.ok("/v1/admin/split", {"account": account})
    for id in 6, 7, 8:
        rig.add(id, zone=id - 5).start()
    rig.ready(60)
    time.sleep(3)
    idle = rig.ok("/v1/ranges?account=500")["ranges"][0]["id"]
    for id in [it["id"] for it in json.loads(recovery.step(rig, "range", "list", "--json"))["ranges"]]:
        for old in 1, 2, 3:
            source, target = (old, old + 5) if id == idle else (old + 5, old)
            move_replica(rig, id, source, target)
    time.sleep(3)
    for n in range(100):
        rig.ok("/v1/transfers", transfer(f"t{n}", 1, 2, 1))
    written = keep_reading(rig, 5)
    for id in 6, 7, 8:
        rig[id].power_off()
        rig[id].empty()

    kept, lost = "1 2 3 4 5", "6 7 8"
    print("plan:", runbook_steps.follow(rig, kept, lost, 2, 3, 4).splitlines()[0])
    runbook_steps.follow(rig, kept, lost, 5, 6)
    print("verify:", verified := recovery.verify(rig))
    if not verified["open"]:
        way_out(rig)
    rig.ready(30)
    balance, keys = int(rig.ok("/v1/accounts/2")["balance"]), sum(has(rig, key, b"paid") for key in written)
    if balance != 100 or keys != len(written):
        broken(f"{balance} of 100 transfers and {keys} of {len(written)} keys are left, of ranges that lost no disk")
    holds(f"the cluster has all 100 transfers and all {keys} keys")
