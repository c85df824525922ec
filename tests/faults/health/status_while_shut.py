"""`tallydb status` on a recovered cluster that serves nobody, since step 7 is still to do. --control does that step
first.
"""

import time

import recovery
from lab import broken, holds, undecided, until
from rig import Rig
from steps import CONTROL

with Rig(fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts", {"id": 1})
    time.sleep(1)
    recovery.relabel(rig, [1, 2, 3])
    if CONTROL:
        recovery.verify(rig)
    if not until(lambda: "0 without a leader, 0 with a silent" in rig.cli("status")[1], 60):
        if "verify" in str(rig[4].call("/readyz")):
            holds("status does not succeed")
        else:
            undecided("the nodes did not come up")
    time.sleep(3)
    (code, said), (status, answer) = rig.cli("status"), rig[4].call("/v1/accounts/1", timeout=30)
    print(f"status exits with {code}:\n{said}\na read: {status} {answer}")
    if code == 0 and status != 200:
        broken("status succeeds and calls every node serving, but the cluster is shut")
    holds("status succeeds only if the cluster serves")
