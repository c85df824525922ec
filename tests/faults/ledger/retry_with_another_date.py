"""A retry need not have the same `effective_at`: it gets the first outcome, even if that is `period_closed`.

That holds for a transfer, and for a capture with or without an id, whether it names all that is held or gives no
amount. Nothing moves, and the hold can still be captured under a new id. --control repeats the closed day.
"""

import itertools

from lab import broken, holds, transfer
from steps import CONTROL, Json, funded_lab

PAYER, PAYEE = 10, 20
CLOSED, OPEN = {"effective_at": "2025-06-20"}, {"effective_at": "2025-07-20"}
PORTIONS: list[Json] = [{}, {"amount": 100}]


def repeat(path: str, first: Json, second: Json) -> None:
    declined = lab.call(path, first | CLOSED)[1]
    again = lab.call(path, second | (CLOSED if CONTROL else OPEN))[1]
    if declined.get("reason") != "period_closed" or again != declined:
        broken(f"{path}: {first} got {declined}, and then {second} got {again}")


with funded_lab({PAYER: 1000, PAYEE: 0}) as lab:
    lab.ok("/v1/periods/close", {"id": "june", "through": "2025-06-30"})
    repeat("/v1/transfers", transfer("plain", PAYER, PAYEE, 100), transfer("plain", PAYER, PAYEE, 100))
    for n, (first, second, is_named) in enumerate(itertools.product(PORTIONS, PORTIONS, [False, True])):
        lab.ok("/v1/holds", transfer(f"h{n}", PAYER, PAYEE, 100, expires_in_ms=3_600_000))
        path, name = f"/v1/accounts/{PAYER}/holds/h{n}/capture", {"id": f"c{n}"} if is_named else {}
        repeat(path, first | name, second | name)
        anew = lab.call(path, {"id": f"anew{n}"} | OPEN)[1]
        if int(lab.ok(f"/v1/accounts/{PAYEE}")["balance"]) != 100 * (n + 1):
            broken(f"{path}: a capture with a new id got {anew}, and the payee was not paid once")
    holds("nine retries got their first declines, and each hold was then captured once")
