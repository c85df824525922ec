"""An ordered batch reverses an id that has an outcome, and can never be a transfer's. The rest must be sent.

    capture   a hold in force, whose one capture with no id was declined
    closing   a closing with `sweep_to` that found its account closed

--control gives the declined capture an id, or has the closing declined.
"""

from lab import broken, holds, transfer, undecided
from steps import CONTROL, PART, funded_lab

with funded_lab({5: 100, 6: 0}) as lab:
    if PART == "capture":
        hold, own_id = ("hold", {"id": "spent"}) if CONTROL else ("spent", {})
        lab.ok("/v1/holds", transfer(hold, 5, 6, 100, expires_in_ms=10**9))
        path = f"/v1/accounts/5/holds/{hold}/capture"
        if lab.call(path, {"amount": 120, "over": True, **own_id})[0] != 422:
            undecided("the capture with a tip was not declined")
        if any(lab.call(path, body)[0] == 200 for body in (own_id, {"id": "spent"})):
            undecided("a capture can still have the id")
    else:
        if CONTROL:
            lab.ok("/v1/holds", transfer("hold", 5, 6, 100, expires_in_ms=10**9))
        else:
            lab.ok("/v1/accounts/5/close", {"id": "first", "sweep_to": 6})
        if lab.call("/v1/accounts/5/close", {"id": "spent", "sweep_to": 6})[0] != (422 if CONTROL else 200):
            undecided("the closing had another outcome")
    if lab.call("/v1/transfers", transfer("spent", 5, 6, 1))[0] != 409:
        undecided("a transfer can still have the id")
    batch = [transfer("refund", 6, 5, 1, reverses={"payer": 5, "id": "spent"}), transfer("next", 1, 6, 7)]
    for _ in range(3):
        answer = lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": batch})
    (holds if lab.call("/v1/accounts/1/transfers/next")[0] == 200 else broken)(answer["results"][1])
