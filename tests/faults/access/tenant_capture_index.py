"""A hold debits the house's account 3 and a tenant's 1001. One capture that is not final takes only from the house.
Do the tenant's look-up, list by tag, feed, SQL index and SQL scan agree on whether there is such a transfer?

With --control the capture takes from the tenant's account too. With --high the house's account is 3000.
"""

import os
import subprocess
import sys

from lab import Lab, broken, holds, undecided
from steps import CONTROL, Json

HOUSE = 3000 if "--high" in sys.argv else 3


def legs(amounts: dict[int, int]) -> list[Json]:
    return [{"account": account, "amount": amount} for account, amount in amounts.items()]


def ids(query: str) -> list[str]:
    url = f"postgresql://auditor@{lab.node(1)['pg']}/tallydb?sslmode=require"
    environment = os.environ | {"PGPASSWORD": tenant}
    done = subprocess.run(["psql", "-XAtq", url, "-c", query], capture_output=True, text=True, env=environment)
    return undecided(done.stderr) if done.returncode else done.stdout.split()


def listed(path: str, field: str) -> list[str]:
    return [it.get("id") for it in lab.ok(path, role=tenant)[field]]


with Lab("--secure", "--nodes", "1", "--zones", "1") as lab:
    lab.open([HOUSE, 1001, 1002], allow_negative=True)
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": "1000-1999"})["token"]
    hold = {"id": "order", "legs": legs({HOUSE: -10, 1001: -90, 1002: 100}), "tags": ["sale"]}
    lab.ok("/v1/holds", hold | {"expires_in_ms": 600_000})
    taken = {HOUSE: -10, 1001: -1, 1002: 11} if CONTROL else {HOUSE: -10, 1002: 10}
    lab.ok("/v1/accounts/1001/holds/order/capture", {"id": "subsidy", "final": False, "legs": legs(taken)})
    has = {
        "look-up": lab.call("/v1/accounts/1001/transfers/subsidy", role=tenant)[0] == 200,
        "hold's captures": "subsidy" in listed("/v1/accounts/1001/holds/order", "captures"),
        "list by tag": "subsidy" in listed("/v1/transfers?tag=sale", "transfers"),
        "feed": "subsidy" in listed("/v1/changes", "changes"),
        "SQL index": "subsidy" in ids("SELECT id FROM tagged_transfers WHERE tag = 'sale'"),
        "SQL scan": "subsidy" in ids("SELECT id FROM tagged_transfers"),
        "SQL transfers": "subsidy" in ids("SELECT id FROM transfers"),
    }
print(has)
if len(set(has.values())) > 1:
    broken(f"the capture is missing only from: {', '.join(name for name in has if not has[name])}")
holds("all agree")
