"""After a recovery, a tenant's listing by tag must get through a gap that is full of others' postings.

With --control, the cluster is only stopped and started again.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

OWN = 3
BATCHES = 4  # Of 1,000 postings each, after each of the tenant's. One page passes over fewer.

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256, "--secure") as lab:
    shop = {"name": "shop", "role": "app", "accounts": "10-19"}
    lab.open([1, 2, 10, 11], allow_negative=True)
    # The gap begins where the idle range between these last logged a timestamp.
    for account in 100, 200:
        lab.ok("/v1/admin/split", {"account": account})
    for own in range(OWN):
        lab.ok("/v1/transfers", transfer(f"own-{own}", 10, 11, 1, tags=["sale"]))
        for batch in range(BATCHES):
            others = [transfer(f"{own}-{batch}-{number}", 1, 2, 1, tags=["sale"]) for number in range(1000)]
            lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": others})
    for verb in ["lab down", "lab up"] if CONTROL else ["lab recover"]:
        if (done := lab.cli(verb)).returncode:
            undecided(f"{verb}: {done.stderr[-300:]}")
    token = lab.ok("/v1/admin/tokens", shop)["token"]
    listed, cursor = list[str](), ""
    for _ in range(100):
        status, page = lab.call(f"/v1/transfers?tag=sale&cursor={cursor}", role=token)
        if status == 410:
            broken(f"after {listed}, the cluster refused its own cursor: {page['detail']}")
        if status != 200:
            undecided(f"{status} {page}")
        listed += [it["id"] for it in page["transfers"]]
        if not (cursor := page.get("next")):
            (holds if listed == [f"own-{own}" for own in reversed(range(OWN))] else broken)(f"it listed {listed}")
    broken("the listing did not end")
