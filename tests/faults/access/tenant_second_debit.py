"""A tenant must find what was paid from its accounts, and what is held against them, whoever else is debited.

An unconfined token has account 1001 of the tenant 1000-1999 pay 90 of an order, and the house's account 3 the other 10.
It places such a hold too. With --control the house's account is 3000, so that 1001 is the debited account with the
lowest number. A clear refusal passes. An answer that leaves the payment or the hold out does not.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

HOUSE = 3000 if CONTROL else 3

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    lab.open([HOUSE], allow_negative=True)
    lab.open([1001, 1002])
    lab.ok("/v1/transfers", transfer("deposit", HOUSE, 1001, 1000))
    legs = [{"account": HOUSE, "amount": -10}, {"account": 1001, "amount": -90}, {"account": 1002, "amount": 100}]
    lab.ok("/v1/transfers", {"id": "paid", "legs": legs, "reference": "order-9", "tags": ["sale"]}, role="app")
    lab.ok("/v1/holds", {"id": "held", "legs": legs, "tags": ["sale"], "expires_in_ms": 3_600_000}, role="app")
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    print(lab.ok("/v1/accounts/1001", role=tenant))

    wrong = []
    for path, field, id in [
        ("/v1/accounts/1001/holds", "holds", "held"),
        ("/v1/holds?tag=sale", "holds", "held"),
        ("/v1/transfers?tag=sale", "transfers", "paid"),
    ]:
        status, page = lab.call(path, role=tenant)
        if status not in (200, 403):
            undecided(f"{path}: {status} {page}")
        if status == 200 and id not in [it.get("id") for it in page[field]]:
            wrong.append(f"{path} is {page}")
    status, found = lab.call("/v1/transfers?reference=order-9", role=tenant)
    if status == 404:
        wrong.append(found["detail"])
    if (
        lab.call("/v1/transfers", transfer("again", 1001, 1002, 90, reference="order-9"), role=tenant)[1].get("status")
        == "committed"
    ):
        wrong.append("account 1001 paid order-9 a second time")
    if wrong:
        broken("; ".join(wrong))
    holds("the tenant finds the payment and the hold, and cannot pay the order again")
