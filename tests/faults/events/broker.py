"""A real broker gets every event under its account's key. One that is too large for its topic stops the delivery."""

import re

from lab import Lab, holds, transfer
from sinks import Feeder, Kafka, changes, expect

with Kafka() as kafka, Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open(range(1, 21), allow_negative=True)
    payments = [transfer(f"p{n}", n % 19 + 1, 20, 5) for n in range(500)]
    lab.ok("/v1/transfers/batch", {"transfers": payments})
    lab.ok("/v1/transfers", transfer("large", 1, 2, 5, metadata={"text": "x" * 12_000}))
    lab.ok("/v1/transfers", transfer("last", 1, 2, 5))

    small = kafka.create("small", 4, "max.message.bytes=10000")
    (id,) = re.findall(r"with --skip (\S+)", Feeder(lab, small, "changes", "--once").ends(1, "MessageTooLarge"))
    Feeder(lab, small, "changes", "--once", "--skip", id).ends()
    kafka.check("small", [it for it in changes(lab) if it.get("id") != "large"], "changes")

    # The broker makes this topic when it is asked for.
    Feeder(lab, f"kafka://{kafka.brokers}/entries", "entries", "--once", "--entries").ends()
    wanted = changes(lab, "--entries")
    expect(len(wanted) == 2 * 502, f"there are {len(wanted)} entries")
    kafka.check("entries", wanted, "entries")
holds("each partition has its accounts' events in order")
