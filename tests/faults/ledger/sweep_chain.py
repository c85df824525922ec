"""A till is swept into a branch, that into a head office, and that into a vault, by two clients each.

Money is plenty and nothing fails, so each sweep must get an outcome within 10 s of retries.
With --control the last hop has plain transfers.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer
from steps import CONTROL

BANK, TILL, BRANCH, HEAD, VAULT = 1, 1000, 2000, 3000, 1001
HOPS = [(HEAD, VAULT), (BRANCH, HEAD), (TILL, BRANCH)] * 2


def longest_wait(hop: tuple[int, int]) -> float:
    longest, options = 0.0, {} if CONTROL and hop[1] == VAULT else {"up_to": True}
    while time.monotonic() < end:
        body, began = transfer(os.urandom(8).hex(), *hop, 1, **options), time.monotonic()
        while "timestamp" not in lab.call("/v1/transfers", body)[1] and time.monotonic() < end:
            time.sleep(0.1)
        longest = max(longest, time.monotonic() - began)
    return longest


with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--zone-rtt", "20ms") as lab:
    lab.open([BANK], allow_negative=True)
    lab.open([TILL, BRANCH, HEAD, VAULT])
    for node, account in enumerate((TILL, BRANCH, HEAD), 1):
        lab.ok("/v1/transfers", transfer(f"fund-{account}", BANK, account, 10**9))
        lab.place(account, node)
    end = time.monotonic() + 20
    with ThreadPoolExecutor(len(HOPS)) as pool:
        wait = max(pool.map(longest_wait, HOPS))
    (broken if wait > 10 else holds)(f"one sweep went {wait:.1f} s with no outcome")
