#!/usr/bin/env python3
"""A cluster has grown to five nodes, whose files name one seed. The other four restart while that seed is down."""
from rig import Rig, broken, holds, undecided, until

with Rig(3, fs=None) as rig:
    rig.found()
    del rig.settings["seeds"][1:]
    [rig.add(id).start() for id in (4, 5)]
    others = rig.all[1:]
    is_spread = lambda: all(len(it["replicas"]) == 5 for it in rig.ok("/v1/ranges")["ranges"])
    if not (until(is_spread, 90) and rig.ready(60)):
        undecided("the ranges did not spread")

    [node.kill() for node in rig.all]
    [node.start() for node in others]
    if rig.ready(20, others):
        holds("four of five nodes serve without the seed")
    rig[1].start()
    if not rig.ready(60):
        undecided("the cluster did not come back with its seed either")
    broken("four of each range's five replicas were up, and served nothing until the seed was back")
