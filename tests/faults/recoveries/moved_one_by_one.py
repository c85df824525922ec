"""Eight nodes are stopped one by one, copied and recovered. One range of users' keys ends long before the others, which
go on committing transactions that read keys. The copies must open.

With --control nothing is read after the first stop.
"""

import json
import os
import shutil
import signal
import time

import recovery
from lab import broken, holds, undecided, until
from rig import Rig
from steps import CONTROL
from users_keys import has, move_replica, put

POLICY = {"hold": "1h", "merge_after": "1h", "repair_after": "1h", "split_bytes": 600_000, "merge_bytes": 0}


def range_ids(rig: Rig) -> list[str]:
    return [it["id"] for it in json.loads(recovery.step(rig, "range", "list", "--json"))["ranges"]]


def settled_ranges(rig: Rig) -> list[str] | None:
    before = range_ids(rig)
    time.sleep(10)
    return before if len(before) >= 4 and range_ids(rig) == before else None


with Rig(fs=None, memory_mib=128, policy=POLICY) as rig:
    rig.found()
    put(rig, b"price", b"ninety")
    for n in range(100):
        put(rig, b"rate-%03d" % n, os.urandom(8000))
    for id in 6, 7, 8:
        rig.add(id, zone=id - 5).start()
    if not rig.ready(60):
        undecided("the new nodes did not join")
    ranges = until(lambda: settled_ranges(rig), 90) or undecided("the keys were not split")
    for id in ranges:
        for old in 1, 2, 3:
            source, target = (old, old + 5) if id == ranges[-2] else (old + 5, old)
            move_replica(rig, id, source, target)

    for id in 8, 7, 6:
        rig[id].kill(signal.SIGTERM)
    time.sleep(5)
    put(rig, b"order", b"paid", reading=None if CONTROL else b"price")
    for id in 5, 4, 3, 2, 1:
        rig[id].kill(signal.SIGTERM)
    for node in rig.all:
        node.power_off()
        os.rename(node.data, node.data + "-original")
        shutil.copytree(node.data + "-original", node.data)

    recovery.relabel(rig, lost=())
    if not (verified := recovery.verify(rig))["open"]:
        broken(f"the cluster stays shut: {verified}")
    if not (rig.ready(60) and has(rig, b"order", b"paid")):
        broken("the last key is missing")
    holds("the copies opened, with the last key")
