"""A card pool has 100,000 holds. Some expire, and payments come in, while clients void holds that have expired already.

Nothing fails. Each void must be declined as `hold_expired`, or be refused as `overloaded` and be answered later, and a
hold of another account must stay readable. With --control, no hold expires while the voids are sent.
"""

import argparse
import asyncio
import collections
import json
import random
import time
from collections.abc import Awaitable, Callable, Iterable

from lab import Lab, broken, holds, transfer
from steps import Json

BANK, POOL, SHOP, OTHER = 1, 500, 1000, 2000
DAY_MS, CLIENTS, LATE, SECONDS, EXPIRIES_A_SECOND = 86_400_000, 300, 2000, 30, 100
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--holds", type=int, default=100_000)
args = parser.parse_args()
answers, others = collections.Counter[str](), collections.Counter[str]()
waits: list[float] = []


class Link:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter | None = None

    async def call(self, path: str, body: Json | None = None) -> str:
        """The answer's error code, or else its reason, or else its status."""
        if not self.writer:
            self.reader, self.writer = await asyncio.open_connection(*address.split(":"))
        method, data = ("GET", "") if body is None else ("POST", json.dumps(body))
        self.writer.write(
            f"{method} {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
            f"Content-Length: {len(data)}\r\n\r\n{data}".encode()
        )
        head = (await self.reader.readuntil(b"\r\n\r\n")).lower()
        reply = json.loads(await self.reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r")[0])))
        return str(reply.get("code") or reply.get("reason") or reply["status"])


async def each(items: Iterable[int], action: Callable[[Link, int], Awaitable[None]]) -> None:
    async def client(link: Link) -> None:
        for item in items:
            await action(link, item)
        if link.writer:
            link.writer.close()

    items = iter(items)
    await asyncio.gather(*(client(Link()) for _ in range(CLIENTS)))


async def place(prefix: str, count: int, lasts: Callable[[], int]) -> None:
    async def one(link: Link, i: int) -> None:
        body = transfer(f"{prefix}{i}", POOL, SHOP, 100, expires_in_ms=lasts())
        for _ in range(20):
            if await link.call("/v1/holds", body) == "held":
                return
            await asyncio.sleep(0.2)
        raise RuntimeError("a hold could not be placed")

    await each(range(count), one)


async def main() -> None:
    await place("late", LATE, lambda: 1000)
    await place("long", args.holds, lambda: DAY_MS)
    spread = SECONDS + 10
    await place(
        "soon", spread * EXPIRIES_A_SECOND, lambda: DAY_MS if args.control else random.randint(1, spread * 1000)
    )
    began = time.monotonic()

    async def pay(name: int, link: Link) -> None:
        for i in range(100_000):
            await link.call("/v1/transfers", transfer(f"pay{name}-{i}", BANK, POOL, 1))
            await asyncio.sleep(random.uniform(0, 0.04))

    async def look(link: Link) -> None:
        for _ in range(1000):
            others[await link.call(f"/v1/accounts/{OTHER}/holds/order")] += 1
            await asyncio.sleep(0.1)

    async def void(link: Link, i: int) -> None:
        first = time.monotonic()
        while time.monotonic() < began + SECONDS:
            answer = await link.call(f"/v1/accounts/{POOL}/holds/late{i}/void", {})
            answers[answer] += 1
            waits.append(time.monotonic() - first)
            if answer == "hold_expired":
                return
            await asyncio.sleep(random.uniform(0.1, 0.5))

    beside = [asyncio.create_task(it) for it in [look(Link()), *(pay(name, Link()) for name in range(4))]]
    await each(range(LATE), void)
    for task in beside:
        task.cancel()
    print(
        f"{LATE} voids, in {time.monotonic() - began:.1f} s: {dict(answers)}; the longest wait was {max(waits):.1f} s"
    )
    print("look-ups of another account's hold:", dict(others))


with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "1024") as lab:
    address = lab.node(1)["http"]
    lab.open([BANK, OTHER], allow_negative=True)
    lab.open([POOL, SHOP])
    lab.ok("/v1/transfers", transfer("fund", BANK, POOL, 10**9))
    lab.ok("/v1/holds", transfer("order", OTHER, SHOP, 100, expires_in_ms=DAY_MS))
    for parcel in range(5):
        lab.ok(f"/v1/accounts/{OTHER}/holds/order/capture", {"id": f"parcel{parcel}", "amount": 1, "final": False})
    asyncio.run(main())
    if set(answers) - {"hold_expired", "overloaded"} or set(others) - {"held"}:
        broken(
            f"with no fault, {answers['outcome_unknown']} voids ended in outcome_unknown, "
            f"{LATE - answers['hold_expired']} of {LATE} "
            f"had no answer after {SECONDS} s, and {others.total() - others['held']} look-ups on another account failed"
        )
    holds("no void ended in doubt, and the other account was served")
