"""Many pools have several times the holds that their node can index, and holds keep expiring on each.

Each has a client that sends payments which it cannot afford, and sweeps it. Nothing fails, so each must be answered
rightly, within the node's memory. With --control the holds fit.
"""

import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer
from pools import SHOP, fill
from steps import CONTROL, memory_mib

MEMORY_MIB, POOLS, HOLDS = 256, range(1, 33), 5_000 if CONTROL else 50_000


def spend(pool: int) -> list[str]:
    """The pool has one cent more than its lasting holds."""
    outcomes = []
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        lab.call("/v1/holds", transfer(f"brief-{number}", pool, SHOP, 1, expires_in_ms=100))
        time.sleep(0.2)
        answer = lab.call("/v1/transfers", transfer(f"pay-{number}", pool, SHOP, 2))[1]
        outcomes.append(answer.get("code") or answer.get("reason", "paid"))
    answer = lab.call("/v1/transfers", transfer("sweep", pool, SHOP, HOLDS, up_to=True))[1]
    return [*outcomes, answer.get("code") or f"swept {answer['amount']}"]


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", MEMORY_MIB) as lab, ThreadPoolExecutor(len(POOLS)) as threads:
    lab.open([SHOP], allow_negative=True)
    lab.open(list(POOLS))
    for it in POOLS:
        lab.ok("/v1/transfers", transfer(f"fund-{it}", SHOP, it, HOLDS + 1))
        fill(lab, it, HOLDS)
    time.sleep(1)
    end = time.monotonic() + 40
    answers = collections.Counter(itertools.chain.from_iterable(threads.map(spend, POOLS)))
    peak = memory_mib(lab, 1, "VmHWM")
    is_right = answers.keys() == {"insufficient_funds", "swept 1"} and peak <= MEMORY_MIB * 6 // 5
    (holds if is_right else broken)(f"the answers were {dict(answers)}, and the node took {peak} MiB")
