"""The platform debits an account of each of two tenants. The first must learn neither the other's legs, nor why the
other could not pay.

With --control the platform's own account 1 is debited too, so that the lowest debited account is an outsider's.
"""

from typing import Any

from lab import Lab, broken, holds, undecided
from steps import CONTROL

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256, "--secure") as lab:
    lab.open([1, 100, 300, 900], allow_negative=True)
    lab.open([301])
    token = lab.ok("/v1/admin/tokens", {"id": "a", "name": "shop-a", "role": "auditor", "accounts": "100-199"})["token"]
    for id, other, wanted in [("fees", 300, 200), ("short", 301, 422)]:
        legs = {100: -30, other: -70, 900: 100} | ({1: -1, 900: 101} if CONTROL else {})
        sent = {"id": id, "legs": [{"account": it, "amount": legs[it]} for it in legs]}
        status, reply = lab.call("/v1/transfers", sent)
        if status != wanted:
            undecided(reply)
    paid = lab.ok("/v1/accounts/100/transfers/fees", role=token)
    _, declined = lab.call("/v1/accounts/100/transfers/short", role=token)
    feed = [it for it in lab.ok("/v1/changes", role=token)["changes"] if it["kind"] == "transfer"]


def foreign(shown: dict[str, Any]) -> dict[str, Any]:
    return {leg["account"]: leg["amount"] for leg in shown.get("legs", []) if leg["account"] != "100"}


places = [("the look-up", paid), ("the feed", feed[0]), ("the decline", declined)]
leaks = [f"{where} has the legs {foreign(it)}" for where, it in places if foreign(it)]
if declined.get("account") == "301":
    leaks.append(f"account 301 is shown as {declined['reason']}")
if leaks:
    broken("for the tenant of 100-199, " + "; ".join(leaks))
holds("the tenant saw only its own legs, and no outsider's reason")
