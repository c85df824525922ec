"""Each library asks for a statement through 9999-12-31, a common way to say "no end". Does that mean the present in all
of them?

With --control the day is 2200-12-31.
"""

from driver import Driver
from lab import Lab, broken, holds, transfer
from steps import CONTROL
from with_libraries import attempt, connect, each_library

THROUGH = f"{2200 if CONTROL else 9999}-12-31T00:00:00Z"


async def case(driver: Driver) -> object:
    await connect(driver, [lab.node(1)["grpc"]])
    entries = await attempt(driver, "statement", account=2, through=THROUGH)
    return entries if isinstance(entries, str) else [entry["id"] for entry in entries]


with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/transfers", transfer("paid", 1, 2, 5))
    print("HTTP:", lab.call(f"/v1/accounts/2/entries?through={THROUGH}")[0])
    statements = each_library(case)
if wrong := {name: it for name, it in statements.items() if it != ["paid"]}:
    broken(f"a `through` that is far ahead did not mean the present: {wrong}")
holds("each library gave the statement")
