"""Three nodes have `store/log`, or `store/engine`, on a volume of its own. After a reboot they start before that
volume is mounted. The operator stops them, mounts it and starts them again. No byte is lost or old, so they must
serve. It needs root.

    volume_mounted_late.py log | engine

--control mounts the volume before the first of the two starts.
"""

import signal

from lab import broken, holds, undecided, until
from own_volume import last_words, mount_at
from rig import Books, Rig, sh
from steps import CONTROL, PART

part = PART or "log"
with Rig(3) as rig:
    rig.found()
    books = Books(rig)
    for node in rig.all:
        node.kill(signal.SIGTERM)
        mount_at(rig, node, part)
        node.start()
    if not rig.ready(60):
        undecided(f"the nodes do not run so: {last_words(rig[1])}")
    for _ in range(20):
        books.send([books.new() for _ in range(20)])
    if books.wrong():
        undecided("the books are wrong before any fault")

    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        node.power_off()
        if not CONTROL:
            sh("umount", f"{node.data}/store/{part}")
        node.start()
    until(lambda: all(node.ready() or not node.alive for node in rig.all), 8)
    for node in rig.all:
        node.kill(signal.SIGTERM)
    for node in rig.all:
        if not CONTROL:
            sh("mount", "-o", "loop", f"{rig.images}/n{node.id}-{part}.img", f"{node.data}/store/{part}")
        node.start()
    if not rig.ready(40):
        said = [line[28:] for line in rig[1].log.splitlines() if "peers will bring the store" in line]
        broken(f"with all its files back, the cluster does not serve, and needs `recover`. Node 1 said: {said}")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    holds("the cluster serves its books")
