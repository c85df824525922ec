"""An atomic batch that is within every stated limit must commit through the routing port, as it does over HTTP.

The batch has 1,000 transfers, 4,000 legs, 4,000 tags and 508 KiB of metadata, with references, dates and long ids. It
is encoded as `AtomicBatch::new` does. With --control it has 800 transfers, and the node's byte-for-byte check passes
it.
"""

import hashlib

from lab import Lab, broken, holds, undecided
from steps import CONTROL, Json
from wire import MAX, Connection, account_key, blob, record_key, signed, var

COUNT = 800 if CONTROL else 1000
DAY, METADATA = 20000, "m" * 520
DATE = DAY * 86400 * 10**9


def listed(items: list[bytes]) -> bytes:
    return var(len(items)) + b"".join(items)


def text(it: str) -> bytes:
    return blob(it.encode())


def transfers(run: str) -> list[Json]:
    def long(*parts: object) -> str:
        return "-".join(map(str, (run, *parts))).ljust(128, "x")

    return [
        {
            "id": long(n),
            "reference": long(n),
            "tags": [long(n, k) for k in range(4)],
            "metadata": METADATA,
            "effective_at": str(DATE),
            "legs": [{"account": 4 * n + k + 1, "amount": amount} for k, amount in enumerate((-1, -1, -1, 3))],
        }
        for n in range(COUNT)
    ]


def legs_memo(it: Json) -> bytes:
    return (
        var(8)
        + b"".join(var(leg["account"]) + signed(leg["amount"]) for leg in it["legs"][:3])
        + var(it["legs"][3]["account"])
    )


def commit(batch: list[Json]) -> bytes:
    def payer(it: Json) -> int:
        return int(it["legs"][0]["account"])

    identities = [
        var(payer(it)) + text(it["id"]) + blob(legs_memo(it)) + b"\x01" + text(it["reference"]) + b"\x00"
        for it in batch
    ]
    digest, day = hashlib.sha256(listed(identities)).digest()[:16], DAY.to_bytes(4, "big")
    ops, records, pointers = [], [], []
    tags: dict[str, bytes] = {}

    def step(op: bytes) -> bytes:
        ops.append(op)
        return var(len(ops) - 1) + var(0)

    for place, it in enumerate(batch):
        key = record_key(payer(it), it["id"])

        def adding(amount: int, key: bytes = key) -> bytes:
            return listed([signed(amount) + blob(key)])

        steps = [step(blob(b"\x03" + it["reference"].encode()) + b"\x01\x02" + blob(key) + signed(0))]
        steps += [
            step(blob(account_key(leg["account"])) + b"\x02" + blob(b"USD\x00") + b"\x0b" + adding(leg["amount"]))
            for leg in it["legs"]
        ]
        if place == 0:  # All share the check of the period, which is operation 5.
            conditions = listed([var(each) + b"\x01" + blob(day) for each in range(len(batch))])
            step(blob(b"\x09") + b"\x08" + conditions + b"\x0f" + var(MAX))
        steps.append(var(5) + var(place))
        steps += [
            step(
                blob(b"\x0a" + leg["account"].to_bytes(8, "big") + day)
                + b"\x00\x15"
                + blob(b"USD" + day)
                + adding(leg["amount"])
            )
            for leg in it["legs"]
        ]
        tags |= {tag: blob(b"\x08\x00" + tag.encode()) + b"\x00\x0b" + adding(1) for tag in it["tags"]}
        extras = (
            b"\x01" + text(it["reference"]) + b"\x00\x01" + var(DATE) + b"\x01" + digest + var(place) + listed(steps)
        )
        options = listed([text(tag) for tag in it["tags"]]) + b"\x00\x01\x00\x00"
        records.append((key, b"\x02" + extras + options + legs_memo(it) + METADATA.encode()))
        pointers += [
            (record_key(leg["account"], it["id"]), b"\x00\x03" + var(payer(it)) + b"\x00") for leg in it["legs"][1:3]
        ]
    ops += [tags[tag] for tag in sorted(tags)] + [
        blob(key) + b"\x00\x0c" + blob(memo) for key, memo in records[1:] + pointers
    ]
    return b"\x00\x00" + blob(records[0][0]) + blob(records[0][1]) + listed(ops) + b"\x00"


with Lab("--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 1024) as lab:
    lab.open(range(1, 4001), allow_negative=True)
    results = lab.ok("/v1/transfers/batch", {"mode": "atomic", "transfers": transfers("http")}, role="app")["results"]
    if {it["status"] for it in results} != {"committed"}:
        undecided(f"the batch did not commit over HTTP: {results[0]}")
    batch = transfers("routed")
    request, link = commit(batch), Connection(lab, role="app")
    answer = link.ask(request, forward=b"\x02")
    if lab.call(f"/v1/accounts/1/transfers/{batch[0]['id']}")[1].get("status") == "committed":
        holds(f"a batch of {len(request)} bytes committed through the routing port")
    if answer is None and link.ended:
        broken(
            f"a batch that commits over HTTP takes {len(request)} bytes on the routing port, "
            "which ends the session with no reply"
        )
    undecided(f"the answer was {answer and answer[:80]}")
