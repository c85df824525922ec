"""Sixteen pools have four times the holds that their node can index, and each has a client that voids them.

Nothing fails, so each void must be answered, within the node's memory. With --control the holds fit.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds
from pools import SHOP, fill
from steps import CONTROL

POOLS, HOLDS = range(1, 17), 10_000 if CONTROL else 80_000


def void(pool: int) -> list[tuple[int, dict[str, Any]]]:
    numbers = itertools.takewhile(lambda _: time.monotonic() < end, range(HOLDS))
    return [lab.call(f"/v1/accounts/{pool}/holds/{number}/void", {}) for number in numbers]


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab, ThreadPoolExecutor(len(POOLS)) as threads:
    lab.open([*POOLS, SHOP], allow_negative=True)
    for it in POOLS:
        fill(lab, it, HOLDS)
    end = time.monotonic() + 40
    answers = list(itertools.chain.from_iterable(threads.map(void, POOLS)))
    failed = [answer["code"] for status, answer in answers if status != 200]
    (broken if failed else holds)(f"of {len(answers)} voids, these failed: {failed}")
