"""The runbook, after a recovery: "Those that had left stay decommissioned."

The recovery is begun again after step 5, as when a kept node is lost before the new cluster has served.
--control  One recovery.
"""

import time

import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Books, Rig
from steps import CONTROL

with Rig(5, fs=None) as rig:
    rig.found()
    Books(rig, accounts=2, ranges=1)
    leaver = rig.add(6, zone=1)
    leaver.start()
    if not rig.ready(60):
        undecided("node 6 did not join")
    rig.ok("/v1/admin/decommission", {"node": 6})
    if not until(lambda: "decommissioned" in str(leaver.call("/readyz")), 60):
        undecided("node 6 did not leave")
    rig.nodes.pop(6).kill()
    time.sleep(3)
    lost = [1, 2, 3, 6]
    if not CONTROL:  # Steps 2 to 6, but only the kept nodes come up. Then node 4's disk turns out to be bad too.
        late = [rig.nodes.pop(id) for id in (1, 2, 3)]
        for node in late:
            node.kill()
        recovery.relabel(rig, lost)
        time.sleep(5)
        rig.nodes |= {node.id: node for node in late}
    recovery.go_on_without(rig, [*lost, 4])
    leaver.empty()
    leaver.start()
    if until(lambda: leaver.call("/v1/transfers", transfer("pay", 1, 2, 5))[0] == 200, 20):
        broken("the decommissioned node has committed a transfer")
    holds("the decommissioned node is refused")
