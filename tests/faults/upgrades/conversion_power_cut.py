"""2fc6029d (TALLYDB_FORMAT_11) loses power under load, on all nodes. They are upgraded, and lose power again and again,
each time one call further into the conversion of their logs. Every transfer that was acknowledged must be there, and no
node may take its log for damaged. It needs root.

With --control the old release's syncs do nothing, and the loss must be noticed.
"""

import itertools
import random
import time
from pathlib import Path

import rig as rigs
from lab import broken, holds, undecided, until
from rig import Books, Rig
from steps import CONTROL, old_binary

new, rigs.BINARY = rigs.BINARY, old_binary("2fc6029d", "TALLYDB_FORMAT_11")
with Rig(3) as rig:
    rig.found()
    books = Books(rig, padding=300)
    for node in rig.all:
        node.points.disk(no_sync=CONTROL, delay_us=10_000)
    books.start()
    time.sleep(3)
    books.stop(wait=False)
    rig.cut(rig.all, tear=not CONTROL)
    books.stop()

    rigs.BINARY, converting, cuts = new, [] if CONTROL else rig.all, 0
    for step in itertools.count(1):
        if not converting:
            break
        for node in converting:
            node.points.disk()
            # A cut before the copy is committed undoes all the steps so far, and a later one does not.
            is_committed = any(Path(node.data, "store/log").glob("converted*"))
            node.points.arm("* */node/store*", random.randint(2, 12) if is_committed else step)
            node.start()
        if not until(lambda: all(node.points.hit for node in rig.all if node.alive), 30):
            undecided(f"a node made fewer than {step} calls")
        rig.cut(converting, tear=random.random() < 0.5)
        cuts += len(converting)
        converting = [node for node in converting if any(Path(node.data, "store").rglob("*.raftlog*"))]

    for node in rig.all:
        node.points.disk()
        node.start()
    is_ready = rig.ready(60)
    wrong = books.wrong() if is_ready else None
    if CONTROL:
        (broken if wrong == 0 else holds)(f"ready: {is_ready}; wrong balances: {wrong}")
    if wrong != 0 or any(node.set_aside for node in rig.all):
        broken(f"wrong balances: {wrong}; {[(node.set_aside, node.log[-300:]) for node in rig.all]}")
    folders = [path for node in rig.all for path in Path(node.data, "store").glob("log*/**/*") if path.is_dir()]
    if left := [str(path) for path in folders if path.name != "mirror"]:
        broken(f"{left} are left behind")
    holds(f"{books.acknowledged} transfers outlived {cuts} cuts")
