"""An audit by prefix and business date must total a class of up to 600,000 accounts, on a healthy cluster.

--control leaves out the date.
"""

from lab import Lab, broken, holds
from steps import CONTROL

AUDIT = {"prefix": "wallet/"} | ({} if CONTROL else {"effective_through": "2025-12-31"})

with Lab("--nodes", 1) as lab:
    for count in range(2000, 600_001, 2000):
        batch = [{"id": number + 1, "name": f"wallet/{number}"} for number in range(count - 2000, count)]
        lab.ok("/v1/accounts/batch", {"accounts": batch})
        if count % 150_000 == 0 and (answer := lab.call("/v1/audits", AUDIT, timeout=120))[0] != 200:
            broken(f"with {count} accounts: {answer}")
    holds("every audit was answered")
