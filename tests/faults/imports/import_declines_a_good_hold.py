"""A file of one's own has two holds on each of some accounts, and only the first fits.
The import must not decline that one.

The first has a reference. With --control a freeze and an unfreeze stand between the two, which orders them.
"""

import json
import sys
import time

from lab import Lab, broken, holds, transfer, undecided
from steps import Json

ACCOUNTS = range(1000, 1020)
expiry = str(time.time_ns() + 86400 * 10**9)
lines: list[Json] = [{"kind": "account_opened", "account": it, "allow_negative": it < 3} for it in (1, 2, *ACCOUNTS)]
lines += [{"kind": "transfer", **transfer(f"top-up-{it}", 1, it, 100)} for it in ACCOUNTS]
for it in ACCOUNTS:
    lines.append(
        {"kind": "hold", "payer": it, "expires_at": expiry, **transfer("fits", it, 2, 60, reference=f"order-{it}")}
    )
    if "--control" in sys.argv:
        lines += [{"kind": kind, "account": it, "id": kind} for kind in ("account_frozen", "account_unfrozen")]
    lines.append({"kind": "hold", "payer": it, "expires_at": expiry, **transfer("too-much", it, 2, 70)})

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    with open(f"{lab.dir}/file.jsonl", "w") as file:
        file.writelines(json.dumps(it) + "\n" for it in lines)
    done = lab.cli("import", file.name)
    if done.returncode != 2 or "insufficient_funds" not in done.stderr:
        undecided(done)
    states = {
        it: [lab.call(f"/v1/accounts/{it}/holds/{id}")[1].get("status") for id in ("fits", "too-much")]
        for it in ACCOUNTS
    }
swapped = [it for it in ACCOUNTS if states[it] == ["declined", "held"]]
if swapped:
    broken(f"on {len(swapped)} of {len(ACCOUNTS)} accounts the first hold is declined, and the later one is held")
holds(f"no hold that fits was declined. {done.stderr.strip()}")
