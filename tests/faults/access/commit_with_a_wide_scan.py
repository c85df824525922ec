"""A tenant's `Commit` follows a scan of all keys, and is sent again, unchanged, with an unconfined token. It has one
outcome. It lists what the scan gave as `scanned`, and must be refused if it lists all keys instead.

`late`: the first copy waits at a paused node while another tenant's key changes. The second must not be told
`conflict` (nothing took effect, run again) if the first then commits.
`transfer`: it has a transfer and no writes. The second copy must get the first's answer.
`revoked`: the same, after the tenant's token has been revoked.
With --control, the second copy has a second token of the tenant's.
"""

import contextlib
import signal

from lab import Lab, broken, undecided, until
from steps import CONTROL, PART, conclude, fields_of, must, unary
from wire import Connection, field

KEY = b"tenant/1000/order"


def call(lab: Lab, token: str, method: str, request: bytes) -> dict[int, int | bytes]:
    with contextlib.closing(Connection(lab, role=token)) as link:
        return fields_of(unary(link, method, request))


def put(id: bytes, key: bytes) -> bytes:
    return field(1, id) + field(5, field(1, key) + field(2, b"paid"))


def new_token(lab: Lab, name: str, span: str | None) -> str:
    return str(
        lab.ok("/v1/admin/tokens", {"name": name, "role": "app", **({"accounts": span} if span else {})})["token"]
    )


with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256) as lab:
    lab.open([1000, 1001], allow_negative=True)
    shop, other = new_token(lab, "shop", "1000-1999"), new_token(lab, "other", "2000-2999")
    second = new_token(lab, "second", "1000-1999" if CONTROL else None)
    page = call(lab, shop, "Keys/Scan", b"")
    scan_of_all = field(2, page[1]) + field(4, page[3])
    wide = call(lab, shop, "Keys/Commit", field(2, page[1]) + field(4, b"") + put(b"wide", KEY + b"s"))
    if wide and not CONTROL:
        broken(f"a commit that lists all keys got {wide}")
    if PART in ("transfer", "revoked"):
        legs = (field(2, field(1, account) + field(2, zigzag)) for account, zigzag in [(1000, 9), (1001, 10)])
        request = scan_of_all + field(6, field(1, b"pay-17") + b"".join(legs))
        first = call(lab, shop, "Keys/Commit", request) or undecided("the commit failed")
        if PART == "revoked":
            must(lab, "token revoke", "shop")
            until(lambda: lab.call("/v1/accounts/1000", role=shop)[0] == 401, 15) or undecided("it is not revoked")
        again = call(lab, second, "Keys/Commit", request)
    else:
        request = scan_of_all + put(b"pay-17", KEY)
        call(lab, other, "Keys/Commit", put(b"x", b"tenant/2000/x")) or undecided("the other's commit failed")
        link = Connection(lab, node=3, role=shop)
        unary(link, "Keys/Get", field(1, KEY)) or undecided("node 3 does not serve")
        lab.signal(signal.SIGSTOP, 3)
        stream = link.open("Keys/Commit")
        link.send(stream, request, end=True)
        until(lambda: call(lab, shop, "Keys/Get", field(1, KEY)), 15) or undecided("the others do not serve")
        again = call(lab, second, "Keys/Commit", request)
        lab.signal(signal.SIGCONT, 3)
        until(lambda: link.pump(0.05) or stream in link.ended, 20)
        first = fields_of(next(iter(link.messages(stream)), None))
        if not first:
            undecided("the first copy failed")
    conclude([] if again == first else [f"the first copy got {first}, the second {again or 'an error'}"], "one outcome")
