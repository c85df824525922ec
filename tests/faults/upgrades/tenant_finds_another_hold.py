"""Release 0.1.0 placed two holds with one id and different payers, and both debit one account of a later tenant.

After the upgrade the tenant must find each by its reference. With --control the holds have different ids.
"""

import lab as labs
from lab import Lab, undecided, until
from steps import CONTROL, conclude, must, old_binary

DEBITS = {"order-a": {3: 10, 1001: 90}, "order-b": {1001: 7}}

new, labs.BINARY = labs.BINARY, old_binary()
with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([3, 1001, 1002], allow_negative=True)
    for reference, debits in DEBITS.items():
        legs = [{"account": account, "amount": -amount} for account, amount in debits.items()]
        legs.append({"account": 1002, "amount": sum(debits.values())})
        hold = {"id": reference if CONTROL else "1", "legs": legs, "reference": reference, "expires_in_ms": 3_600_000}
        lab.ok("/v1/holds", hold)
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    lab.ok("/v1/accounts/3/holds/order-a/capture" if CONTROL else "/v1/accounts/3/holds/1/capture", {})
    token = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    if not until(lambda: lab.call("/v1/accounts/1001?effective_through=2026-01-01", role=token)[0] == 200, 60):
        undecided("the scan after the upgrade did not end")

    faults = []
    for reference in DEBITS:
        true = lab.ok(f"/v1/holds?reference={reference}")
        told = lab.call(f"/v1/holds?reference={reference}", role=token)[1]
        if any(told.get(field) != true[field] for field in ("reference", "status", "timestamp")):
            faults.append(f"{reference} is {true['status']}, and the tenant who asks for it gets {told}")
    conclude(faults, "the tenant finds each hold by its reference")
