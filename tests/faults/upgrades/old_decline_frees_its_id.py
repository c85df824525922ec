"""A decline takes its id under every account that it debits, also if release 0.1.0 (TALLYDB_OLD) stored it.

With --control the present release stores it.
"""

import os
import sys

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until

NEW = labs.BINARY
labs.BINARY = NEW if "--control" in sys.argv else os.environ["TALLYDB_OLD"]
LEGS = [{"account": account, "amount": amount} for account, amount in ((1, -5), (2, -5), (3, 10))]

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([1, 3])
    lab.open([2], allow_negative=True)
    if lab.call("/v1/transfers", {"id": "split", "legs": LEGS})[1].get("status") != "declined":
        undecided("the transfer was not declined")
    lab.cli("lab down")
    labs.BINARY = NEW
    lab.cli("lab up")
    if not until(lambda: lab.call("/v1/accounts/2?effective_through=2026-01-01")[0] == 200, 90):
        undecided("the scan after the upgrade did not end")
    # Reads by date wait only for the scan's first pass, and declines are in its second.
    until(lambda: lab.call("/v1/accounts/2/transfers/split")[0] == 200, 30)
    found = lab.call("/v1/accounts/2/transfers/split")[0]
    reply = lab.call("/v1/transfers", transfer("split", 2, 3, 10))[1]
    if found != 200 or reply.get("code") != "id_conflict":
        broken(f"under its second account the look-up gets {found}, and another transfer with its id gets {reply}")
    holds("the id is taken under both accounts")
