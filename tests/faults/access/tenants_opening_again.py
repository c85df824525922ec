"""An unconfined token that repeats a tenant's opening must be told who has the name, and not that it differs.

With --control it asks for another id in the span.
"""

from lab import Lab, broken, holds
from steps import CONTROL

with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    shop = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    lab.ok("/v1/accounts", opening := {"id": 1001, "name": "till"}, role=shop)
    again = lab.call("/v1/accounts", opening | {"id": 1001 + CONTROL}, role="app")[1]

(holds if again.get("code") == "id_conflict" and "the name is, by account 1001" in again["detail"] else broken)(again)
