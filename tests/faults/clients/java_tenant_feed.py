"""A tenant follows the feed through each library, and names no span. All must give it its own changes, as HTTP does.

With --control it names its span.
"""

from driver import CallFailed, Driver
from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL
from with_libraries import each_library

SPAN = {"firstAccount": 1000, "lastAccount": 1999} if CONTROL else {}
KINDS = ["account_opened", "account_opened", "transfer"]


async def follow(driver: Driver) -> object:
    access = {"tls": True, "ca": lab.info["ca"], "token": tenant}
    await driver.call("connect", addresses=[lab.node(1)["grpc"]], silenceTimeoutMs=3000, **access)
    try:
        return [change["kind"] for change in (await driver.call("changes", untilId="sale", **SPAN))["changes"]]
    except CallFailed as failure:
        return failure.args[0]


with Lab("--secure", "--nodes", "1", "--zones", "1") as lab:
    lab.open([1, 1000, 1001], allow_negative=True)
    tenant = lab.ok("/v1/admin/tokens", {"name": "shop", "role": "app", "accounts": "1000-1999"})["token"]
    lab.ok("/v1/transfers", transfer("sale", 1000, 1001, 5), role=tenant)
    if [change["kind"] for change in lab.ok("/v1/changes", role=tenant)["changes"]] != KINDS:
        undecided("HTTP does not give the tenant its feed either")
    answers = each_library(follow)
if wrong := {name: answer for name, answer in answers.items() if answer != KINDS}:
    broken(f"a tenant cannot follow its own feed: {wrong}")
holds("each library gave the tenant its own changes")
