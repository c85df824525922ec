"""A `Commit` takes effect under 05fafd51. After the upgrade, a copy with the other kind of token must get its answer.

One of the commits scans the tenant's keys. With --control, the copy has the first token.
TALLYDB_PREVIOUS names the binary of 05fafd51.
"""

import contextlib

import lab as labs
from lab import Lab, undecided, until
from steps import CONTROL, conclude, fields_of, must, old_binary, unary
from wire import Connection, field

KEY = b"tenant/1000/order"
OWN_KEYS = field(1, b"tenant/1000/") + field(2, b"tenant/10000")


def call(lab: Lab, token: str, method: str, request: bytes) -> dict[int, int | bytes]:
    with contextlib.closing(Connection(lab, role=token)) as link:
        return fields_of(unary(link, method, request) or b"")


def put(id: bytes, value: bytes) -> bytes:
    return field(1, id) + field(5, field(1, KEY) + field(2, value))


new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab("--secure", "--nodes", 1, "--memory-mib", 256) as lab:
    tenant, house = (
        str(lab.ok("/v1/admin/tokens", {"name": name, "role": "app", **span})["token"])
        for name, span in [("shop", {"accounts": "1000-1999"}), ("house", {})]
    )
    sent = []
    for id, first, second in [(b"a", tenant, house), (b"b", house, tenant), (b"scan", house, tenant)]:
        request = put(id, b"open")
        if id == b"scan":
            request += field(2, call(lab, first, "Keys/Get", field(1, KEY))[1]) + field(4, OWN_KEYS)
        answer = call(lab, first, "Keys/Commit", request) or undecided(f"{id!r} failed")
        sent.append((first if CONTROL else second, request, answer))
    call(lab, tenant, "Keys/Commit", put(b"later", b"paid"))
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    if not until(lambda: call(lab, tenant, "Keys/Get", field(1, KEY)), 10):
        undecided("the key cannot be read")

    answers = [(answer, call(lab, token, "Keys/Commit", request)) for token, request, answer in sent]
    faults = [f"first {answer}, again {again}" for answer, again in answers if again != answer]
    if not str(call(lab, tenant, "Keys/Get", field(1, KEY))[2]).endswith("paid'"):
        faults.append("the later write is lost")
    conclude(faults, "each copy got its first answer")
