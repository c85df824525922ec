"""A declined atomic batch must blame the earliest transfer at fault, even if a later one is `period_closed`.

With --control, the later transfer's fault is a frozen payee, and not a closed day.
"""

from lab import Lab, broken, holds, transfer
from steps import CONTROL, Json

BANK, EMPTY, SHOP, FROZEN = 1, 2, 3, 4

with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "256") as lab:
    lab.open([BANK], allow_negative=True)
    lab.open([EMPTY, SHOP, FROZEN])
    lab.ok(f"/v1/accounts/{FROZEN}/freeze", {"id": "f"})
    lab.ok("/v1/periods/close", {"id": "p", "through": "2025-06-30"})

    def later(id: str) -> Json:
        return transfer(id, BANK, FROZEN, 5) if CONTROL else transfer(id, BANK, SHOP, 5, effective_at="2025-06-01")

    wrong = []
    for first, reason in [
        (transfer("a1", EMPTY, SHOP, 5), "insufficient_funds"),
        (transfer("b1", BANK, SHOP, 5, effective_at="2025-06-20"), "period_closed"),
    ]:
        id = first["id"][0]
        batch = [transfer(id + "0", BANK, SHOP, 5), first, later(id + "2")]
        got = [
            it.get("reason") for it in lab.ok("/v1/transfers/batch", {"mode": "atomic", "transfers": batch})["results"]
        ]
        wanted = ["batch_declined", reason, "batch_declined"]
        if got != wanted:
            wrong.append(f"{got}, and not {wanted}")

if wrong:
    broken("; ".join(wrong))
holds("each batch blamed its earliest transfer at fault")
