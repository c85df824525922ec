"""Books of 0.1.0 are upgraded. Nodes 4 and 5 fail while the scan of history is under way, and the scan ends without
them. Then the other three disks of one range are lost, and the cluster is recovered. If it opens, it must answer as
before.

    dates   that range has the index of old business dates
    ids     that range has the second debited account of an old transfer

--control fails nodes 4 and 5 after the scan. TALLYDB_OLD names the binary of 0.1.0.
"""

import json
import os
import signal
import sys
import time

import recovery
import rig as rigs
from lab import BINARY, broken, holds, transfer, undecided, until
from rig import Rig
from steps import CONTROL, Json, old_binary
from users_keys import move_replica

OLD = old_binary()
MODE = sys.argv[1]
POLICY = {
    "hold": "1h",
    "merge_after": "1h",
    "repair_after": "1h",
    **({"split_bytes": 100_000} if MODE == "dates" else {}),
}
PAYERS = range(10, 100, 10)
DINNER = {
    "id": "dinner",
    "legs": [{"account": 90, "amount": -30}, {"account": 500, "amount": -30}, {"account": 3, "amount": 60}],
}


class WideClock(rigs.Rig):
    """The scan of these small books then takes some seconds."""

    def spawn(self, args: list[str], *rest: object) -> object:
        return super().spawn(args + ["--uncertainty", "150ms"] * (args[0] == "time-server"), *rest)


def answers(rig: Rig) -> Json:
    if MODE == "dates":
        return {"the balance through 2025": rig.ok("/v1/accounts/2?effective_through=2025-12-31")["balance"]}
    return {
        "the look-up under account 500": until(
            lambda: (status := rig[1].call("/v1/accounts/500/transfers/dinner")[0]) in (200, 404) and status, 30
        )
    }


rigs.BINARY = OLD
with WideClock(fs=None, memory_mib=128, cluster="payments", policy=POLICY) as rig:
    for node in rig.all:
        del node.settings["runtime_dir"]
        node.spawn("init").wait()
        node.start()
    if not rig.ready(60):
        undecided(rig[1].log[-300:])
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2, 3, 500, *PAYERS)]})
    for account in *PAYERS, 500, 1000:
        rig.ok("/v1/admin/split", {"account": account})
    rig.ok(
        "/v1/transfers/batch",
        {"transfers": [transfer("rent", payer, 2, 100, effective_at="2025-12-01") for payer in PAYERS] + [DINNER]},
    )
    if MODE == "dates":  # The references make the last range split by size.
        rig.ok(
            "/v1/transfers/batch",
            {"transfers": [transfer(f"r{n}", 1, 3, 1, reference=os.urandom(60).hex()) for n in range(1200)]},
        )
        time.sleep(15)
    for node in rig.all:
        node.kill(signal.SIGTERM)
        node.settings["runtime_dir"] = node.runtime_dir
    for node in rig.all + [rig.add(id, zone=id - 5) for id in (6, 7, 8)]:
        del node.settings["runtime_dir"]
        node.start()
    if not rig.ready(60):
        undecided(rig[6].log[-300:])
    ranges = [it["id"] for it in json.loads(recovery.step(rig, "range", "list", "--json"))["ranges"]]
    exposed = ranges[-1] if MODE == "dates" else rig.ok("/v1/ranges?account=500")["ranges"][0]["id"]
    if exposed == rig.ok("/v1/ranges?account=1000")["ranges"][0]["id"]:
        undecided("the last range did not split")
    for id in ranges:
        for old in 1, 2, 3:
            source, target = (old, old + 5) if id == exposed else (old + 5, old)
            move_replica(rig, id, source, target)

    for node in rig.all:
        node.kill()
    rigs.BINARY = BINARY
    for node in rig.all:
        node.settings["runtime_dir"] = node.runtime_dir
        node.start()
    if not rig.ready(60):
        undecided("no upgrade")
    if CONTROL:
        rig.ok("/v1/accounts/2?effective_through=2025-12-31")
        time.sleep(2)
    rig[4].kill()
    rig[5].kill()
    rig.ok("/v1/accounts/2?effective_through=2025-12-31")
    time.sleep(2)
    print("before:", before := answers(rig))

    recovery.relabel(rig, lost=(6, 7, 8))
    print("verify:", verified := recovery.verify(rig))
    if not verified["open"]:
        holds("the cluster stays shut")
    rig.ready(60)
    time.sleep(10)
    print("after:", after := answers(rig))
    print("range verify --transactions exits with", rig.cli("range", "verify", "--transactions")[0])
    if MODE == "ids":
        print("another transfer with that id:", rig[1].call("/v1/transfers", transfer("dinner", 500, 3, 30)))
    if after != before:
        broken(f"the cluster opened with nothing torn, and {before} has become {after}")
    holds("the answers are the same")
