"""Ten nodes in five zones. Zones 1 and 2, a region, are cut off, and the other six nodes serve. Each library has all
ten addresses, zone by zone, and is at the first. It makes one payment, with the default timeouts of 3 s and 30 s.
By clients/README.md it leaves each of the four nodes after 3 s, and so has its receipt after about 12 s.

With --control the same four nodes are frozen, and so open no stream.
"""

import asyncio
import signal
import time

from driver import DRIVERS, Driver
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must
from with_libraries import attempt, connect, each_library, leg


def lose_region() -> None:
    if CONTROL:
        lab.signal(signal.SIGSTOP, *lost)
    else:
        must(lab, "lab partition", ",".join(map(str, lost)))
    if not until(lambda: lab.call("/v1/transfers", transfer("after", 1, 2, 1), node=sound)[0] == 200, 30):
        undecided("the other nodes do not serve")


async def case(driver: Driver) -> tuple[str, int, list[int]]:
    await connect(driver, addresses)
    while await driver.call("address") != addresses[0]:
        await driver.call("close")
        await connect(driver, addresses)
    await driver.call("account", account=1)
    if await all_there.wait() == 0:
        await asyncio.to_thread(lose_region)
    await all_there.wait()
    payment, began = {"id": driver.name, "legs": [leg(1, -5), leg(2, 5)]}, time.monotonic()
    paying = asyncio.create_task(attempt(driver, "transfer", transfer=payment, timeoutMs=30_000))
    moves: list[int] = []
    while not (await asyncio.wait([paying], timeout=0.2))[0]:
        if addresses.index(await driver.call("address")) > len(moves):
            moves.append(round(time.monotonic() - began))
    answer = paying.result()
    return answer if isinstance(answer, str) else "a receipt", round(time.monotonic() - began), moves


with Lab("--nodes", 10, "--zones", 5, "--memory-mib", 128) as lab:
    lab.open([1, 2], allow_negative=True)
    nodes = sorted(lab.info["nodes"], key=lambda node: int(node["zone"]))
    addresses, lost, sound = [it["grpc"] for it in nodes], [int(it["id"]) for it in nodes[:4]], int(nodes[-1]["id"])
    all_there = asyncio.Barrier(len(DRIVERS))
    try:
        endings = each_library(case, together=True)
    finally:
        lab.signal(signal.SIGCONT, *lost)
late = [f"{name}: {said}, after moves at {at} s" for name, (said, _, at) in endings.items() if said != "a receipt"]
broken("; ".join(late)) if late else holds("each client got its receipt")
