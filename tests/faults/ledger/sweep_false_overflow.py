"""A payer has 10, and its payee has room for 100 more. A sweep races a credit of 500 to the payer. All clocks are
honest.

It may be declined as `overflow` only at a timestamp after that credit. With `close`, it is a closing with `sweep_to`.
With --control the credit is answered first.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer
from steps import CONTROL

with (
    Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--uncertainty", "20ms") as lab,
    ThreadPoolExecutor(1) as pool,
):
    lab.open(range(1, 300), allow_negative=True)
    lab.open(payers := range(1000, 1030))
    lab.place(1, 1)
    lab.place(1000, 2)
    lab.cli("lab clock", "--node", 1, "--skew=18ms")
    lab.cli("lab clock", "--node", 2, "--skew=-18ms")
    declines = wrong = 0
    for payer in payers:
        source, payee = payer - 900, payer - 800
        lab.ok("/v1/transfers", transfer("fill", source, payee, 2**63 - 101))
        lab.ok("/v1/transfers", transfer(f"fund-{payer}", 1, payer, 10))
        credit = pool.submit(lab.call, "/v1/transfers", transfer(f"credit-{payer}", 1, payer, 500))
        if CONTROL:
            credit.result()
        else:
            time.sleep(0.01)
        request = (
            (f"/v1/accounts/{payer}/close", {"id": "sweep", "sweep_to": payee})
            if "close" in sys.argv
            else ("/v1/transfers", transfer("sweep", payer, payee, 1000, up_to=True))
        )
        _, answer = lab.call(*request, node=2)
        credit.result()
        if answer.get("reason") == "overflow":
            declines += 1
            wrong += int(lab.ok(f"/v1/accounts/{payer}?at={answer['timestamp']}")["available"]) <= 100
    if wrong:
        broken(f"{wrong} of {len(payers)} were declined for good as overflow, at timestamps at which the payer had 10")
    holds(f"all {declines} declines were true at their timestamps")
