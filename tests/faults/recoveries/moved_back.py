"""Each node is replaced in turn by an empty one on another machine. Later all are stopped cleanly, and their volumes,
which have every commit, go back to the first machines, at the same addresses. That is a blackout, and must serve (P17).
A machine is a tmpfs at `runtime_dir`. Run it under `unshare -m`.

--control  The first machines have rebooted meanwhile.
"""

import signal

from lab import broken, holds, transfer, undecided, until
from rig import Rig, sh
from steps import CONTROL

with Rig(3, fs=None, memory_mib=128) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    for node in rig.all:
        node.kill(signal.SIGTERM)
        node.empty()
        sh("mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", node.runtime_dir)
        node.start()
        if not rig.ready(60):
            undecided(f"node {node.id} did not catch up")
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        sh("umount", node.runtime_dir)
        if CONTROL:
            node.power_off()
        node.start()
    if not until(lambda: rig[1].call("/v1/accounts/2", timeout=3)[0] == 200, 30):
        broken(f"no disk has forgotten anything, but: {rig[1].call('/readyz')[1]}")
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(f"a strong read shows {left} of 20 transfers")
