"""A client's node is cut off from the other two, which serve. Does the client get its answer from one of those?

payment   it pays, while another of its threads reads a past balance each second. --control leaves those reads out
audit     a tenant's auditor audits a moment after the cut. With --control its token is not confined
"""

import asyncio
import time

from driver import DRIVERS, Driver
from lab import Lab, transfer, undecided, until
from steps import CONTROL, PART, conclude, must
from with_libraries import attempt, each_library, leg

CUT = 3
moments: list[int] = []


def cut_off() -> None:
    must(lab, "lab partition", CUT)
    if not until(lambda: lab.call("/v1/transfers", transfer("after", 1000, 1001, 1))[0] == 200, 30):
        undecided("the other two nodes do not serve")
    time.sleep(2)
    moments.append(int(lab.ok("/v1/transfers", transfer("later", 1000, 1001, 1))["timestamp"]))


async def read_the_past(driver: Driver, over: asyncio.Event) -> None:
    while not over.is_set():
        await attempt(driver, "account", account=1000, at=past, timeoutMs=5000)
        await asyncio.sleep(1)


async def case(driver: Driver) -> tuple[str, int, str]:
    addresses = [it["grpc"] for it in lab.info["nodes"]]
    while True:  # It starts at a random address.
        await driver.call(
            "connect", addresses=addresses, tls=True, ca=lab.info["ca"], token=token, silenceTimeoutMs=3000
        )
        await driver.call("account", account=1000, at=past)
        if await driver.call("address") == lab.node(CUT)["grpc"]:
            break
        await driver.call("close")
    if await all_there.wait() == 0:
        await asyncio.to_thread(cut_off)
    await all_there.wait()
    began, over = time.monotonic(), asyncio.Event()
    if PART == "audit":
        answer = await attempt(driver, "audit", at=moments[0], timeoutMs=30_000)
    else:
        reader = asyncio.create_task(asyncio.sleep(0) if CONTROL else read_the_past(driver, over))
        payment = {"id": driver.name, "legs": [leg(1000, -5), leg(1001, 5)]}
        answer = await attempt(driver, "transfer", transfer=payment, timeoutMs=30_000)
        over.set()
        await reader
    has_stayed = await driver.call("address") == lab.node(CUT)["grpc"]
    return (
        answer if isinstance(answer, str) else "answered",
        round(time.monotonic() - began),
        "stayed" if has_stayed else "left",
    )


with Lab("--secure", "--nodes", "3", "--zones", "3", "--memory-mib", "512") as lab:
    lab.open([1000, 1001], allow_negative=True)
    past = int(lab.ok("/v1/transfers", transfer("first", 1000, 1001, 1))["timestamp"])
    token = lab.info["tokens"]["admin"]
    if PART == "audit" and not CONTROL:
        token = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "auditor", "accounts": "1000-1999"})["token"]
    time.sleep(2)
    lab.ok("/v1/transfers", transfer("second", 1000, 1001, 1))
    all_there = asyncio.Barrier(len(DRIVERS))
    endings = each_library(case, together=True)
conclude(
    (
        f"{name}: {said} after {seconds} s"
        for name, (said, seconds, _) in endings.items()
        if said != "answered" or seconds > 15
    ),
    "each client left the node that was cut off",
)
