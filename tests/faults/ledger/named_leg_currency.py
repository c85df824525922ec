"""A leg names a euro account, and gives no currency. The payment must be possible under that id, with or without one.

--control gives the currency from the start.
"""

from lab import Lab, broken, holds
from steps import CONTROL


def pay(lab: Lab, legs: object) -> int:
    """The status of the first answer that is final."""
    while (status := lab.call("/v1/transfers", {"id": "top-up", "legs": legs})[0]) in (0, 429, 503, 504):
        pass
    return int(status)


with Lab("--nodes", 1, "--memory-mib", 256) as lab:
    lab.ok("/v1/accounts", {"name": "bank/eur", "currency": "EUR", "allow_negative": True})
    lab.ok("/v1/accounts", {"name": "alice/eur", "currency": "EUR"})
    bare = [{"name": "bank/eur", "amount": -500}, {"name": "alice/eur", "amount": 500}]
    whole = [{**leg, "currency": "EUR"} for leg in bare]
    statuses = [pay(lab, legs) for legs in (whole if CONTROL else bare, whole)]
    if 200 not in statuses:
        broken(f"the id is used up: {statuses}")
    holds("the payment was made")
