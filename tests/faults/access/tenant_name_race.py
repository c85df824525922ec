"""An unconfined token opens a named account in a tenant's span, while the tenant opens the same name. There is no
fault.

If the unconfined token's opening has the earlier timestamp, the tenant must get that account.
--control sends the tenant's once the other has been answered.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, undecided, until
from steps import CONTROL

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab, ThreadPoolExecutor(1) as pool:
    made = lab.cli("token create", "shop", "--role", "app", "--accounts", "1000-999999999")
    tenant = max(made.stdout.split(), key=len, default="")
    if not until(lambda: lab.call("/v1/accounts/1000", role=tenant)[0] == 404, 10):
        undecided("no token for the tenant")
    first, wrong = 0, []
    for id in range(1000, 1200):
        name = f"customer-{id}"
        sent = pool.submit(lab.call, "/v1/accounts", {"id": id, "name": name})
        if CONTROL:
            sent.result()
        else:
            time.sleep(random.uniform(0, 0.003))
        own, (status, other) = lab.ok("/v1/accounts", {"name": name}, role=tenant), sent.result()
        if status == 409 and own["id"] != str(id):  # The tenant came first.
            continue
        if status // 100 != 2:
            undecided(f"the unconfined opening got {status} {other}")
        if int(other["timestamp"]) < int(own["timestamp"]):
            first += 1
            if own["id"] != other["id"]:
                listed = [it["id"] for it in lab.ok(f"/v1/accounts?prefix={name}", role=tenant)["accounts"]]
                found = lab.ok(f"/v1/accounts?name={name}", role=tenant)["id"]
                wrong.append(
                    f"{name} was opened as {id}. The tenant now finds {found} by that name, and lists {listed}"
                )

print(*wrong[:3], sep="\n")
if wrong:
    broken(f"{len(wrong)} of {first} names that had an account got a second one")
if first < 20:
    undecided(f"the unconfined token came first only {first} times")
holds(f"all {first} names kept their account")
