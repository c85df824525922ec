"""A report names its columns "total(usd)" and "total(eur)". Do they come back under those names?

With --control the names are "total usd" and "total eur".
"""

import csv
import subprocess
import sys

from lab import Lab, broken, holds, undecided

usd, eur = ("total usd", "total eur") if "--control" in sys.argv else ("total(usd)", "total(eur)")
query = f"""SELECT sum(amount) FILTER (WHERE currency = 'USD') AS "{usd}",
                   sum(amount) FILTER (WHERE currency = 'EUR') AS "{eur}"
            FROM entries WHERE amount > 0"""
with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    for payer, currency, amount in [(1, "USD", 500), (3, "EUR", 7)]:
        lab.open([payer, payer + 1], allow_negative=True, currency=currency)
        legs = [
            {"account": payer + side, "amount": amount if side else -amount, "currency": currency} for side in (0, 1)
        ]
        lab.ok("/v1/transfers", {"id": "a", "legs": legs})
    url = f"postgresql://auditor@{lab.node(1)['pg']}/tallydb"
    done = subprocess.run(["psql", "-X", "--csv", url, "-c", query], capture_output=True, text=True, timeout=100)
if done.returncode:
    undecided(done.stderr)
rows = list(csv.DictReader(done.stdout.splitlines()))
if rows != [{usd: "500", eur: "7"}]:
    broken(f"the header is {done.stdout.splitlines()[0]}, so a reader by name gets {rows[0]}")
holds("both columns kept their names")
