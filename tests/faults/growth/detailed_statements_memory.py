"""Statements with details must keep a node within its memory and a fifth.

One transfer has 1,000 debits on one account, and 32 clients read that account's statement with details, in three
rounds. With --control they ask for no details.
"""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds
from steps import CONTROL, memory_mib

LEGS, MEMORY_MIB, CLIENTS = 1000, 256, 32
path = "/v1/accounts/1/entries?limit=1" + ("" if CONTROL else "&details=true")

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", MEMORY_MIB) as lab, ThreadPoolExecutor(CLIENTS) as pool:
    lab.open([1, 2], allow_negative=True)
    lab.place(1, 1)
    lab.ok(
        "/v1/transfers", {"id": "p", "legs": [{"account": 1, "amount": -1}] * LEGS + [{"account": 2, "amount": LEGS}]}
    )
    for _ in range(3):
        print("statuses:", dict(Counter(pool.map(lambda _: lab.call(path)[0], range(CLIENTS)))))
    if not lab.alive(1):
        broken("the node died")
    peak = memory_mib(lab, 1, "VmHWM")
    (broken if peak > MEMORY_MIB * 1.25 else holds)(f"a node of {MEMORY_MIB} MiB had a peak of {peak} MiB")
