"""The mirrors of a lone node's log and its first copies are zeroed in turn, and a start repairs each. Nothing is lost.

With --control the mirrors are zeroed every time.
"""

from pathlib import Path

from lab import broken, holds, until
from rig import Books, Rig
from steps import CONTROL

FIRST, MIRROR = "[0-9]*", "mirror/*"

with Rig(1, fs=None) as rig:
    rig.found()
    books, node = Books(rig, accounts=20, ranges=1), rig[1]
    for copies in [None] + 3 * [MIRROR, MIRROR if CONTROL else FIRST]:
        until(lambda: books.send([books.new() for _ in range(20)]), 30)
        node.kill()
        for path in Path(node.data, "store/log").glob(copies) if copies else ():
            path.write_bytes(bytes(path.stat().st_size))
        node.start()
        until(lambda: node.ready() or node.set_aside or "lost entries" in node.log or not node.alive, 60)
        if not node.ready() or node.set_aside or "lost entries" in node.log:
            broken(f"after `{copies}` was zeroed: {node.log[-700:]}")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    holds(f"all {books.acknowledged} transfers are there")
