"""A payment whose reference was taken long before must be declined as `reference_taken`, even if the money is lacking
too. Here, on its second debited account, its id meets another request that fails.

With --control, the payment has been answered before that other request is sent.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, Json

PAYER, POOL, BANK, SHOP = 100, 200, 300, 400


def two_debits(id: str, first: int, second: int, **more: object) -> Json:
    return {
        "id": id,
        "legs": [{"account": first, "amount": -5}, {"account": second, "amount": -5}, {"account": SHOP, "amount": 10}],
        **more,
    }


with Lab("--memory-mib", "256", "--", "--cores", "2") as lab, ThreadPoolExecutor(4) as pool:
    lab.open([POOL, BANK], allow_negative=True)
    lab.open([PAYER, SHOP])
    for node, account in enumerate([PAYER, POOL, BANK], 1):
        lab.place(account, node)
    lab.ok("/v1/transfers", transfer("first", BANK, SHOP, 5, reference="invoice-1"))
    reasons = []
    for n in range(200):
        id = f"t{n}"
        lab.ok("/v1/transfers", transfer(id, BANK, SHOP, 1))
        payment = pool.submit(lab.call, "/v1/transfers", two_debits(id, PAYER, POOL, reference="invoice-1"))
        if CONTROL:
            payment.result()
        else:
            time.sleep(random.uniform(0, 0.008))
        lab.call("/v1/transfers", two_debits(id, POOL, BANK), node=2)  # An id_conflict, which takes nothing.
        status, answer = payment.result()
        if status in (200, 422):
            reasons.append(answer.get("reason"))

if wrong := [it for it in reasons if it != "reference_taken"]:
    broken(f"{len(wrong)} of {len(reasons)} payments with a taken reference got {set(wrong)}")
if len(reasons) < 50:
    undecided(f"only {len(reasons)} payments had an outcome")
holds(f"all {len(reasons)} were `reference_taken`")
