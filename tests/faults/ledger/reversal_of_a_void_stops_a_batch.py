"""An ordered batch must go on after an invalid item that can never pass: the reversal of a voided or declined hold.

--control names a declined transfer instead.
"""

from lab import Lab, broken, holds, transfer
from steps import CONTROL

with Lab("--nodes", 1, "--zones", 1) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/holds", transfer("voided-hold", 1, 2, 5, expires_in_ms=60_000))
    lab.ok("/v1/accounts/1/holds/voided-hold/void", {})
    lab.call("/v1/holds", transfer("declined-hold", 1, 9, 5, expires_in_ms=60_000))
    lab.call("/v1/transfers", transfer("declined-transfer", 1, 9, 5))
    stuck: list[str] = []
    for original in ["declined-transfer"] if CONTROL else ["voided-hold", "declined-hold"]:
        refund = transfer(f"refund-{original}", 2, 1, 5, reverses={"payer": 1, "id": original})
        batch = {"mode": "ordered", "transfers": [refund, transfer(f"after-{original}", 1, 2, 1)]}
        if lab.ok("/v1/transfers/batch", batch)["results"][1]["status"] != "committed":
            stuck.append(original)

if stuck:
    broken(f"the batch stops for good at the reversal of {stuck}")
holds("the batch went on")
