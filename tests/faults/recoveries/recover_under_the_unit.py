"""Nodes run as deploy/tallydb.service runs them: with RUNTIME_DIRECTORY, and no `runtime_dir`, which
deploy/tallydb.toml lacks too. `recover` runs as the runbook runs it, from a shell, which has no such variable.

Only the directory loses its majority. Every range of the books keeps one, on machines that never reboot. So nothing may
be lost. --control gives `recover` the variable too.
"""

import glob
import json
import os
import signal

import recovery
from lab import broken, holds, transfer, undecided, until
from rig import Node, Rig
from steps import CONTROL
from users_keys import put

LOST = [1, 2, 3]
SHELLS_DIR = f"/dev/shm/tallydb-{os.geteuid()}"


def on_machine(rig: Rig, node: Node, *args: str) -> None:
    if CONTROL:
        os.environ["RUNTIME_DIRECTORY"] = node.runtime_dir
    recovery.step(rig, *args, "--config", node.file)
    os.environ.pop("RUNTIME_DIRECTORY", None)


def delete_the_shells_tokens(rig: Rig) -> None:
    for path in glob.glob(f"{SHELLS_DIR}/*.token"):
        with open(path, "rb") as token:
            if rig.dir.encode() in token.read():
                os.remove(path)


os.environ.pop("RUNTIME_DIRECTORY", None)
with Rig(count=5, fs=None, memory_mib=256) as rig:
    rig.add(6, zone=3)
    for node in rig.all:
        node.points.env["RUNTIME_DIRECTORY"] = node.settings.pop("runtime_dir")
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    rig.ok("/v1/admin/split", {"account": 1000})
    rig.ok("/v1/admin/split", {"account": 2000})
    for held in rig.ok("/v1/ranges")["ranges"]:
        old, new = (6, 3) if held["kind"] == "directory" else (3, 6)
        if old in held["replicas"]:
            rig.ok("/v1/admin/move", {"range": held["id"], "from": old, "to": new})
        rig.ok("/v1/admin/lease", {"range": held["id"], "to": 4})
    print("voters:", [(it["kind"], it["replicas"]) for it in rig.ok("/v1/ranges")["ranges"]])
    rig[4].call("/v1/accounts/2")
    put(rig, b"before", b"paid", reading=b"price", node=4)

    for id in LOST:
        rig[id].power_off()
        rig[id].empty()
    for number in range(100):  # The books still serve.
        if not until(lambda number=number: rig[4].call("/v1/transfers", transfer(f"t{number}", 1, 2, 1))[0] == 200, 20):
            undecided("the books do not serve")
        if number % 10 == 9:
            put(rig, b"order%d" % number, b"paid", reading=b"price", node=4)
    kept, plan = [node for node in rig.all if node.id not in LOST], f"{rig.dir}/plan.json"
    for node in kept:
        node.kill(signal.SIGTERM)
    try:
        for node in kept:
            on_machine(rig, node, "recover", "inspect", "--out", f"{rig.dir}/{node.id}.json")
        made = recovery.step(
            rig, "recover", "plan", "--lost", "1,2,3", "--out", plan, *(f"{rig.dir}/{node.id}.json" for node in kept)
        )
        print("plan:", made)
        for node in kept:
            on_machine(rig, node, "recover", "apply", "--plan", plan)
    finally:
        delete_the_shells_tokens(rig)
    with open(plan) as file:
        rig.settings["cluster"] = json.load(file)["cluster"]
    for node in rig.all:
        node.start()
    print("verify:", verified := recovery.verify(rig))
    if not verified["open"]:  # The runbook's "If it stays shut".
        recovery.step(rig, "backup", "--self-contained", "--to", f"{rig.dir}/backup")
        for node in rig.all:
            node.power_off()
            node.empty()
        del rig.settings["cluster"]
        rig.found()
        recovery.step(rig, "restore", "--allow-no-keys", "--from", f"{rig.dir}/backup")
        left = rig[4].call("/v1/accounts/2")[1].get("balance", 0)
        broken(
            "no range of the books lost its majority, but the cluster stays shut. "
            f"Its cut has {left} of 100 acknowledged transfers"
        )
    if (balance := rig.ok("/v1/accounts/2")["balance"]) != "100":
        broken(f"the cluster has {balance} of 100 transfers")
    holds("the cluster is open, with all 100 transfers")
