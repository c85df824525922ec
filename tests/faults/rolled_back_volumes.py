#!/usr/bin/env python3
"""Nodes 1, 2 and 3 commit while 4 and 5 are down. Then some volumes go back to just before that, and nothing that is
up has heard from them since. The argument says how they come back:

reboot         Two, after a reboot. Four nodes must refuse, and all five must have every commit.
control        The same, but with their old boot tokens forged. It holds only if the commits are lost.
no-reboot      Three, with no reboot. All five must refuse.
failed-starts  One, with no reboot, and many starts fail after they have opened its log. Three must refuse.
clones         Three, after a reboot and at other addresses. All five must refuse.
second-order   One, by a moment. A node that was presumed lost is back when another is presumed. No commit may be lost.
"""

import os
import shutil
import signal
import sys

from lab import broken, holds, undecided, until
from rig import Books, Node, Rig, free_port

GUARD = "store/seal"


def snapshot(node: Node) -> None:
    """A snapshot of a volume keeps its inodes. Only the copy guard's matters, and a hard link keeps that."""
    shutil.copytree(node.data, f"{node.data}.image")
    os.remove(f"{node.data}.image/{GUARD}")
    os.link(f"{node.data}/{GUARD}", f"{node.data}.image/{GUARD}")
    shutil.copytree(node.runtime_dir, f"{node.data}.memory")


def roll_back(node: Node) -> None:
    shutil.rmtree(node.data)
    os.rename(f"{node.data}.image", node.data)


def start(nodes: list[Node]) -> None:
    for node in nodes:
        node.start()


def stop(nodes: list[Node]) -> None:
    for node in nodes:
        node.kill()


def commit_unwitnessed(rig: Rig) -> Books:
    """Leaves every node down, and an image of each of the first three."""
    books, holders = Books(rig, accounts=20, ranges=2), rig.all[:3]
    stop(rig.all)
    for node in holders:
        snapshot(node)
    start(holders)
    if not rig.ready(60, holders):
        broken("three processes that were only killed do not serve")
    if not until(lambda: books.send([books.new() for _ in range(20)], rig[1]), 30) or books.wrong():
        undecided("nothing was committed")
    stop(holders)
    return books


def require_refusal(nodes: list[Node]) -> None:
    start(nodes)
    if not until(lambda: all(node.call("/healthz")[0] == 200 for node in nodes), 60):
        undecided("the nodes did not start")
    if until(lambda: nodes[-1].call("/v1/balances", {"accounts": [1]})[0] == 200, 15):
        broken(f"nodes {[node.id for node in nodes]} serve without the commits")


def require_every_commit(rig: Rig, books: Books) -> None:
    start([node for node in rig.all if not node.alive])
    if not rig.ready(60) or books.wrong():
        broken("the five do not serve every commit")


def two_reboot(rig: Rig, books: Books) -> None:
    for node in rig.all[:2]:
        roll_back(node)
        node.power_off()
    require_refusal([rig[1], rig[2], rig[4], rig[5]])
    require_every_commit(rig, books)


def two_have_forged_tokens(rig: Rig, books: Books) -> None:
    for node in rig.all[:2]:
        roll_back(node)
        shutil.copytree(f"{node.data}.memory", node.runtime_dir, dirs_exist_ok=True)
    start([rig[1], rig[2], rig[4], rig[5]])
    if not books.wrong():
        broken("forged tokens lost nothing, so this test shows nothing")


def three_do_not_reboot(rig: Rig, _: Books) -> None:
    for node in rig.all[:3]:
        roll_back(node)
    require_refusal(rig.all)


def one_fails_to_start(rig: Rig, books: Books) -> None:
    roll_back(rig[1])
    rig[1].settings |= {"lab": True, "faults.disk.full": True}
    for _ in range(10):
        if rig[1].spawn("start").wait() != 1 or "no space left" not in rig[1].log:
            undecided(f"the start did not fail as it should: {rig[1].log[-300:]}")
    rig[1].settings["faults.disk.full"] = False
    require_refusal([rig[1], rig[4], rig[5]])
    if "older than its boot token" not in rig[1].log:
        broken("the node did not notice that its log is behind its token")
    require_every_commit(rig, books)


def three_are_clones(rig: Rig, _: Books) -> None:
    for node in rig.all[:3]:
        roll_back(node)
        node.power_off()
        node.peer = node.settings["peer_listen"] = f"127.0.0.1:{free_port()}"
    rig.settings["seeds"] = [f"{node.id}={node.peer}" for node in rig.all]
    require_refusal(rig.all)


def one_is_back_at_the_second_order(rig: Rig, books: Books) -> None:
    require_every_commit(rig, books)
    for listed in rig.ok("/v1/ranges")["ranges"]:
        rig.ok("/v1/admin/lease", {"range": listed["id"], "to": 1})
    stop([rig[2], rig[3]])
    holders = [rig[1], rig[4], rig[5]]
    # The image is so recent that no peer holds a mark which it lacks.
    for node in holders:
        node.process.send_signal(signal.SIGSTOP)
    snapshot(rig[4])
    for node in holders:
        node.process.send_signal(signal.SIGCONT)
    if not until(lambda: books.send([books.new() for _ in range(20)], rig[1]), 30):
        undecided("nothing was committed")
    for node in [*holders, rig[2], rig[3]]:
        node.power_off()
    roll_back(rig[4])

    require_refusal([rig[2], rig[3], rig[4]])
    if "held by nodes 2, 3, 4" not in (answer := rig.cli("node", "presume-lost", 1))[1]:
        undecided(f"the first order was not taken: {answer}")
    require_refusal([rig[1]])
    if (answer := rig.cli("node", "presume-lost", 5))[0]:
        undecided(f"the second order was not taken: {answer}")
    if books.wrong():
        broken("commits are lost that node 1 has, though it runs")


CASES = {
    "reboot": two_reboot,
    "control": two_have_forged_tokens,
    "no-reboot": three_do_not_reboot,
    "failed-starts": one_fails_to_start,
    "clones": three_are_clones,
    "second-order": one_is_back_at_the_second_order,
}

with Rig(5, fs=None) as cluster:
    case = CASES[sys.argv[1]]
    cluster.found()
    case(cluster, commit_unwitnessed(cluster))
    holds(case.__name__.replace("_", " "))
