"""A library connects to a blank cluster, and a backup is then restored into that. Do its calls fail with
`history_changed`?

With --control the client is made after the restore, and names the same history.
"""

import asyncio
import tempfile
import time

from driver import DRIVERS, Driver
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, Json
from with_libraries import attempt, connect, each_library, leg

ONE_NODE = "--nodes", "1", "--zones", "1"


def restore() -> None:
    done = new.cli("restore", "--from", backup)
    if done.returncode:
        undecided(f"no restore: {done.stderr[-300:]}")
    if not until(lambda: new.call("/v1/accounts/2")[0] == 200, 30):
        undecided("the restored cluster does not serve")
    time.sleep(3)


async def connect_again(driver: Driver, history: str | None) -> None:
    await driver.call("close")
    await connect(driver, [new.node(1)["grpc"]], history)


async def case(driver: Driver) -> object:
    await connect(driver, [new.node(1)["grpc"]])
    await attempt(driver, "account", account=2)
    # The program even names the history, as it would with one that it had stored.
    blank = await driver.call("history")
    await connect_again(driver, blank)
    if blank.endswith("@") or await attempt(driver, "account", account=2) != "not_found":
        undecided(f"the cluster is not blank, or does not know its history: {blank}")
    if await all_there.wait() == 0:
        await asyncio.to_thread(restore)
    await all_there.wait()
    if CONTROL:
        await connect_again(driver, blank)
    payment = {"id": driver.name, "legs": [leg(1, -5), leg(2, 5)]}
    calls: dict[str, Json] = {
        "account": {"account": 2},
        "balances": {"accounts": [1, 2]},
        "statement": {"account": 2},
        "transfer": {"transfer": payment},
        "placeHold": {"transfer": payment | {"id": "hold-" + driver.name}, "lifetimeMs": 60_000},
        "audit": {},
    }
    return [call for call, arguments in calls.items() if not isinstance(await attempt(driver, call, **arguments), str)]


with tempfile.TemporaryDirectory() as backup:
    with Lab(*ONE_NODE) as old:
        old.open([1, 2], allow_negative=True)
        old.ok("/v1/transfers", transfer("kept", 1, 2, 100))
        if (done := old.cli("backup", "--to", backup)).returncode:
            undecided(f"no backup: {done.stderr[-300:]}")
    with Lab(*ONE_NODE) as new:
        time.sleep(1)
        all_there = asyncio.Barrier(len(DRIVERS))
        served = each_library(case, together=True)
if any(served.values()):
    broken(f"clients that named the blank cluster's history were served by the restored one: {served}")
holds("every call was refused")
