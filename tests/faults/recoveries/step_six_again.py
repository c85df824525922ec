"""The runbook's "A lost majority" says that any step can be run again. This runs step 6 twice, and --control once."""

import time

import runbook_steps
from lab import broken, holds, transfer, undecided, until
from rig import Rig
from steps import CONTROL

KEPT, LOST = "4 5", "1 2 3"
if "Any step can be run again" not in runbook_steps.text():
    holds("the page does not say that any step can be run again")
with Rig(fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/transfers", transfer("before", 1, 2, 5))
    time.sleep(1)
    for id in (1, 2, 3):
        rig[id].power_off()
        rig[id].empty()
    if "is open" not in (said := runbook_steps.follow(rig, KEPT, LOST, 2, 3, 4, 5, 6, 7)) or not rig.ready(30):
        undecided(f"the recovery failed: {said}")
    rig.ok("/v1/transfers", transfer("after", 1, 2, 7))
    if not CONTROL:
        print("step 6 again said:", repr(runbook_steps.follow(rig, KEPT, LOST, 6)))
    for _ in range(2):  # The unit has Restart=always and RestartSec=5.
        time.sleep(5)
        for node in rig.all:
            if not node.alive:
                print(f"node {node.id} exited with {node.process.returncode}:", node.log.splitlines()[-1][:200])
                runbook_steps.start(rig, node)
    if until(lambda: rig[4].call("/v1/accounts/2")[1].get("balance") == "12", 40):
        holds("the recovered cluster serves its books")
    print("a balance:", rig[4].call("/v1/accounts/2"))
    print("/readyz of node 1:", rig[1].call("/readyz"))
    broken("step 6 took the data of three running nodes away, so the recovered cluster has lost its majority too")
