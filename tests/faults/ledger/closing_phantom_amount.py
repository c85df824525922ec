"""A closing with `sweep_to` must not show as a transfer of an amount that nobody named or had.

In the control, each account is closed once, with nothing held.
"""

from collections.abc import Iterator

from lab import Lab, transfer, undecided
from steps import CONTROL, conclude, funded_lab, psql


def faults(lab: Lab) -> Iterator[str]:
    if not CONTROL:
        lab.ok("/v1/holds", transfer("taxi", 100, 1, 30, expires_in_ms=3_600_000))
        lab.ok("/v1/accounts/101/close", {"id": "first", "sweep_to": 1})
    for account in (100, 101):
        _, answer = lab.call(f"/v1/accounts/{account}/close", {"id": "leave", "sweep_to": 1})
        status, found = lab.call(f"/v1/accounts/{account}/transfers/leave")
        if status not in (200, 404):
            undecided(found)
        if status == 200 and found["status"] != answer["status"]:
            yield f"closing {account} is {answer['status']}, and its look-up says {found['status']}"
        if status == 200 and (most := max((int(leg["amount"]) for leg in found["legs"]), default=0)) > 100:
            yield f"account {account} had 100, and the look-up shows {most}"
    total = psql(lab, "SELECT coalesce(sum(amount), 0) FROM transfers WHERE status = 'declined'")
    if total.returncode:
        undecided(total.stderr)
    if int(total.stdout) > 200:
        yield f"SQL sums the declined transfers to {int(total.stdout)}"


with funded_lab({100: 100, 101: 100}) as lab:
    conclude(faults(lab), "look-ups and SQL agree with the closings")
