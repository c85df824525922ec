"""Sixteen clients send batches of transfers with 8 KB of metadata each, to three nodes of 256 MiB.

At most 13 MB are under way at once. No node may take more than its memory and a fifth, and any may refuse instead.
With --control the transfers have no metadata.
"""

import argparse
import collections
import random
import threading
import time
import uuid

from lab import Lab, broken, holds, transfer, undecided
from steps import Json, memory_mib

ACCOUNTS, CLIENTS, BATCH, NODES = 3000, 16, 100, (1, 2, 3)
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--memory-mib", type=int, default=256)
parser.add_argument("--seconds", type=int, default=60)
args = parser.parse_args()
answers: collections.Counter[str] = collections.Counter()
limit, peaks = args.memory_mib * 6 // 5, dict.fromkeys(NODES, 0)


with Lab("--nodes", "3", "--zones", "3", "--memory-mib", args.memory_mib) as lab:
    lab.open(range(1, ACCOUNTS + 1), allow_negative=True)
    end = time.monotonic() + args.seconds

    def payment() -> Json:
        payer, payee = random.sample(range(1, ACCOUNTS + 1), 2)
        id = uuid.uuid4().hex
        return transfer(id, payer, payee, 1, **({} if args.control else {"metadata": id * 250}))

    def pay() -> None:
        while time.monotonic() < end and answers["committed"] < 80_000:
            reply = lab.call(
                "/v1/transfers/batch", {"transfers": [payment() for _ in range(BATCH)]}, node=random.choice(NODES)
            )[1]
            answers.update(it.get("code") or it["status"] for it in reply.get("results", [reply]))

    clients = [threading.Thread(target=pay) for _ in range(CLIENTS)]
    for it in clients:
        it.start()
    while any(it.is_alive() for it in clients):
        peaks = {node: max(peak, memory_mib(lab, node, "RssAnon")) for node, peak in peaks.items()}
        time.sleep(0.1)
    time.sleep(5)
    print(dict(answers), "; MiB after 5 idle seconds:", [memory_mib(lab, node, "RssAnon") for node in NODES])
    took = f"the nodes took {list(peaks.values())} MiB, without their code, and may take {limit}"
    if max(peaks.values()) > limit:
        broken(took)
    (holds if answers["committed"] >= 40_000 else undecided)(took)
