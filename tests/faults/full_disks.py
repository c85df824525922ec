"""With no reserve, every disk fills under load, and loses power. Once there is room, nothing is lost. It needs root."""

import os
import random
import shutil

from lab import broken, holds, undecided, until
from rig import Books, Rig

ROUNDS = 4

with Rig(3, mib=256, disk_reserve_mib=0) as rig:
    rig.found()
    books = Books(rig, padding=1000, pause=0)
    for _ in range(ROUNDS):
        for node in rig.all:
            room = random.randrange(3 << 20)
            with open(f"{node.volume.path}/ballast", "wb") as ballast:
                usage = shutil.disk_usage(node.volume.path)
                size = usage.total - usage.used
                try:
                    os.posix_fallocate(ballast.fileno(), 0, size)
                except OSError:  # The file system keeps a little for itself.
                    size = os.fstat(ballast.fileno()).st_size
                ballast.truncate(size - room)
        books.start()
        if not until(lambda: sum(node.alive for node in rig.all) < 2, 60):
            undecided("the disks did not fill up")
        books.stop(wait=False)
        for node in rig.all:
            if not node.alive:
                node.start()  # As systemd does, with no more room than before.
        until(lambda: not any(node.alive for node in rig.all), 3)
        rig.cut(rig.all)
        for node in rig.all:
            if os.path.exists(f"{node.volume.path}/ballast"):
                os.remove(f"{node.volume.path}/ballast")
            node.start()
        if not rig.ready(60):
            broken(f"the cluster did not come back: {[node.log[-300:] for node in rig.all]}")
        books.stop()
        if wrong := books.wrong():
            broken(f"{wrong} balances are wrong")
        if any(node.set_aside for node in rig.all):
            broken("a full disk was taken for a damaged one")
    holds(f"{books.acknowledged} transfers through {ROUNDS} times that the disks were full")
