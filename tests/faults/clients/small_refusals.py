"""Calls within every documented limit, on a healthy node. Does each library make them?

atomic    1,000 transfers with 500 bytes of metadata and four tags each. --control leaves the tags out
ordered   1,000 transfers with 800 bytes of metadata each. With --control, 400
feed      a client whose timeout is 1 s follows a feed in which nothing changes for 3 s. With --control, it is 2 s
"""

import asyncio

from driver import DRIVERS, Driver
from lab import Lab, undecided
from steps import CONTROL, PART, Json, conclude
from with_libraries import attempt, connect, each_library, leg


def payment(id: str, **more: object) -> Json:
    return {"id": id, "legs": [leg(1, -1), leg(2, 1)], **more}


def batch(name: str) -> list[Json]:
    size = 500 if PART == "atomic" else 400 if CONTROL else 800
    tags = [64 * letter for letter in "abcd"] if PART == "atomic" and not CONTROL else []
    return [payment(f"{name}-{number}", metadata=size * "x", tags=tags) for number in range(1000)]


async def case(driver: Driver) -> str:
    await connect(driver, [lab.node(1)["grpc"]])
    if PART == "feed":
        now = (await driver.call("account", account=1))["timestamp"]
        following = asyncio.create_task(
            attempt(driver, "changes", since=now, untilId=driver.name, timeoutMs=2000 if CONTROL else 1000)
        )
        await asyncio.sleep(3)
        await driver.call("transfer", transfer=payment(driver.name))
        answer = await following
    else:
        answer = await attempt(
            driver, "transferAtomically" if PART == "atomic" else "transferInOrder", transfers=batch(driver.name)
        )
    return answer if isinstance(answer, str) else "answered"


with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 2], allow_negative=True)
    if PART != "feed":
        results = lab.ok("/v1/transfers/batch", {"mode": PART, "transfers": batch("http")})["results"]
        if any(it["status"] != "committed" for it in results):
            undecided("HTTP does not take the batch either")
    # Go's driver has one deadline for the whole feed, and not one for each page.
    answers = each_library(case, [name for name in DRIVERS if PART != "feed" or name != "go"])
conclude((f"{name}: {said}" for name, said in answers.items() if said != "answered"), "each library made the call")
