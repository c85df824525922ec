"""A confined auditor's action log must have only the rows of its accounts.

The admin closes a period. The tenant's span is 0-999, or with --control 1-999.
"""

from lab import Lab, broken, holds
from steps import CONTROL

with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab:
    lab.ok("/v1/periods/close", {"id": "year-end", "through": "2025-12-31"})
    span = "1-999" if CONTROL else "0-999"
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": span})["token"]
    if actions := lab.ok("/v1/actions", role=tenant)["actions"]:
        broken(f"a tenant that has no open account reads {actions}")
    holds("the tenant's action log is empty")
