"""Rules of the ledger that each take a few requests to check.

usage: small_rules.py CASE [--control]
"""

import sys
from typing import Any

from lab import Lab, broken, holds, transfer
from steps import CONTROL, Json

WORLD, ALICE, SHOP = 1, 2, 3
HOLD = f"/v1/accounts/{ALICE}/holds/h"


def atomic(lab: Lab, *transfers: Json) -> Any:
    return lab.call("/v1/transfers/batch", {"mode": "atomic", "transfers": transfers})


def place(lab: Lab) -> None:
    lab.ok("/v1/holds", transfer("h", ALICE, SHOP, 60, expires_in_ms=10**6))


def freeze(lab: Lab) -> None:
    lab.ok(f"/v1/accounts/{ALICE}/freeze", {"id": "freeze"})


def capture_retry(lab: Lab) -> tuple[bool, str]:
    """A retry of a stored capture gets its first outcome, whatever its metadata. The control's metadata is fit."""
    place(lab)
    first = lab.call(f"{HOLD}/capture", {"id": "c", "amount": 10, "final": False, "metadata": "parcel"})
    again = lab.call(
        f"{HOLD}/capture",
        {"id": "c", "amount": 10, "final": False, "metadata": "other" if CONTROL else "parcel \ud83d"},
    )
    return again == first, f"first {first}, and then {again}"


def batch_blame(lab: Lab) -> tuple[bool, str]:
    """Of two transfers at fault, an atomic batch blames the earlier. The control's second lacks money, too."""
    lab.ok("/v1/periods/close", {"id": "p", "through": "2020-06-30"})
    second = transfer("b", SHOP, WORLD, 10**7) if CONTROL else transfer("b", WORLD, SHOP, 1, effective_at="2020-06-10")
    reasons = [
        it.get("reason")
        for it in atomic(lab, transfer("a", ALICE, WORLD, 10**6), transfer("fine", WORLD, SHOP, 1))[1]["results"]
    ]
    assert reasons == ["insufficient_funds", "batch_declined"], reasons
    batch = transfer("fine-2", WORLD, SHOP, 1), transfer("a-2", ALICE, WORLD, 10**6), second
    reasons = [it.get("reason") for it in atomic(lab, *batch)[1]["results"]]
    return reasons == ["batch_declined", "insufficient_funds", "batch_declined"], f"the reasons are {reasons}"


def forced_batch(lab: Lab) -> tuple[bool, str]:
    """An atomic batch refuses `force`. The control's batch has a second transfer."""
    answer = atomic(lab, transfer("f", ALICE, SHOP, 500, force=True), *[transfer("g", WORLD, SHOP, 1)] * CONTROL)
    return answer[0] == 400, f"the answer is {answer}"


def frozen_capture(lab: Lab) -> tuple[bool, str]:
    """No capture commits on a frozen account. The control's has something left to take."""
    place(lab)
    lab.ok(f"{HOLD}/capture", {"id": "c", "amount": 59 if CONTROL else 60, "final": False})
    freeze(lab)
    answer = lab.call(f"{HOLD}/capture", {"id": "rest", "final": False})
    return answer[0] != 200, f"the answer is {answer}"


def late_capture(lab: Lab) -> tuple[bool, str]:
    """A second ending is declined with the reason that names the first. The control's payer is not frozen."""
    place(lab)
    lab.ok(f"{HOLD}/void", {})
    if not CONTROL:
        freeze(lab)
    answer = lab.call(f"{HOLD}/capture", {"amount": 10})
    return answer[1].get("reason") == "hold_voided", f"the answer is {answer}"


with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([WORLD], allow_negative=True)
    lab.open([ALICE, SHOP])
    lab.ok("/v1/transfers", transfer("fund", WORLD, ALICE, 100))
    is_kept, what = globals()[sys.argv[1]](lab)
    (holds if is_kept else broken)(what)
