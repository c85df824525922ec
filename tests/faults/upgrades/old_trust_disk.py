"""A lone node of 0.1.0 is moved to another volume, as its runbook says: stop, copy, start once with --trust-disk.
Nothing is lost. Later it is upgraded, and later still it is grown with `tallydb recover --add`, in which "nothing is
lost" either.

    old_trust_disk.py keys|reads [--control]

With `keys`, one transaction reads a user's key, long before the growth. --control leaves the move out. TALLYDB_OLD
names 0.1.0.
"""

import json
import os
import shutil
import signal
import sys
import time

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided, until
from rig import Rig
from steps import CONTROL, old_binary
from users_keys import put

OLD = old_binary()


def restart(rig: Rig, *flags: str) -> None:
    rig[1].kill(signal.SIGTERM)
    rig[1].start(*flags)
    if not rig.ready(40) or not until(lambda: rig.cli("status")[0] == 0 and rig.cli("range", "verify")[0] == 0, 40):
        undecided(f"not well: {rig.cli('status')} {rig.cli('range', 'verify')}")


rigs.BINARY = OLD
with rigs.Rig(count=1, fs=None, memory_mib=256, cluster="payments", retention="32s") as rig:
    node = rig[1]
    del node.settings["runtime_dir"]
    node.spawn("init").wait()
    restart(rig)
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/transfers", transfer("first", 1, 2, 1))
    time.sleep(2)
    rig.ok("/v1/transfers", transfer("second", 1, 2, 1))
    if not CONTROL:
        node.kill(signal.SIGTERM)
        os.rename(node.data, node.data + "-small")
        shutil.copytree(node.data + "-small", node.data)
        shutil.rmtree(node.data + "-small")
        restart(rig, "--trust-disk")
    restart(rig)  # Without the flag. This is also the upgrade's step 1.

    rigs.BINARY, node.settings["runtime_dir"] = BINARY, node.runtime_dir
    restart(rig)
    if "keys" in sys.argv:
        put(rig, b"order", b"paid", reading=b"price")
    stamps = [rig.ok("/v1/transfers", transfer(f"later-{n}", 1, 2, 1))["timestamp"] for n in range(100)]
    past = f"/v1/accounts/2?at={stamps[50]}"
    then = rig.ok(past)["balance"]
    time.sleep(8)  # Four times a sixteenth of the retention.

    node.kill(signal.SIGTERM)
    inspection, plan = f"{rig.dir}/1.json", f"{rig.dir}/plan.json"
    recovery.step(rig, "recover", "inspect", "--config", node.file, "--out", inspection)
    print("plan:", recovery.step(rig, "recover", "plan", "--add", "2,3", "--out", plan, inspection).splitlines()[0])
    recovery.step(rig, "recover", "apply", "--config", node.file, "--plan", plan)
    rig.add(2)
    rig.add(3)
    with open(plan) as file:
        rig.settings.update(cluster=json.load(file)["cluster"], seeds=[f"{it.id}={it.peer}" for it in rig.all])
    for each in rig.all:
        each.start()
    print("verify:", verified := recovery.verify(rig))
    if not verified["open"]:  # The runbook's "If it stays shut".
        print(recovery.step(rig, "backup", "--self-contained", "--to", f"{rig.dir}/backup")[-300:])
        for each in rig.all:
            each.power_off()
            each.empty()
        del rig.settings["cluster"]
        rig.found()
        recovery.step(rig, "restore", "--from", f"{rig.dir}/backup")
        broken(
            "the grown cluster stays shut, and its cut is the move under 0.1.0: "
            f"{rig.ok('/v1/accounts/2')['balance']} of 102 transfers are saved"
        )
    rig.ready(30)
    status, answer = rig[1].call(past)
    if status != 200 or answer["balance"] != then:
        broken(f"all history since the move under 0.1.0 has become a gap: {status} {answer}")
    holds(f"the grown cluster is open, with {rig.ok('/v1/accounts/2')['balance']} of 102 transfers and their history")
