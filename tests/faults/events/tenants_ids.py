"""Payments debit the platform and accounts of two tenants, in a cluster that is new. The events of all three go to one
receiver. No id may stand for two events, and each of the three gets the same ids under any name.

With --control, each payment stays within one span.
"""

from lab import Lab, holds, transfer
from sinks import SMALL, Feeder, Receiver, expect, first_arrivals
from steps import CONTROL
from tenants import add_tenants, trade

with Lab(*SMALL, "--secure") as lab:
    trade(lab, "first", is_shared=not CONTROL)
    if not CONTROL:
        # The first tenant is the payer, and sees all of the capture `inside`.
        legs = [{"account": account, "amount": amount} for account, amount in [(100, -3), (200, -4), (101, 7)]]
        lab.ok("/v1/holds", {"id": "split", "legs": legs, "expires_in_ms": 600_000})
        inside = {"id": "inside", "legs": transfer("", 100, 101, 1)["legs"], "final": False}
        lab.ok("/v1/accounts/100/holds/split/capture", inside)
        lab.ok("/v1/accounts/100/holds/split/capture", {})
    sink, tokens = Receiver(), ["auditor", *add_tenants(lab)]
    for token in tokens:
        Feeder(lab, sink.url, "changes", "--once", token=token).ends()
        Feeder(lab, sink.url, "entries", "--once", "--entries", token=token).ends()
    replay = Receiver()
    for token in tokens:
        Feeder(lab, replay.url, "changes-again", "--once", token=token).ends()
        Feeder(lab, replay.url, "entries-again", "--once", "--entries", token=token).ends()

kept = first_arrivals(sink.arrivals)
expect(len(kept) == len(sink.arrivals), f"only {len(kept)} of {len(sink.arrivals)} events have ids of their own")
expect(replay.arrivals == sink.arrivals, f"a replay has other events or ids: {replay.arrivals}")
fees = [[leg["amount"] for leg in it["legs"]] for it in kept if it["kind"] == "transfer" and it["id"] == "first-fees"]
expect(CONTROL or fees[1:] == [["-30"], ["-70"]], f"a receiver that drops repeated ids has kept {fees}")
holds(f"{len(kept)} events, each under an id of its own")
