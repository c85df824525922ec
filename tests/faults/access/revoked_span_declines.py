"""A token is made with too long a span by mistake, and is revoked unused 5 s later. The tenant, which uses only
100-199, then pays with a reference, and opens a name, that the platform has used on its own account 900.

With --control the mistaken token has the right span.
"""

import time

from lab import Lab, transfer
from steps import CONTROL, conclude


def token(name: str, span: str) -> str:
    return str(lab.ok("/v1/admin/tokens", {"id": name, "name": name, "role": "app", "accounts": span})["token"])


faults: list[str] = []
with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256, "--secure") as lab:
    lab.open([100, 101, 900], allow_negative=True)
    token("typo", "100-199" if CONTROL else "100-1999")
    time.sleep(5)
    lab.ok("/v1/accounts", {"id": 901, "name": "fees"})
    lab.ok("/v1/admin/tokens/revoke", {"id": "gone", "name": "typo"})
    shop = token("shop", "100-199")

    lab.ok("/v1/transfers", transfer("own", 900, 901, 5, reference="invoice-1"))
    _, paid = lab.call("/v1/transfers", transfer("sale", 100, 101, 7, reference="invoice-1"), role=shop)
    found, _ = lab.call("/v1/transfers?reference=invoice-1", role=shop)
    if paid.get("status") != "committed":
        faults.append(f"the tenant's first payment of invoice-1 is {paid.get('reason')}, and its look-up is {found}")
    status, opened = lab.call("/v1/accounts", {"name": "fees"}, role=shop)
    if status // 100 != 2:
        faults.append(f"its first opening of 'fees' is {status}: {opened.get('detail')}")
conclude(faults, "the tenant's names and references are its own")
