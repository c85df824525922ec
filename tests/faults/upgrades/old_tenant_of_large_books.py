"""A revoked tenant of 05fafd51 keeps its reference, while the upgraded cluster looks for namespaces and afterwards.

Its row comes after 100,000 others. With --control the tenant is first given a new token.
"""

import time
from typing import Any

import lab as labs
from lab import Lab, transfer, undecided, until
from steps import CONTROL, conclude, must, old_binary


def make_token(lab: Lab) -> str:
    made = lab.cli("token create", "shop", "--role", "app", "--accounts", "1000-1999")
    token = max(made.stdout.split(), key=len, default="")
    if not until(lambda: lab.call("/v1/accounts/1000", role=token)[0] == 200, 10):
        undecided(f"no token for the tenant: {made.stderr[-200:]}")
    return token


def pay_many(lab: Lab, name: str) -> set[str]:
    transfers = [transfer(f"{name}-{i}", 5000, 1001, 1, reference=f"{name}-{i}") for i in range(5000)]
    start = time.monotonic()
    results: list[dict[str, Any]] = lab.ok("/v1/transfers/batch", {"transfers": transfers})["results"]
    print(f"{name}: {time.monotonic() - start:.2f} s")
    return {str(result.get("status", result)) for result in results}


def pay_order(lab: Lab, id: str, payer: int) -> str:
    reply = lab.call("/v1/transfers", transfer(id, payer, 1001, 100, reference="order"))[1]
    return str(reply.get("code") or reply.get("reason") or reply["status"])


new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 1024) as lab:
    lab.open([1, 1000, 1001, 1500, 5000], allow_negative=True)
    lab.ok("/v1/transfers", transfer("first", 1000, 1001, 100, reference="order"), role=make_token(lab))
    must(lab, "token revoke", "shop")
    for number in range(20):
        pay_many(lab, f"earlier-{number}")
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    if CONTROL:
        make_token(lab)

    faults = []
    for moment in ("at-once", "later"):
        answers = [pay_order(lab, f"{moment}-{payer}", payer) for payer in (1000, 1500)]
        if answers != ["reference_taken", "reference_taken" if CONTROL else "invalid"]:
            faults.append(f"{moment}, the order is {answers}")
        if (others := pay_many(lab, moment)) != {"committed"}:
            faults.append(f"{moment}, other orders are {others}")
        time.sleep(10)
    below = pay_order(lab, "below", 1)
    if not CONTROL:
        make_token(lab)
    answers = [below, pay_order(lab, "later-1500", 1500), pay_order(lab, "beyond", 5000)]
    # The payment from below the span has taken the reference for unconfined tokens.
    if answers != ["committed", "reference_taken", "reference_taken"]:
        faults.append(f"in the end, the order is {answers}")
    conclude(faults, "the order was paid once within the span, and other orders went on")
