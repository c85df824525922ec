"""Under 0.1.0 (TALLYDB_OLD), a hold debits the house and a tenant, and a capture that is not final takes only from the
house. After the upgrade, the tenant's feed must have that capture, as its hold does.

With --control, the present release makes the capture.
"""

import lab as labs
from lab import Lab, broken, holds, undecided
from steps import CONTROL, Json, must, old_binary


def legs(amounts: dict[int, int]) -> list[Json]:
    return [{"account": account, "amount": amount} for account, amount in amounts.items()]


new, labs.BINARY = labs.BINARY, labs.BINARY if CONTROL else old_binary()
with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([3, 1001, 1002], allow_negative=True)
    lab.ok("/v1/holds", {"id": "order", "legs": legs({3: -10, 1001: -90, 1002: 100}), "expires_in_ms": 600_000})
    lab.ok("/v1/accounts/3/holds/order/capture", {"id": "subsidy", "final": False, "legs": legs({3: -10, 1002: 10})})
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")

    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": "1000-1999"})["token"]
    if [it["id"] for it in lab.ok("/v1/accounts/1001/holds/order", role=tenant)["captures"]] != ["subsidy"]:
        undecided("the hold lacks its capture")
    if "subsidy" not in [it.get("id") for it in lab.ok("/v1/changes", role=tenant)["changes"]]:
        broken("the tenant's hold has a capture that its feed lacks")
    holds("the feed has the capture")
