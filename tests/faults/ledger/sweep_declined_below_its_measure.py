"""A sweep that reverses may be declined as exceeds_original only if that is true at the decline's timestamp.

A merchant was paid 100, and has 10 left. "Refund what is there" (up_to and reverses) races a credit of 500 to the
merchant. Before the credit it moves 10, and after it it exceeds the original. All clocks are honest, and that of the
credit's node is ahead. With --control the credit is answered first.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer
from steps import CONTROL

WORLD, CUSTOMER = 1, 2

with (
    Lab("--nodes", 3, "--zones", 3, "--memory-mib", 512, "--uncertainty", "20ms") as lab,
    ThreadPoolExecutor(1) as pool,
):
    lab.open([WORLD, CUSTOMER], allow_negative=True)
    merchants = range(1000, 1030)
    lab.open(merchants)
    lab.place(WORLD, 1)
    lab.place(merchants[0], 2)
    lab.cli("lab clock", "--node", 1, "--skew=18ms")
    lab.cli("lab clock", "--node", 2, "--skew=-18ms")
    declines = wrong = 0
    for merchant in merchants:
        sale = f"sale-{merchant}"
        lab.ok("/v1/transfers", transfer(sale, CUSTOMER, merchant, 100))
        lab.ok("/v1/transfers", transfer("payout", merchant, WORLD, 90))
        credit = pool.submit(lab.ok, "/v1/transfers", transfer(f"credit-{merchant}", WORLD, merchant, 500))
        if CONTROL:
            credit.result()
        else:
            time.sleep(0.01)
        refund = transfer("refund", merchant, CUSTOMER, 1000, up_to=True, reverses={"payer": CUSTOMER, "id": sale})
        _, answer = lab.call("/v1/transfers", refund, node=2)
        credit.result()
        if answer.get("reason") == "exceeds_original":
            declines += 1
            available = int(lab.ok(f"/v1/accounts/{merchant}?at={answer['timestamp']}")["available"])
            if available <= 100:
                print(
                    f"exceeds_original at {answer['timestamp']}, when {available} was available, of an original of 100"
                )
                wrong += 1
    if wrong:
        broken(
            f"{wrong} of {len(merchants)} sweeps were declined for good for a reason that was false at their timestamps"
        )
    holds(f"all {declines} declines of {len(merchants)} sweeps were true at their timestamps")
