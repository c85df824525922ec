"""After the upgrade, "one scan" indexes the dates of 0.1.0, and reads by date are `unavailable` until it is done. It
must get done.

    backfill_never_ends.py payrolls   300 dated transfers with 1,000 payees each, with an uncertainty of 10 ms
    backfill_never_ends.py plain      20,000 dated transfers of two legs, with an uncertainty of 250 ms

--control has the same books and settings on one node, which has no rival to take the scan over. TALLYDB_OLD names the
binary of 0.1.0.
"""

import os
import sys
import time

import lab as labs
from lab import BINARY, Lab, broken, holds, undecided, until
from steps import CONTROL, Json, old_binary

OLD = old_binary()
COUNT, PAYEES, FLAGS = (
    (20_000, 1, ["--uncertainty", "250ms"]) if "plain" in sys.argv else (300, 1000, ["--uncertainty", "10ms"])
)
NODES, PATIENCE = 1 if CONTROL else 5, int(os.environ.get("PATIENCE", 120))


def dated(number: int) -> Json:
    credits = [{"account": 2 + (number + place) % 1000, "amount": 1} for place in range(PAYEES)]
    return {"id": f"pay-{number}", "effective_at": "2025-12-31", "legs": [{"account": 1, "amount": -PAYEES}, *credits]}


labs.BINARY = OLD
with Lab("--nodes", NODES, "--zones", NODES, "--memory-mib", 512, *FLAGS) as lab:
    lab.open([1], allow_negative=True)
    lab.open(range(2, 1002))
    for first in range(0, COUNT, step := 2000 // PAYEES):
        batch = {"transfers": [dated(number) for number in range(first, first + step)]}
        if not until(
            lambda batch=batch: (
                {it["status"] for it in lab.call("/v1/transfers/batch", batch)[1].get("results", [])} == {"committed"}
            ),
            30,
        ):
            undecided("0.1.0 did not take the transfers")
    lab.cli("lab down")
    labs.BINARY = BINARY
    if (done := lab.cli("lab up")).returncode:
        undecided(f"no upgrade: {done.stderr[-300:]}")
    began = time.monotonic()
    answer = until(lambda: lab.call("/v1/accounts/2?effective_through=2025-12-31")[1].get("balance"), PATIENCE)
    if not answer:
        print(
            "status exits with",
            lab.cli("status").returncode,
            "and a plain balance is",
            lab.call("/v1/accounts/2")[1].get("balance"),
        )
        print("by date:", lab.call("/v1/accounts/2?effective_through=2025-12-31"))
        broken(f"{PATIENCE} s after the upgrade, with no fault and no load, every read by date is still refused")
    if int(answer) != COUNT * PAYEES // 1000:
        broken(f"the balance by date is {answer}")
    holds(f"the scan took {time.monotonic() - began:.0f} s")
