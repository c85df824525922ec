"""A reference that an unconfined token has given to a tenant's payment must be taken for that tenant, even in a race.

An unconfined token and a tenant's pay from one account of the tenant, with one reference. There is no fault.
If the unconfined token's has the earlier timestamp, the tenant's must be declined.
--control sends the tenant's only once the other has been answered.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

PAYER, PAYEE, ROUNDS = 1000, 1001, 200

with Lab("--secure", "--memory-mib", "512") as lab:
    lab.open([PAYER], allow_negative=True)
    lab.open([PAYEE])
    made = lab.cli("token create", "shop", "--role", "app", "--accounts", "1000-1999")
    tenant = max(made.stdout.split(), key=len, default="")
    if not until(lambda: lab.call(f"/v1/accounts/{PAYER}", role=tenant)[0] == 200, 10):
        undecided(f"no token for the tenant: {made.stderr[-200:]}")

    def pay(role: str, id: str, reference: str) -> Any:
        return lab.call("/v1/transfers", transfer(id, PAYER, PAYEE, 1, reference=reference), role=role)[1]

    first, wrong = 0, []
    with ThreadPoolExecutor(1) as pool:
        for n in range(ROUNDS):
            sent = pool.submit(pay, "admin", f"platform-{n}", f"order-{n}")
            if CONTROL:
                sent.result()
            time.sleep(random.uniform(0, 0.002))
            own, other = pay(tenant, f"shop-{n}", f"order-{n}"), sent.result()
            if other.get("status") == "committed" and int(other["timestamp"]) < int(own.get("timestamp", 0)):
                first += 1
                if own["status"] == "committed":
                    wrong.append(
                        f"order-{n} was taken at {other['timestamp']}, "
                        f"and the tenant paid it again at {own['timestamp']}"
                    )

print(*wrong[:3], sep="\n")
if wrong:
    broken(f"{len(wrong)} of {first} references that were already taken paid a second time")
if first < 20:
    undecided(f"the unconfined token came first only {first} times")
holds(f"all {first} references that were already taken were declined")
