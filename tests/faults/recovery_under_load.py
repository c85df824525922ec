"""Three of five nodes lose their disks in one instant, under load, and the cluster is recovered.

That happens three times. Every transfer that was acknowledged up to the cut must be there, and sending all the later
ones again must pay each once. If the cluster stays shut, the same goes for a new one that is restored from it.
"""

import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import broken, holds, transfer
from recovery import relabel, step, verify
from rig import Rig

ACCOUNTS = range(1, 101)
Transfer = dict[str, Any]

ids = itertools.count()
sent: list[Transfer] = []
timestamps: dict[str, int] = {}


def pay(rig: Rig, stopping: threading.Event) -> None:
    while not stopping.is_set():
        pairs = [random.sample(ACCOUNTS, 2) for _ in range(10)]
        batch = [transfer(f"t{next(ids)}", payer, payee, random.randrange(1, 10**6)) for payer, payee in pairs]
        sent.extend(batch)
        status, reply = random.choice(rig.all).call("/v1/transfers/batch", {"transfers": batch}, timeout=3)
        for one, result in zip(batch, reply["results"] if status == 200 else [], strict=False):
            if result.get("status") == "committed":
                timestamps[one["id"]] = int(result["timestamp"])
        time.sleep(0.01)


def lose_three_under_load(rig: Rig) -> list[int]:
    stopping, lost = threading.Event(), random.sample(range(1, 6), 3)
    clients = [threading.Thread(target=pay, args=(rig, stopping)) for _ in range(6)]
    for client in clients:
        client.start()
    time.sleep(3)
    for id in lost:
        rig[id].process.send_signal(signal.SIGSTOP)
    stopping.set()
    for node in rig.all:
        node.power_off()
    for client in clients:
        client.join()
    return lost


def send_again_and_compare(rig: Rig, cut: int) -> None:
    again = [it for it in sent if timestamps.get(it["id"], cut + 1) > cut]
    with ThreadPoolExecutor(16) as pool:
        for one, result in zip(again, pool.map(lambda it: rig.ok("/v1/transfers", it), again), strict=True):
            timestamps[one["id"]] = int(result["timestamp"])
    expected = dict.fromkeys(ACCOUNTS, 0)
    for leg in (leg for it in sent for leg in it["legs"]):
        expected[leg["account"]] += leg["amount"]
    found = [int(it["balance"]) for it in rig.ok("/v1/balances", {"accounts": list(ACCOUNTS)})["balances"]]
    if found != list(expected.values()):
        broken(f"the balances are wrong after {len(again)} of {len(sent)} transfers were sent again")
    print(f"{len(sent)} transfers, {len(again)} sent again")


with Rig(fs=None) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in ACCOUNTS]})
    for account in ACCOUNTS[20::20]:
        rig.ok("/v1/admin/split", {"account": account})
    for _ in range(3):
        relabel(rig, lose_three_under_load(rig))
        if not (verified := verify(rig))["open"]:
            step(rig, "backup", "--to", f"{rig.dir}/backup")
            with Rig(3, fs=None) as restored:
                restored.found()
                step(restored, "restore", "--from", f"{rig.dir}/backup")
                send_again_and_compare(restored, int(verified["cut"]))
            holds("it stayed shut, and its backup was whole")
        rig.ready(60)
        send_again_and_compare(rig, int(verified["intact_through"]))
    holds("nothing up to the cut was lost, and each transfer was paid once")
