"""Legs whose amount is None, as from `order.get("amount")`, go to the Python library. Is each call `invalid`?

With --control the amount is a string, which is of the wrong type too.
"""

from driver import Driver
from lab import Lab, broken, holds, transfer
from steps import CONTROL, Json
from with_libraries import attempt, connect, each_library, leg

AMOUNT = "500" if CONTROL else None


async def case(driver: Driver) -> object:
    await connect(driver, [lab.node(1)["grpc"]])
    legs, me, taken = [leg(1, AMOUNT), leg(2, AMOUNT)], driver.name, []
    lab.ok("/v1/holds", transfer(f"{me}-room", 1, 2, 500, expires_in_ms=600_000))
    calls: list[tuple[str, Json, str]] = [
        ("transfer", {"transfer": {"id": me, "legs": legs}}, f"transfers/{me}"),
        ("placeHold", {"transfer": {"id": f"{me}-card", "legs": legs}, "lifetimeMs": 600_000}, f"holds/{me}-card"),
        ("adjustHold", {"payer": 1, "hold": f"{me}-room", "id": "a", "legs": legs}, f"holds/{me}-room"),
    ]
    for call, arguments, path in calls:
        if await attempt(driver, call, **arguments) != "invalid":
            found = lab.ok(f"/v1/accounts/1/{path}")
            taken.append(f"{call} left it {found['status']}, with {[it['amount'] for it in found['legs']]}")
    return taken


with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 2], allow_negative=True)
    taken = each_library(case, ["python", "python-async"])
if any(taken.values()):
    broken(f"an amount of {AMOUNT!r} was sent as zero: {'; '.join(max(taken.values()))}")
holds("each call was invalid")
