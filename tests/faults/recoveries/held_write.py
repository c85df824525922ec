"""A blank cluster of five nodes in four zones, all in one place, has been ready. Two nodes die, and the other three
processes restart. They must take a write (P16).

--control  An account is opened before they die.
"""

import time

from lab import broken, holds, until
from rig import Rig
from steps import CONTROL

with Rig(5, fs=None, memory_mib=128) as rig:
    for node, zone in zip(rig.all, (1, 1, 2, 3, 4), strict=True):
        node.settings["zone"] = zone
    rig.found()
    if CONTROL:
        rig.ok("/v1/accounts", {"id": 2})
    time.sleep(10)
    for node in rig.all:
        node.kill()
    for node in rig.all[:3]:
        node.start()
    rig.ready(30, rig.all[:3])
    if not until(lambda: rig[1].call("/v1/accounts", {"id": 1})[0] // 100 == 2, 60):
        broken(f"no write for 60 s, though /readyz succeeds: {rig[1].ready()}\n{rig.cli('status')[1]}")
    holds("three of five nodes take a write")
