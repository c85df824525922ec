"""A lone node of 0.1.0 is twice moved to another volume, as its runbook says: stop, copy, start once with --trust-disk.
It is then upgraded.

A read at a moment well between the two moves must keep its answer. --control has only the first move. TALLYDB_OLD names
0.1.0.
"""

import os
import shutil
import signal
import time

import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided, until
from steps import CONTROL, old_binary

OLD = old_binary()


def restart(*flags: str) -> None:
    node.kill(signal.SIGTERM)
    node.start(*flags)
    if not rig.ready(40) or not until(lambda: rig.cli("range", "verify")[0] == 0, 40):
        undecided(f"not well: {rig.cli('range', 'verify')}")


def move() -> None:
    node.kill(signal.SIGTERM)
    os.rename(node.data, node.data + "-old")
    shutil.copytree(node.data + "-old", node.data)
    shutil.rmtree(node.data + "-old")
    restart("--trust-disk")
    restart()


rigs.BINARY = OLD
with rigs.Rig(count=1, fs=None, memory_mib=256, cluster="payments") as rig:
    node = rig[1]
    del node.settings["runtime_dir"]
    node.spawn("init").wait()
    restart()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    move()
    stamps = []
    for n in range(60):
        time.sleep(0.2)
        stamps.append(rig.ok("/v1/transfers", transfer(f"t{n}", 1, 2, 1))["timestamp"])
    if not CONTROL:
        move()
    then = rig.ok(past := f"/v1/accounts/2?at={stamps[30]}")["balance"]
    rigs.BINARY, node.settings["runtime_dir"] = BINARY, node.runtime_dir
    restart()
    if (answer := node.call(past)[1]).get("balance") != then:
        broken(
            f"0.1.0 gave a balance of {then} just before the upgrade, "
            f"and this release says {answer.get('code') or answer}"
        )
    holds("the read has the same answer")
