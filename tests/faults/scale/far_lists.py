"""A list must be answered, if only by short pages, through a node that is far from the leaseholder. Nothing fails.

holds      An account has 200 holds, and some have a tag. Zones are 180 ms apart. Both lists are asked for with no
          `limit`.
thousand   The same with 1,000 holds and `limit=1000`, 60 ms apart.
tenant     A tenant asks for one transfer with a tag that an outsider has used 3,000 times since. Zones are 180 ms
          apart.
--control  The zones are 2 ms apart.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided, until

CASE = next((it for it in sys.argv[1:] if it != "--control"), "holds")
RTT = "2ms" if "--control" in sys.argv else "60ms" if CASE == "thousand" else "180ms"

with Lab("--secure", "--nodes", "3", "--zones", "3", "--memory-mib", "256", "--zone-rtt", RTT) as lab:

    def must(path: str, body: object) -> Any:
        def done() -> Any:
            status, reply = lab.call(path, body)
            return status == 200 and all("status" in it for it in reply.get("results", []))

        until(done, 60) or undecided(f"{path} was not carried out")

    must("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 2, 1000, 1001)]})
    if CASE == "tenant":
        role, kind = (
            lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"],
            "transfers",
        )
        must("/v1/transfers", transfer("own", 1000, 1001, 1, tags=["2027-01"]))
        for batch in range(6):
            must(
                "/v1/transfers/batch",
                {"transfers": [transfer(f"t{batch}-{i}", 1, 2, 1, tags=["2027-01"]) for i in range(500)]},
            )
        paths, count = ["/v1/transfers?tag=2027-01&limit=1"], 1
    else:
        role, kind, count = "admin", "holds", 1000 if CASE == "thousand" else 200
        with ThreadPoolExecutor(50) as pool:
            list(
                pool.map(
                    lambda i: must("/v1/holds", transfer(f"h{i}", 1000, 1001, 1, expires_in_ms=3600000, tags=["trip"])),
                    range(count),
                )
            )
        limit = "limit=1000" if CASE == "thousand" else "limit="
        paths = [f"/v1/accounts/1000/holds?{limit}", f"/v1/holds?tag=trip&{limit}"]

    def read(path: str) -> Any:
        """What is wrong, if anything."""
        found, cursor = 0, ""
        while True:
            tries: list[Any] = []
            while len(tries) < 3:
                node = 1 + int(lab.range_of(1000)["leader"]) % 3  # Any but the leaseholder.
                began = time.monotonic()
                status, page = lab.call(path + cursor, node=node, role=role)
                if status == 200:
                    break
                tries.append(f"{page['code']} after {time.monotonic() - began:.1f} s")
            else:
                return f"{path} gave {found} of {count}, and then {tries}"
            found += len(page[kind])
            if not page.get("next"):
                return found != count and f"{path} gave {found} of {count}"
            cursor = f"&cursor={page['next']}"

    if wrong := [it for it in map(read, paths) if it]:
        broken("; ".join(wrong))
    holds(f"every list gave all {count}")
