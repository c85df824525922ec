"""A receiver takes one request a second, of any size, and answers others with 429 and no Retry-After.

That is room for 1,000 events a second. The ledger makes 50 a second for a minute. Does the receiver keep up?
With --control, the receiver takes every request.
"""

import time

from lab import Lab, broken, holds, undecided, until
from sinks import SMALL, Event, Feeder, Receiver, changes, pay_many
from steps import CONTROL

last = 0.0
sizes: list[int] = []


def limit(events: list[Event]) -> int:
    global last
    if not CONTROL and time.monotonic() - last < 1:
        return 429
    last = time.monotonic()
    sizes.append(len(events))
    return 200


def arrived() -> int:
    return len({event["event_id"] for event in sink.arrivals})


with Lab(*SMALL) as lab:
    lab.open(range(1, 21), allow_negative=True)
    sink = Receiver()
    sink.answer = limit
    with Feeder(lab, sink.url, "shop") as feeder:
        feeder.says("is new")
        for second in range(60):
            pay_many(lab, f"p{second}-", 50)
            time.sleep(1)
        wanted = len(changes(lab))
        until(lambda: arrived() == wanted, 30)
        if feeder.process.poll() is not None:
            undecided(f"it exited: {feeder.said()[-300:]}")
seen = f"{arrived()} of {wanted} events had arrived 30 s after the last. The last requests had {sizes[-12:]}"
holds(seen) if arrived() == wanted else broken(seen)
