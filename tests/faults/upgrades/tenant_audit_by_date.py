"""A tenant's audit by business date must be the sum of its accounts' balances through that day.

Release 0.1.0 (TALLYDB_OLD) books a deposit of 700 into the span 1000-1999, dated ten days ago, and one of 50, dated
ten days ahead. The lab is then upgraded in place, or with --restore its backup is restored into a new one.
With --control, the present release books the deposits.
"""

import contextlib
import datetime
import sys

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, old_binary

NEW = labs.BINARY
OLD = NEW if CONTROL else old_binary()
FLAGS = "--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512


def day(offset: int) -> str:
    return str(datetime.datetime.now(datetime.UTC).date() + datetime.timedelta(offset))


with contextlib.ExitStack() as stack:
    labs.BINARY = OLD
    lab = stack.enter_context(Lab(*FLAGS))
    lab.open([1], allow_negative=True)
    lab.open([1000, 1001])
    lab.ok("/v1/transfers", transfer("backdated", 1, 1000, 700, effective_at=day(-10) + "T00:00:00Z"))
    lab.ok("/v1/transfers", transfer("postdated", 1, 1001, 50, effective_at=day(10) + "T00:00:00Z"))
    if "--restore" in sys.argv:
        place = lab.dir + "/backup"
        steps = [lab.cli("backup", "--to", place), lab.cli("lab down")]
        labs.BINARY = NEW
        lab = stack.enter_context(Lab(*FLAGS))
        steps.append(lab.cli("restore", "--from", place))
    else:
        steps = [lab.cli("lab down")]
        labs.BINARY = NEW
        steps.append(lab.cli("lab up"))
    for step in steps:
        if step.returncode:
            undecided(f"{step.args[1:3]}: {step.stderr[-300:]}")

    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": "1000-1999"})["token"]
    if not until(lambda: lab.call(f"/v1/accounts/1000?effective_through={day(0)}")[0] == 200, 60):
        undecided("reads by date did not become available")
    wrong = []
    for offset, expected in (-20, 0), (-5, 700), (1, 700), (20, 750):
        through = {"effective_through": day(offset)}
        balances = lab.ok("/v1/balances", {"accounts": [1000, 1001], **through}, role=tenant)["balances"]
        if sum(int(it["balance"]) for it in balances) != expected:
            broken(f"the balances through {day(offset)} are {balances}, and should sum to {expected}")
        status, audit = lab.call("/v1/audits", through, role=tenant)
        print(f"through {day(offset)}: the balances sum to {expected}, and the audit says {status} {audit}")
        if status == 200 and int(audit["totals"].get("USD", 0)) != expected:
            wrong.append(f"{audit['totals'].get('USD', 0)} for {expected} through {day(offset)}")
        elif status not in (200, 400, 403):
            undecided(f"the audit failed: {status} {audit}")
    if wrong:
        broken("a tenant's audit by business date gave " + ", and ".join(wrong))
    holds("a tenant's audits by business date are the sums of its balances")
