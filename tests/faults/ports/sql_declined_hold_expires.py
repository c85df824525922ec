"""A hold is declined. Do SQL and HTTP agree on whether it has an expiry?

With --control the hold is placed.
"""

from lab import Lab, broken, holds, transfer
from steps import CONTROL, sql_rows

with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 2], allow_negative=CONTROL)
    lab.call("/v1/holds", transfer("room", 1, 2, 500, expires_in_ms=600_000))
    found = lab.ok("/v1/accounts/1/holds/room")
    [[status, expires]] = sql_rows(lab, "SELECT status, expires FROM holds")
if bool(expires) != bool(found.get("expires_at")):
    broken(f"a {status} hold expires at {expires} in SQL, and has no expiry over HTTP")
holds(f"both agree on a hold that is {status}")
