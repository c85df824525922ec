"""Under 05fafd51 a node id is used again while two nodes are down. Then every node starts on this release.

With --control the two nodes go down only after they have heard of the recommission.
"""

import time

import rig as rigs
from lab import BINARY, broken, holds, undecided, until
from rig import Books, Rig
from steps import CONTROL, old_binary

rigs.BINARY = old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Rig(5, fs=None) as rig:
    rig.found()
    books = Books(rig, accounts=20, ranges=2)
    if not until(lambda: books.send([books.new() for _ in range(50)]), 20):
        undecided("nothing was committed")
    steady, absent = rig[3], [rig[4], rig[5]]

    def order(*words: object) -> str:
        code, text = rig.cli(*words, via=[steady])
        return str(text) if code == 0 else undecided(f"{words}: {text[-300:]}")

    # The runbook's "Replace a node", with a new id.
    rig.add(6, zone=1).start()
    if not rig.ready(30):
        undecided("node 6 did not join")
    order("node", "decommission", 1)
    if not until(lambda: "decommissioned" in order("node", "list"), 40):
        undecided("node 1 was not decommissioned")
    time.sleep(3)
    rig[1].kill()

    # The runbook again: the id is free, and the next machine takes it.
    for node in [] if CONTROL else absent:
        node.kill()
    order("node", "recommission", 1)
    time.sleep(3)
    for node in absent:
        node.kill()
    rig[1].empty()
    rig[1].start()
    if not rig.ready(30, [rig[1]]):
        undecided("the new node 1 did not join")
    for it in rig.ok("/v1/ranges")["ranges"]:
        if 1 not in it["replicas"]:
            rig.ok("/v1/admin/move", {"range": it["id"], "from": 6, "to": 1}, 20)
    time.sleep(2)

    for node in rig.all:
        node.power_off()
    rigs.BINARY = BINARY
    for node in rig.all:
        node.start()
    if not until(lambda: steady.call("/v1/balances", {"accounts": list(books.balances)})[0] == 200, 60):
        for node in rig.all:
            print(node.id, "up" if node.alive else "down", str(node.call("/readyz")[1])[:200])
        if not all(node.alive for node in rig.all):
            undecided("a node has stopped")
        broken("every node has been up for a minute after the upgrade, and no range serves")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    holds("the cluster came back with every commit")
