"""An account was opened with a credit limit of 1,000. Each library then opens it with a limit of 0. Is that an
`id_conflict`, as over HTTP?

With --control the second limit is 1.
"""

from driver import Driver
from lab import Lab, broken, holds, undecided
from steps import CONTROL
from with_libraries import attempt, connect, each_library

LIMIT = 1 if CONTROL else 0


async def case(driver: Driver) -> object:
    await connect(driver, [lab.node(1)["grpc"]])
    return (
        await attempt(driver, "openAccount", account=7, currency="USD", allowNegative=False, creditLimit=LIMIT)
        or "success"
    )


with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.ok("/v1/accounts", {"id": 7, "credit_limit": 1000})
    if lab.call("/v1/accounts", {"id": 7, "credit_limit": LIMIT})[1].get("code") != "id_conflict":
        undecided("HTTP sees no conflict either")
    answers = each_library(case)
if wrong := [name for name, it in answers.items() if it == "success"]:
    broken(
        f"{' and '.join(wrong)} said that the account is open with a limit of {LIMIT}, and it may be overdrawn by 1,000"
    )
holds("each library reported the conflict")
