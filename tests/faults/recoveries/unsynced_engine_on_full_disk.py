"""A lone node is killed after its engine has written a flush, and before it has synced that. It starts again on a disk
so full that the engine opens only for reading, and then loses power. It needs root.

Every acknowledged transfer must be there. The reserve is cut short, as if it had been spent, and the spare of RocksDB's
manifest is deleted, as if it had found no room. --control leaves the disk its room.
"""

import os
import time
from pathlib import Path

from lab import broken, holds, undecided, until
from rig import Books, Rig, fill
from steps import CONTROL

READ_ONLY = "the engine cannot write until the disk has room"

with Rig(1, mib=256) as rig:
    rig.found()
    node, books = rig[1], Books(rig, ranges=1)
    engine = Path(node.data, "store/engine")
    time.sleep(5)
    for _ in range(20):
        books.send([books.new() for _ in range(20)])
    # A flush adds its table to RocksDB's manifest, moves it down, and then adds the engine's own manifest.
    node.points.arm("sync */engine/MANIFEST-*", 3)
    if not until(lambda: node.points.hit, 120):
        undecided("the engine did not flush")
    node.kill()
    node.points.arm()
    for spare in engine.glob("spare/MANIFEST-*"):
        spare.unlink()
    if not CONTROL:
        os.truncate(f"{node.data}/reserve", 8 << 10)
        fill(node.volume.path)
    node.start()
    if not until(lambda: node.ready() if CONTROL else READ_ONLY in node.log, 30):
        undecided(node.log[-600:])
    time.sleep(3)  # It truncates its log meanwhile.
    rig.cut([node])
    if not CONTROL:
        os.remove(f"{node.volume.path}/filler")
    node.start()
    if not rig.ready(30):
        broken(f"the node does not serve its {books.acknowledged} transfers: {node.call('/readyz')}, {node.log[-600:]}")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    holds(f"all {books.acknowledged} transfers are there")
