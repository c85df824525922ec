"""A sweep that is a reversal may be declined as `exceeds_original` only if that is true at the decline's timestamp.

A shop has 10 left to refund of a sale, and 5 in its account. It refunds "up to 100", while a credit of 1,000 arrives.
Before the credit the sweep moves 5. After it, the sweep would move 100, and is declined. There is no fault.
--control sends each sweep only once the credit has been answered.
Two clocks are 3 ms off, within their bound of 4 ms. --no-skew leaves them as they are.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

SKEWS = {} if "--no-skew" in sys.argv else {1: "3ms", 2: "-3ms"}
BANK, BUYER, SHOPS = 1, 1000, range(1001, 1401)


def race(lab: Lab, shop: int) -> tuple[bool, str | None]:
    """Whether the sweep got an outcome, and what was wrong."""
    sale = {"payer": BUYER, "id": f"sale-{shop}"}
    for step in (
        transfer(sale["id"], BUYER, shop, 100),
        transfer("refund", shop, BUYER, 90, reverses=sale),
        transfer("fee", shop, BUYER, 5),
    ):
        if lab.call("/v1/transfers", step, node=2)[1].get("status") != "committed":
            return False, None
    with ThreadPoolExecutor(2) as pool:
        credit = pool.submit(lambda: lab.call("/v1/transfers", transfer(f"credit-{shop}", BANK, shop, 1000))[1])
        if CONTROL:
            credit.result()
        time.sleep(random.uniform(0, 0.004))
        _, sweep = lab.call("/v1/transfers", transfer("rest", shop, BUYER, 100, up_to=True, reverses=sale), node=2)
    if sweep.get("reason") != "exceeds_original":
        return sweep.get("status") == "committed", None
    then = lab.ok(f"/v1/accounts/{shop}?at={sweep['timestamp']}", node=2)
    if int(then["available"]) > 10:
        return True, None
    return True, (
        f"the sweep of {shop} was exceeds_original at {sweep['timestamp']}, when it had {then['available']} available "
        f"and 10 were left to refund. The credit is at {credit.result().get('timestamp')}"
    )


with Lab("--memory-mib", "512") as lab:
    lab.open([BANK, BUYER], allow_negative=True)
    lab.open(SHOPS)
    lab.place(BUYER, 2)
    lab.ok("/v1/admin/lease", {"range": lab.range_of(BANK)["id"], "to": 1})
    for node, skew in SKEWS.items():
        if lab.cli("lab clock", "--node", node, f"--skew={skew}").returncode:
            undecided("the clocks could not be set")
    with ThreadPoolExecutor(2) as pool:
        results = list(pool.map(lambda shop: race(lab, shop), SHOPS))

answered, wrong = sum(it for it, _ in results), [it for _, it in results if it]
print(*wrong[:3], sep="\n")
if wrong:
    broken(f"{len(wrong)} of {answered} sweeps were declined for a reason that was false at their timestamps")
if answered < len(SHOPS) // 2:
    undecided(f"only {answered} sweeps got an outcome")
holds(f"none of {answered} sweeps had a false decline")
