"""Three payments of one amount, on three dates, have one id in the file.

The import must stop or pay all three. --control gives each an id of its own.
"""

from carrying import load, opening, payment
from lab import broken, holds, undecided
from steps import CONTROL, small_lab

with small_lab() as lab:
    rents = [
        payment(
            f"rent-{month}" if CONTROL else "rent",
            1,
            2,
            900,
            effective_at=f"2026-0{month}-01",
            metadata={"month": month},
        )
        for month in (3, 4, 5)
    ]
    code = load(lab, [opening(1, allow_negative=True), opening(2), *rents])
    if code:
        if code == 2 and not CONTROL:
            holds("the import stopped")
        else:
            undecided("the import failed")
    balance = int(lab.ok("/v1/accounts/2")["balance"])
    if balance != 2700:
        broken(f"all 5 changes are said to be in, but the payee has {balance} of 2700")
    holds("all three payments are in")
