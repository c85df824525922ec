"""A decommissioned node must stay refused after a recovery. With --control the cluster has a blackout instead."""

import sys

import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Books, Rig

with Rig(3, fs=None) as rig:
    rig.found()
    Books(rig, accounts=2, ranges=1)
    leaver = rig.add(4, zone=1)
    leaver.start()
    if not rig.ready(60):
        undecided("node 4 did not join")
    rig.ok("/v1/admin/decommission", {"node": 4})
    if not until(lambda: "decommissioned" in str(leaver.call("/readyz")), 60):
        undecided("node 4 did not leave")
    rig.nodes.pop(4).kill()

    if "--control" in sys.argv:
        for node in rig.all:
            node.power_off()
        for node in rig.all:
            node.start()
        if not rig.ready(60):
            undecided("the cluster did not come back")
    else:
        recovery.go_on_without(rig, lost=[1, 2, 4])  # `recover plan` insists that a decommissioned node is named too.

    # The machine is installed afresh with every node's file, and nobody recommissions it.
    leaver.empty()
    leaver.start()
    if until(lambda: leaver.call("/v1/transfers", transfer("pay", 1, 2, 5))[0] == 200, 20):
        broken("the decommissioned node has committed a transfer")
    holds("the decommissioned node is refused")
