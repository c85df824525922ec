"""A library sends an ordered batch of 1,000 refunds to a healthy cluster, with its default timeouts. If the outcome is
unknown it sends the batch again, up to three times in all. Does it ever get the receipts?

With --control the batch has 100. Other arguments name the libraries to try.
"""

import asyncio
import sys
import time

from driver import DRIVERS, Driver
from lab import Lab, broken, holds, transfer
from steps import CONTROL
from with_libraries import attempt, code_of, connect, each_library, leg

COUNT = 100 if CONTROL else 1000


async def case(driver: Driver) -> object:
    await connect(driver, [lab.node(id)["grpc"] for id in (1, 2)])
    sales = [transfer(f"{driver.name}-{n}", 1, 2, 5) for n in range(COUNT)]
    await asyncio.to_thread(lab.ok, "/v1/transfers/batch", {"transfers": sales, "mode": "atomic"})
    refunds = [
        {"id": it["id"], "legs": [leg(2, -5), leg(1, 5)], "reverses": {"payer": 1, "id": it["id"]}} for it in sales
    ]
    calls = []
    for _ in range(3):
        began = time.monotonic()
        results = await attempt(driver, "transferInOrder", transfers=refunds, timeoutMs=30_000)
        said = results if isinstance(results, str) else next(filter(None, map(code_of, results)), "receipts")
        last = lab.call(f"/v1/accounts/2/transfers/{refunds[-1]['id']}")[1]["status"]
        calls.append((said, f"{time.monotonic() - began:.0f} s", f"the last refund: {last}"))
        if said == "receipts":
            return calls
    began = time.monotonic()
    answer = await asyncio.to_thread(lab.ok, "/v1/transfers/batch", {"transfers": refunds, "mode": "ordered"})
    print(f"over HTTP, {driver.name}'s batch gave {len(answer['results'])} results in {time.monotonic() - began:.1f} s")
    return calls


with Lab("--nodes", "3", "--zones", "3") as lab:
    lab.open([1, 2], allow_negative=True)
    # As in any large cluster, the nodes that the client knows do not lead the accounts' range.
    lab.place(1, 3)
    calls = each_library(case, [it for it in sys.argv if it in DRIVERS] or list(DRIVERS), together=True)
stuck = [name for name, its in calls.items() if its[-1][0] != "receipts"]
if stuck:
    broken(f"three calls of 30 s gave no receipt, in {', '.join(stuck)}")
holds("each library got its receipts")
