"""An application has taken this release's libraries before its cluster, of 2fc6029d (TALLYDB_FORMAT_11), is upgraded.

Are December's statement and a trial balance right, or refused? Do payments go on? With --control the cluster is of
this release.
"""

import lab as labs
from driver import Driver
from lab import broken, holds, transfer
from steps import CONTROL, old_binary
from with_libraries import attempt, connect, each_library, leg

if not CONTROL:
    labs.BINARY = old_binary("2fc6029d", "TALLYDB_FORMAT_11")


async def problems(driver: Driver) -> list[str]:
    await connect(driver, [lab.node(1)["grpc"]])
    found = []
    pages = await attempt(driver, "statementPages", account=2, afterDay="2024-11-30", day="2024-12-31")
    if pages != "invalid" or CONTROL:
        page = pages[0] if isinstance(pages, list) else pages
        got = page["opening"], [entry["id"] for entry in page["entries"]], page["closing"]
        if got != (100, ["refund", "december"], 105):
            found.append(f"December opens at {got[0]}, has {got[1]}, and closes at {got[2]}")
    audit = await attempt(driver, "audit", depth=1)
    if (audit != "invalid" or CONTROL) and len(audit.get("groups") or []) != 2:
        found.append(f"the trial balance is {audit}")
    receipt = await attempt(driver, "transfer", transfer={"id": driver.name, "legs": [leg(1, -1), leg(3, 1)]})
    if isinstance(receipt, str) or receipt.get("decline"):
        found.append(f"a plain payment ended in {receipt}")
    return found


with labs.Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([1, 3], allow_negative=True)
    lab.ok("/v1/accounts", {"id": 2, "name": "wallet/bob"})
    lab.ok("/v1/transfers", transfer("november", 1, 2, 100, effective_at="2024-11-15"))
    lab.ok("/v1/transfers", transfer("december", 1, 2, 7, effective_at="2024-12-15"))
    lab.ok(
        "/v1/transfers", transfer("refund", 2, 1, 2, effective_at="2024-12-16", reverses={"payer": 1, "id": "december"})
    )
    results = each_library(problems)
if wrong := {name: found for name, found in results.items() if found}:
    broken(wrong)
holds("each library gave the right statement and trial balance, or refused them")
