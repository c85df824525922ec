"""One node of five is cut off for a second, just as a client sends it a batch of 500 independent payments. That leaves
four of the batch's five seconds. Does each payment get its receipt? With --control nothing is cut.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must

CUT_S, ROUNDS, COUNT, VICTIM = float(os.environ.get("CUT", 1)), 3, 500, 5
PAYERS, OTHERS = range(100, 600, 100), [] if CONTROL else [1, 2, 3, 4]


def network(faults: dict[str, list[int]]) -> None:
    if lab.call("/lab/faults/network", faults, node=VICTIM, method="PUT")[0] != 200:
        undecided("the node takes no fault")


def pay() -> Counter[str]:
    transfers = [transfer(os.urandom(8).hex(), PAYERS[n % len(PAYERS)], 1, 1) for n in range(COUNT)]
    reply = lab.call("/v1/transfers/batch", {"transfers": transfers}, node=VICTIM)[1]
    return Counter(it.get("code") or it["status"] for it in reply.get("results", [reply]))


with Lab("--memory-mib", 256) as lab, ThreadPoolExecutor() as pool:
    lab.open([1, *PAYERS], allow_negative=True)
    for account in PAYERS:
        lab.ok("/v1/admin/split", {"account": account})
    rounds = []
    for _ in range(ROUNDS):
        for place, it in enumerate(lab.ok("/v1/ranges")["ranges"]):
            must(lab, "range lease", it["id"], "--to", place % 4 + 1)
        if pay() != {"committed": COUNT}:
            undecided("payments fail with no cut")
        time.sleep(4)
        network({"drop_to": OTHERS, "drop_from": OTHERS})
        began, sent = time.monotonic(), pool.submit(pay)
        time.sleep(CUT_S)
        network({})
        rounds.append((dict(sent.result()), round(time.monotonic() - began, 1)))
seen = "; ".join(f"{endings} after {took} s" for endings, took in rounds)
holds(seen) if all(endings == {"committed": COUNT} for endings, _ in rounds) else broken(seen)
