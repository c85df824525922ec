"""Under 0.1.0, a transfer between two ranges waits some seconds for its payee's nodes, which are paused. Nodes 4 and 5
then fail, and it commits without them. The other three disks of the payer's range are lost, and this release recovers
the cluster.

The cluster must stay shut with a whole cut, or have the transfer whole or not at all.
--control runs this release from the start. TALLYDB_OLD names the binary of 0.1.0.
"""

import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided
from rig import Node
from steps import CONTROL, old_binary
from users_keys import move_replica, way_out

OLD = old_binary()
PAUSE, RENT = float(os.environ.get("PAUSE", 1.6)), transfer("rent", 1, 2000, 500)


def start(nodes: list[Node], founding: bool = False) -> None:
    for node in nodes:
        if not CONTROL:
            del node.settings["runtime_dir"]
        if founding:
            node.spawn("init").wait()
        node.start()
    if not rig.ready(60):
        undecided(nodes[0].log[-300:])


rigs.BINARY = BINARY if CONTROL else OLD
with (
    rigs.Rig(fs=None, memory_mib=128, policy={"hold": "1h", "merge_after": "1h", "repair_after": "1h"}) as rig,
    ThreadPoolExecutor(1) as pool,
):
    if CONTROL:
        rig.found()
    else:
        rig.settings["cluster"] = "payments"
        start(rig.all, founding=True)
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2, 3, 2000, 2001)]})
    rig.ok("/v1/admin/split", {"account": 1000})
    start([rig.add(id, zone=id - 5) for id in (6, 7, 8)])
    time.sleep(3)
    payers, payees = (rig.ok(f"/v1/ranges?account={account}")["ranges"][0]["id"] for account in (1, 2000))
    for id in [it["id"] for it in json.loads(recovery.step(rig, "range", "list", "--json"))["ranges"]]:
        for old in 1, 2, 3:
            source, target = (old, old + 5) if id == payers else (old + 5, old)
            move_replica(rig, id, source, target)
    rig.ok("/v1/admin/lease", {"range": payers, "to": 6})
    rig.ok("/v1/admin/lease", {"range": payees, "to": 4})
    for n in range(20):
        rig[6].call("/v1/transfers", transfer(f"warm-{n}", 2, 2001, 1))
        time.sleep(0.05)

    for id in 1, 2, 3:
        rig[id].process.send_signal(signal.SIGSTOP)
    sent, began = pool.submit(rig[6].call, "/v1/transfers", RENT), time.time()
    while time.time() < began + PAUSE:
        rig[6].call("/v1/transfers", transfer(os.urandom(8).hex(), 2, 3, 1))
    rig[4].kill()
    rig[5].kill()
    for id in 1, 2, 3:
        rig[id].process.send_signal(signal.SIGCONT)
    sent.result()
    stamp = int(rig.ok("/v1/transfers", RENT)["timestamp"])
    print(f"the transfer committed at {stamp}, {stamp / 1e9 - began:.2f} s after it was sent")
    rig.ok("/v1/accounts/2000")
    time.sleep(2)

    rigs.BINARY = BINARY
    for node in rig.all:
        if "runtime_dir" not in node.settings:
            node.settings["runtime_dir"] = node.runtime_dir
            with open(node.file, "r+") as file:
                text = file.read()
                file.seek(0)
                file.write(f'runtime_dir = "{node.runtime_dir}"\n{text}')
    recovery.relabel(rig, lost=(6, 7, 8))
    print("verify:", verified := recovery.verify(rig))
    if not verified["open"]:
        way_out(rig)
    rig.ready(60)

    def balances() -> list[int]:
        return [int(rig.ok(f"/v1/accounts/{id}")["balance"]) for id in (1, 2000)]

    before, audit = balances(), rig.ok("/v1/audits", {})
    rig.ok("/v1/transfers", RENT)
    if sum(before) or balances() != [-500, 500]:
        broken(
            f"the cluster serves with balances of {before} and a total of {audit['totals']}. "
            f"After a retry they are {balances()}"
        )
    if verified["open"] or CONTROL or stamp <= int(verified["cut"]) or stamp / 1e9 - began < PAUSE - 1:
        holds("the transfer took effect once")
    undecided("the transfer got a new timestamp after its wait")
