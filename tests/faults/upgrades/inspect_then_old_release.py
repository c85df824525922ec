"""A sound cluster of 0.1.0 is stopped, and this release's `recover inspect` is run on its disks, as in the first steps
of a move or a recovery. No plan is made. The operator calls it off, and starts 0.1.0 again. --control inspects nothing.

If 0.1.0 refuses the disks, that is right too: the cluster is then upgraded. TALLYDB_OLD names the binary of 0.1.0.
"""

import time

import recovery
import rig as rigs
from lab import BINARY, broken, holds, undecided
from rig import Node, Rig
from steps import CONTROL, old_binary

OLD = old_binary()


def use(rig: Rig, binary: str) -> None:
    rigs.BINARY = binary
    for node in rig.all:
        node.settings.pop("runtime_dir", None)
        if binary == BINARY:
            node.settings["runtime_dir"] = node.runtime_dir


def stop(nodes: list[Node]) -> None:
    processes = [node.process for node in nodes if node.process]
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


def start(rig: Rig, binary: str) -> bool:
    use(rig, binary)
    for node in rig.all:
        node.start()
    return bool(rig.ready(20))


rigs.BINARY = OLD
with rigs.Rig(fs=None, memory_mib=256, cluster="payments") as rig:
    use(rig, OLD)
    for node in rig.all:
        node.spawn("init").wait()
    if not start(rig, OLD) and not rig.ready(40):
        undecided("no cluster")
    books = rigs.Books(rig, threads=2, batch=5)
    books.start()
    time.sleep(4)
    books.stop()
    if books.wrong():
        undecided("the books are wrong already")
    stop(rig.all)

    rigs.BINARY = BINARY
    for node in () if CONTROL else rig.all:
        recovery.step(
            rig,
            "recover",
            "inspect",
            "--config",
            node.file,
            "--runtime-dir",
            node.runtime_dir,
            "--out",
            f"{rig.dir}/{node.id}.json",
        )
    serves = start(rig, OLD)
    salvaged = [node.id for node in rig.all if node.set_aside]
    print(f"0.1.0 serves: {serves}. Nodes that have set their logs aside: {salvaged}")
    print(
        *(line[28:220] for line in rig[1].log.splitlines() if "salvaged" in line or "log is missing" in line), sep="\n"
    )
    if not serves:
        stop(rig.all)
        print("this release serves:", serves := start(rig, BINARY))
    if serves and not salvaged and not books.wrong():
        holds(f"all {books.acknowledged} acknowledged transfers are there")
    if not serves:
        recovery.relabel(rig, [])
        print("a recovery that keeps every disk:", verified := recovery.verify(rig))
        if verified["open"]:
            left = rig.cli("feed", "--once")[1].count('"kind":"transfer"')
            print(f"it has {left} of {books.acknowledged} acknowledged transfers, and {books.wrong()} wrong balances")
    broken(
        "`recover inspect` changed the disks of 0.1.0, which did not refuse them, "
        f"and gave up the logs of nodes {salvaged}"
    )
