"""A capture with an id that exceeds its hold must be declined as `exceeds_hold`, for good. The same request
must not take the money once the hold has been raised.

With --control, the hold's expiry was adjusted beforehand, which leaves its amounts as they were.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

PATH, CAPTURE = "/v1/accounts/1/holds/h", {"id": "parcel", "amount": 150}

with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/holds", transfer("h", 1, 2, 100, expires_in_ms=600_000))
    if CONTROL:
        lab.ok(PATH + "/adjust", {"id": "longer", "expires_in_ms": 700_000})
    status, first = lab.call(PATH + "/capture", CAPTURE)
    if status not in (200, 400, 422):
        undecided(f"{status} {first}")
    lab.call(PATH + "/adjust", transfer("more", 1, 2, 200))
    _, again = lab.call(PATH + "/capture", CAPTURE)

if first.get("reason") != "exceeds_hold" or again != first:
    broken(f"a capture of 150 of a hold of 100 got {first}, and after a raise {again}")
holds("it was declined as `exceeds_hold`, and so was its retry")
