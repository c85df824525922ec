"""Bugs 436 and 437. No machine reboots in either part.

root       The nodes belong to an ordinary user. They are stopped, their volumes are imaged, and they are started by
           hand as root. After 20 payments the volumes are rolled back. `recover` must not claim every commit.
twice      The volumes are imaged. Each disk is then emptied twice, one node at a time. After 20 payments
           the volumes are rolled back. The nodes must notice, and not serve the old books.
--control  root: the nodes are started as their own user. twice: each disk is emptied once.
"""

import os
import signal
import subprocess
import time

import recovery
from lab import BINARY, broken, holds, transfer, undecided, until
from rig import Node, Rig, sh
from steps import CONTROL, PART

USER = 64123
AS_ROOT = ["setpriv", "--pdeathsig", "KILL"]
AS_USER = ["setpriv", f"--reuid={USER}", f"--regid={USER}", "--clear-groups", "--pdeathsig", "KILL"]


def image(node: Node) -> None:
    sh("fsfreeze", "-f", node.volume.path)
    sh("cp", "--sparse=always", node.volume.image, f"{node.volume.image}.old")
    sh("fsfreeze", "-u", node.volume.path)


def pay_and_roll_back() -> None:
    for number in range(20):
        rig.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1))
    stop()
    for node in rig.all:
        sh("umount", node.volume.path)
        sh("cp", "--sparse=always", f"{node.volume.image}.old", node.volume.image)
        node.volume.mount()


def stop() -> None:
    for node in rig.all:
        node.kill(signal.SIGTERM)


def start(prefix: list[str]) -> None:
    for node in rig.all:
        with open(node.log_file, "a") as log:
            node.process = subprocess.Popen([*prefix, BINARY, "start", "--config", node.file], stdout=log, stderr=log)
        rig.processes.append(node.process)
    if not rig.ready(60):
        undecided(rig[1].log[-500:])


def as_user(*words: str) -> str:
    return str(sh(*AS_USER, BINARY, *words))


def open_accounts() -> None:
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}]})
    time.sleep(3)


def twice() -> None:
    rig.found()
    open_accounts()
    stop()
    for node in rig.all:
        image(node)
    start(AS_ROOT)
    for node in rig.all * (1 if CONTROL else 2):
        node.kill(signal.SIGTERM)
        node.empty()
        node.start()
        if not rig.ready(60):
            undecided(f"node {node.id} did not catch up")
    pay_and_roll_back()
    for node in rig.all:
        node.start()
    if not until(lambda: rig[1].call("/v1/accounts/2", timeout=3)[0] == 200, 20):
        holds(f"they refuse: {rig[1].call('/readyz')[1]}")
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(f"a strong read shows {left} of 20 transfers")


def root() -> None:
    os.rmdir(rig.runtime_dirs)
    sh("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")  # In this script's own mount namespace.
    for node in rig.all:
        del node.settings["runtime_dir"]
    rig.init()
    os.chmod(rig.dir, 0o777)
    for node in rig.all:
        node.spawn("start", "--help").wait()  # Only writes its settings.
        sh("chown", "-R", f"{USER}:{USER}", node.volume.path)
    start(AS_USER)
    open_accounts()
    stop()
    for node in rig.all:
        image(node)
    start(AS_USER if CONTROL else AS_ROOT)
    pay_and_roll_back()
    for node in rig.all:
        as_user("recover", "inspect", "--config", node.file, "--out", f"{node.file}.json")
    plan = as_user("recover", "plan", "--out", f"{rig.dir}/plan.json", *(f"{node.file}.json" for node in rig.all))
    if not recovery.claims_every_commit(plan):
        holds(plan.splitlines()[0])
    start(AS_USER)
    left = int(rig.ok("/v1/accounts/2")["balance"])
    (holds if left == 20 else broken)(f"the plan claims every commit, and a strong read shows {left} of 20 transfers")


with Rig(3, memory_mib=256) as rig:
    root() if PART == "root" else twice()
