"""Measures one library's transfers a second from one process: rate.py DRIVER [PAYERS [SECONDS]].

Each payer pays between two accounts of its own, one transfer after another.
"""

import asyncio
import sys
import time

from driver import Driver, Lab

WARM_UP_SECONDS = 3


async def main(name, payers="2000", seconds="10"):
    first = time.time_ns()
    pairs = [[id, id + 1] for id in range(first, first + 2 * int(payers), 2)]
    async with Driver(name) as driver:
        await driver.call("connect", **Lab().config())
        terms = {"currency": "USD", "allowNegative": True}
        await asyncio.gather(
            *(driver.call("openAccount", account=id, **terms) for pair in pairs for id in pair)
        )

        warm_up = await driver.call("keepPaying", pairs=pairs, seconds=WARM_UP_SECONDS)
        began = time.monotonic()
        count = await driver.call("keepPaying", pairs=pairs, seconds=int(seconds))
        rate = count / (time.monotonic() - began)

        snapshot = await driver.call("balances", accounts=[payee for _, payee in pairs])
        assert sum(snapshot["balances"].values()) == warm_up + count, "the ledger disagrees with the count"
        await driver.call("close")
    print(f"{name}, {payers} payers: {rate:.0f} transfers/s")


asyncio.run(main(*sys.argv[1:]))
