"""An import that stopped at a bad line must finish once the line is mended: a hold waits 30 days for its later lines.

A hold with 25 hours left has a partial capture beyond the bad line. The file is mended 26 hours later, for which
the one node's clock is set forward. With --control the hold has only 23 hours left.
"""

import sys
import time

from carrying import legs, load, opening, payment
from lab import Lab, broken, holds, undecided, until
from steps import Json

HOUR_NS = 3600 * 10**9


def lines(fee: int, expires_at: int) -> list[Json]:
    return [
        opening(1, allow_negative=True),
        opening(2),
        {"kind": "hold", "payer": "1", "id": "order", "legs": legs((1, -100), (2, 100)), "expires_at": str(expires_at)},
        payment("top-up", 1, 2, 5),
        payment("fee", 2, 1, fee),
        payment("parcel", 1, 2, 40) | {"payer": "1", "hold": "order", "final": False},
    ]


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    now = int(lab.ok("/v1/clock")["latest"])
    expires_at = now + (23 if "--control" in sys.argv else 25) * HOUR_NS
    if load(lab, lines(5000, expires_at)) != 2 or lab.call("/v1/accounts/1/holds/order")[0] != 200:
        undecided("the import did not stop between the hold and its capture")
    if (done := lab.cli("lab clock", "--skew", "26h")).returncode:
        undecided(done.stderr[-300:])
    time.sleep(5)
    if not until(lambda: int(lab.call("/v1/accounts/1")[1].get("timestamp", 0)) > now + 26 * HOUR_NS, 30):
        undecided("the node does not serve at the later time")
    if load(lab, lines(5, expires_at)) or lab.ok("/v1/accounts/2")["balance"] != "40":
        broken("the mended file cannot be imported, and the capture is lost")
    holds("the mended file is in, with its capture")
