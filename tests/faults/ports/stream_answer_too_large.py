"""A stream asks for two holds of 1,024 legs, with 115 and 33 captures. Each message of answers must be under 4 MiB.

--control asks only for the larger.
"""

from lab import Lab, broken, holds, undecided, until
from steps import CONTROL, Json
from wire import Connection, field

ACCOUNTS, AMOUNT = range(2**63, 2**63 + 1024), 4 * 10**16


def legs(amount: int) -> list[Json]:
    return [{"account": str(account), "amount": str(amount if account % 2 else -amount)} for account in ACCOUNTS]


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 1024) as lab:
    lab.open(map(str, ACCOUNTS), allow_negative=True)
    for id, captures in ("large", 115), ("small", 33):
        lab.ok("/v1/holds", {"id": id, "legs": legs(AMOUNT * captures), "expires_in_ms": 10**8})
        for n in range(captures):
            lab.ok(
                f"/v1/accounts/{ACCOUNTS[0]}/holds/{id}/capture",
                {"id": f"{id}-{n}", "legs": legs(AMOUNT), "final": False},
            )
    link = Connection(lab)
    sizes: list[int] = []
    for _ in range(100):
        stream, ids = (
            link.open("LedgerStream/Exchange"),
            [b"large"] if CONTROL else [b"large", b"small"] * 4,
        )
        requests = [field(1, tag) + field(11, field(1, ACCOUNTS[0]) + field(2, id)) for tag, id in enumerate(ids)]
        for request in requests:
            link.send(stream, field(1, request), end=request == requests[-1])
            link.pump(0.01)
        if not until(lambda stream=stream: link.pump(0.2) or stream in link.ended, 20):
            undecided("no answers")
        sizes += map(len, link.messages(stream))
        if max(sizes) > 4 << 20:
            break
    print("sizes:", sorted({size // 1000 * 1000 for size in sizes}))
    if max(sizes) < 3_000_000:
        undecided("no large answer came")
    (broken if max(sizes) > 4 << 20 else holds)(f"the largest of {len(sizes)} messages has {max(sizes)} bytes")
