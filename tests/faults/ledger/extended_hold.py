"""A void or a capture that races a hold's extension must not be declined as `hold_expired` while the hold is in force.

Each hold is extended just before its first expiry, and is voided or captured at about that expiry. There is no fault.
--control sends each ending only once the extension has been answered. --rtt MS sets the round trip between zones.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

RTT = int(sys.argv[sys.argv.index("--rtt") + 1]) if "--rtt" in sys.argv else 20
PAYERS, PAYEE, ROUNDS = range(10, 18), 2, 20
LASTS_MS, SPREAD = 500 + 10 * RTT, 0.015 + 0.005 * RTT


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def race(lab: Lab, payer: int, id: str, ending: str) -> tuple[bool, str | None]:
    """Whether the hold was extended, and what was wrong."""
    path = f"/v1/accounts/{payer}/holds/{id}"
    _, held = lab.call("/v1/holds", transfer(id, payer, PAYEE, 100, expires_in_ms=LASTS_MS))
    if held.get("status") != "held":
        return False, None
    expiry = int(held["expires_at"]) / 1e9

    def extend() -> Any:
        sleep_until(expiry - random.uniform(0.3, 1) * SPREAD)
        return lab.call(f"{path}/adjust", {"id": "longer", "expires_in_ms": 3_600_000})[1]

    with ThreadPoolExecutor(1) as pool:
        extension = pool.submit(extend)
        if CONTROL:
            extension.result()
        sleep_until(expiry - random.uniform(0, 0.3) * SPREAD)
        _, ended = lab.call(f"{path}/{ending}", {})
        adjusted = extension.result()
    if adjusted.get("status") != "adjusted":
        return False, None
    if ended.get("reason") != "hold_expired":
        return True, None
    _, again = lab.call(f"{path}/{ending}", {})
    _, now = lab.call(path)
    return True, (
        f"hold {payer}/{id} was extended at {adjusted['timestamp']} until {adjusted['expires_at']}. Its {ending} was "
        f"hold_expired at {ended['timestamp']}. A retry is {again.get('reason', again.get('status'))}, "
        f"and the hold is {now.get('status')}"
    )


with Lab("--zone-rtt", f"{RTT}ms", "--memory-mib", "512") as lab:
    lab.open([1], allow_negative=True)
    lab.open([PAYEE, *PAYERS])
    lab.ok("/v1/admin/split", {"account": 1000})  # The rows of holds' terms lie beyond all accounts.
    for payer in PAYERS:
        lab.ok("/v1/transfers", transfer(f"fund-{payer}", 1, payer, 1_000_000))
    with ThreadPoolExecutor(len(PAYERS)) as pool:
        runs = pool.map(
            lambda payer: [race(lab, payer, f"h{n}", ("void", "capture")[n % 2]) for n in range(ROUNDS)], PAYERS
        )
        results = [result for run in runs for result in run]

extended, wrong = sum(it for it, _ in results), [it for _, it in results if it]
print(*wrong[:4], sep="\n")
if wrong:
    broken(f"{len(wrong)} of {extended} extended holds had an ending declined as hold_expired while they were in force")
if extended < 10:
    undecided(f"only {extended} holds were extended in time")
holds(f"none of {extended} extended holds had an ending declined as hold_expired")
