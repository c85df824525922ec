"""A new tenant's `Commit` has a transfer, no writes and what a scan of all keys gave as `scanned`. It is sent again,
unchanged, to another node with an unconfined token, and must get its first answer (P121). No token is revoked.

--control  The tenant's token is 3 s old.
"""

import contextlib
import time

from lab import Lab, undecided
from steps import CONTROL, conclude, fields_of, unary
from wire import Connection, field


def call(node: int, token: str, method: str, request: bytes) -> dict[int, int | bytes]:
    with contextlib.closing(Connection(lab, node=node, role=token)) as link:
        return fields_of(unary(link, method, request))


with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    wide = str(lab.ok("/v1/admin/tokens", {"name": "wide", "role": "app"})["token"])
    wrong = []
    for low in range(1000, 9000, 1000):
        lab.open([low, low + 1], allow_negative=True)
        order = {"name": f"shop{low}", "role": "app", "accounts": f"{low}-{low + 999}"}
        shop = str(lab.ok("/v1/admin/tokens", order)["token"])
        time.sleep(3 if CONTROL else 0)
        page = call(1, shop, "Keys/Scan", b"")
        scan = field(2, page[1]) + field(4, page[3])
        legs = (field(2, field(1, account) + field(2, zigzag)) for account, zigzag in [(low, 9), (low + 1, 10)])
        request = scan + field(6, field(1, b"pay-17") + b"".join(legs))
        first = call(1, shop, "Keys/Commit", request) or undecided("the commit failed")
        if (again := call(2, wide, "Keys/Commit", request)) != first:
            wrong.append(f"the first copy got {first}, the second {again or 'an error'}")
    conclude(wrong, "8 commits had one outcome each")
