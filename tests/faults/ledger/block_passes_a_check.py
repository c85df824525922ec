"""`block_debits` declines "Every debit, hold and capture". A card's check is a hold whose legs are zero.

--control holds and captures one cent in place of nothing. The case also holds if the manual no longer says that.
"""

import sys

from lab import Lab, broken, holds, transfer
from steps import document

AMOUNT = int("--control" in sys.argv)
if "| `block_debits` | Every debit, hold and capture. " not in document("docs/developers/limits.md"):
    holds("the manual no longer says that a block declines every hold and capture")
with Lab("--nodes", "1", "--zones", "1", "--memory-mib", "256") as lab:
    lab.open([1], allow_negative=True)
    lab.open([2, 3])
    lab.ok("/v1/transfers", transfer("fund", 1, 2, 100))
    lab.ok("/v1/holds", transfer("order", 2, 3, 5 + AMOUNT, expires_in_ms=600_000))
    lab.ok("/v1/accounts/2/holds/order/capture", {"id": "parcel", "amount": 5, "final": False})
    lab.ok("/v1/accounts/2/limits", {"id": "lost-card", "block_debits": True})
    answers = {
        "a check of the card": lab.call("/v1/holds", transfer("check", 2, 3, AMOUNT, expires_in_ms=1000)),
        "a capture of the rest": lab.call("/v1/accounts/2/holds/order/capture", {}),
    }
if passed := [f"{what} is `{answer['status']}`" for what, (status, answer) in answers.items() if status == 200]:
    broken("on a blocked account, " + " and ".join(passed))
holds(f"both were declined, as {[answer.get('reason') for _, answer in answers.values()]}")
