"""A tenant's `tallydb feed` must deliver its payments, though an outsider in another region shares in them (P204,
P127). Nothing fails.

A platform has subsidized 12,000 of a tenant's payments, so their payer is an outsider. Zones are 60 ms apart, and the
platform's and the tenant's accounts have different leaseholders. The tenant reads its feed from the beginning.
--control    The zones are 2 ms apart.
"""

import os
import subprocess
import sys
import time
from typing import Any

from lab import BINARY, Lab, broken, holds, undecided, until

COUNT, PATIENCE = int(os.environ.get("COUNT", 12000)), int(os.environ.get("PATIENCE", 120))
RTT = "2ms" if "--control" in sys.argv else os.environ.get("RTT", "60ms")
LEGS = [{"account": 1, "amount": -1}, {"account": 1000, "amount": -9}, {"account": 1001, "amount": 10}]

with Lab("--secure", "--nodes", "3", "--zones", "3", "--memory-mib", "512", "--zone-rtt", RTT) as lab:

    def must(path: str, body: object) -> Any:
        def done() -> Any:
            status, reply = lab.call(path, body)
            return status == 200 and all("code" not in it for it in reply["results"])

        until(done, 60) or undecided(f"{path} was not carried out")

    def feed(token: str) -> Any:
        """How many payments came, how long that took, and the complaints."""
        env = os.environ | {
            "TALLYDB_ADDRESS": lab.node(2)["grpc"],
            "TALLYDB_CA": lab.info["ca"],
            "TALLYDB_TOKEN": token,
        }
        began = time.monotonic()
        done = subprocess.run(
            ["timeout", str(PATIENCE), BINARY, "feed", "--through", through], capture_output=True, text=True, env=env
        )
        return done.stdout.count('"kind":"transfer"'), round(time.monotonic() - began), done.stderr.splitlines()

    must("/v1/accounts/batch", {"accounts": [{"id": id, "allow_negative": True} for id in (1, 1000, 1001)]})
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": "1000-1999"})["token"]
    for start in range(0, COUNT, 2000):
        must("/v1/transfers/batch", {"transfers": [{"id": f"t{i}", "legs": LEGS} for i in range(start, start + 2000)]})
    lab.place(1, 1), lab.place(1000, 2)
    through = lab.ok("/v1/accounts/1")["timestamp"]
    if (all_ := feed(lab.info["tokens"]["admin"]))[0] != COUNT:
        undecided(f"an unconfined token got {all_}")
    count, seconds, complaints = feed(tenant)
    story = (
        f"an unconfined token got {COUNT} payments in {all_[1]} s. The tenant got {count} in {seconds} s, with "
        f"{len(complaints)} complaints: {complaints[-1:]}"
    )
    broken(story) if count < COUNT else holds(story)
