"""A tenant is given more accounts, as docs/operators/security.md says. Its feed's last events are then repeated, and
must have the ids that they had, or a receiver that drops repeats by id books them twice.

With --control the new token has the old span.
"""

import re
from functools import partial

from lab import Lab, transfer, undecided
from sinks import SMALL, Event, Feeder, Receiver, eventually
from steps import CONTROL, conclude


def token(name: str, span: str) -> str:
    return str(lab.ok("/v1/admin/tokens", {"name": name, "role": "auditor", "accounts": span})["token"])


def booked(events: list[Event]) -> int:
    """What a receiver that drops repeats by id makes of account 100."""
    once = {event["event_id"]: event for event in events}.values()
    lines = [line for event in once for line in event.get("legs", [event])]
    return sum(int(line.get("amount", 0)) for line in lines if line.get("account") == "100")


faults: list[str] = []
with Lab(*SMALL, "--secure") as lab:
    lab.open([1, 2, 100, 150], allow_negative=True)
    narrow, wide = token("narrow", "100-149"), token("wide", "100-149" if CONTROL else "100-199")
    legs = [{"account": account, "amount": amount} for account, amount in [(1, -1), (100, -30), (150, -9), (2, 40)]]
    # The payer is an outsider, and then the tenant, which comes to see the whole. The entry comes to have its transfer.
    payments = [
        ([], {"id": "fees", "legs": legs}, -30),
        ([], transfer("rent", 100, 150, 7), -37),
        (["--entries"], transfer("gift", 150, 100, 500), 463),
    ]
    for flags, payment, wanted in payments:
        sink, name = Receiver(), str(payment["id"])
        Feeder(lab, sink.url, name, "--once", *flags, token=narrow).ends()
        # The receiver stores the event, but its answer is lost. A crash within a second of the event does the same.
        sink.answer = lambda _: 0
        with Feeder(lab, sink.url, name, *flags, token=narrow):
            lab.ok("/v1/transfers", payment)
            eventually(partial(sink.has, name), "nothing arrived")
        sink.answer = lambda _: 204
        refused = Feeder(lab, sink.url, name, "--once", *flags, token=wide)
        refused.process.wait()
        cursor = re.findall(r"--cursor (\w+)", refused.said()) or undecided(refused.said())
        Feeder(lab, sink.url, f"{name}-new", "--once", *flags, "--cursor", cursor[-1], token=wide).ends()
        if booked(sink.arrivals) != wanted:
            ids = {it["event_id"] for it in sink.arrivals if it.get("id") == payment["id"]}
            faults.append(f"{flags}: account 100 is booked as {booked(sink.arrivals)}, not {wanted}, by the ids {ids}")
conclude(faults, "each payment was booked once")
