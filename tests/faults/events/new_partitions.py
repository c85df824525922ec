"""One partition has taken its share of a batch, and another has not. Partitions are then added. The first arrivals must
still be in order within each partition, and later events must come to use the new one.

The batch stops at an event that is too large, which is then skipped. With --control, no partition is added.
"""

import itertools
import re

from lab import Lab, holds, transfer, undecided
from sinks import SMALL, Feeder, Kafka, changes, eventually, expect, pay_many, without
from steps import CONTROL

COUNT, ROUNDS = 2 if CONTROL else 3, itertools.count()


def uses_all_partitions() -> bool:
    pay_many(lab, f"later{next(ROUNDS)}-", 19)
    Feeder(lab, to, "warehouse", "--once").ends()
    return len({partition for partition, _ in kafka.records("ledger")}) == COUNT


with Kafka() as kafka, Lab(*SMALL) as lab:
    lab.open(range(1, 21), allow_negative=True)
    to = kafka.create("ledger", 2, "max.message.bytes=10000")
    Feeder(lab, to, "warehouse", "--once").ends()
    # These share a timestamp, so no page ends among them.
    batch = [transfer(f"p{n}", n % 19 + 1, 20, 5) for n in range(38)]
    large = transfer("large", 1, 2, 5, metadata={"text": "x" * 12_000})
    lab.ok("/v1/transfers/batch", {"transfers": [large, *batch], "mode": "atomic"})
    (id,) = re.findall(r"with --skip (\S+)", Feeder(lab, to, "warehouse", "--once").ends(1, "MessageTooLarge"))
    if not CONTROL:
        kafka.run("Topics", kafka.brokers, "grow", "ledger", COUNT)
    if (count := len(kafka.records("ledger"))) <= 20:
        undecided(f"no partition has taken its share, since the topic has {count} records")
    Feeder(lab, to, "warehouse", "--once", "--skip", id).ends()
    eventually(uses_all_partitions, "a partition is never used")
    order, arrived = changes(lab), kafka.records("ledger")

ids = [event["event_id"] for _, event in arrived]
expect(len(set(ids)) == len(order) - 1, "not every event arrived")
# Only an event that is in the topic once is sure to be a first arrival.
latest: dict[int, int] = {}
for partition, event in arrived:
    place = order.index(without(event, "event_id"))
    is_late = place < latest.get(partition, 0) and ids.count(event["event_id"]) == 1
    expect(not is_late, f"{event} first arrived behind later events of partition {partition}")
    latest[partition] = max(latest.get(partition, 0), place)
holds("first arrivals are in order in each partition")
