"""A tenant's `Commit` that is sent again, unchanged, with an unconfined token must get its first answer.

`reverse` swaps the tokens. With --control, the retry has a second token of the same kind.
"""

import contextlib

from lab import Lab, undecided
from steps import CONTROL, PART, conclude, fields_of, unary
from wire import Connection, field

KEY = b"tenant/1000/order"


def call(lab: Lab, token: str, method: str, request: bytes) -> bytes:
    with contextlib.closing(Connection(lab, role=token)) as link:
        return unary(link, method, request) or undecided(f"{method} failed")


def put(lab: Lab, token: str, id: bytes, value: bytes) -> dict[int, int | bytes]:
    return fields_of(call(lab, token, "Keys/Commit", field(1, id) + field(5, field(1, KEY) + field(2, value))))


def new_token(lab: Lab, name: str, is_confined: bool) -> str:
    span = {"accounts": "1000-1999"} if is_confined else {}
    return str(lab.ok("/v1/admin/tokens", {"name": name, "role": "app", **span})["token"])


with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    is_confined = PART != "reverse"
    old, new = new_token(lab, "old", is_confined), new_token(lab, "new", is_confined == CONTROL)
    first = put(lab, old, b"open-17", b"open")
    put(lab, old, b"pay-17", b"paid")
    again = put(lab, new, b"open-17", b"open")
    is_paid = call(lab, old, "Keys/Get", field(1, KEY)).endswith(b"paid")
    faults = [] if again == first and is_paid else [f"first {first}, again {again}; the later write is kept: {is_paid}"]
    conclude(faults, "the retry got its first answer")
