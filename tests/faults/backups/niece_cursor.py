"""A consumer that does what `history_changed` tells it must end with the changes of the cluster that it follows.

As in second_restore_cursor.py, but the consumer's last page at the first restore is full, and the second restore is
itself restored before the consumer comes back. Each cluster is stopped before the next is restored.
With --control that page is not full.
"""

import re
import sys

from lab import Lab, broken, holds, transfer, undecided

ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 256


class Consumer:
    def __init__(self) -> None:
        self.cursor = ""
        self.transfers: dict[str, int] = {}

    def poll(self, lab: Lab, limit: int = 1000) -> None:
        status, page = lab.call(f"/v1/changes?cursor={self.cursor}")
        if status == 410:
            print(page["detail"])
            # If the error names no shared cursor, the consumer begins again.
            advice = re.search(r"Undo those later than (\d+), and go on from the cursor (\w+)", page["detail"])
            shared, self.cursor = advice.groups() if advice else ("0", "")
            self.transfers = {id: at for id, at in self.transfers.items() if at <= int(shared)}
        page = lab.ok(f"/v1/changes?limit={limit}&cursor={self.cursor}")
        self.transfers |= {it["id"]: int(it["timestamp"]) for it in page["changes"] if it["kind"] == "transfer"}
        self.cursor = page["cursor"]


def must(lab: Lab, verb: str, *words: object) -> None:
    if (done := lab.cli(verb, *words)).returncode:
        undecided(f"{verb}: {done.stderr[-300:]}")


with Lab(*ONE_NODE) as original, Lab(*ONE_NODE) as first, Lab(*ONE_NODE) as second, Lab(*ONE_NODE) as third:
    consumer, place = Consumer(), f"{original.dir}/backup"
    original.open([1, 2], allow_negative=True)
    early = original.ok("/v1/transfers", transfer("early", 1, 2, 1))["timestamp"]
    for n in range(10):
        original.ok("/v1/transfers", transfer(f"late-{n}", 1, 2, 100))
    consumer.poll(original)
    must(original, "backup", "--to", place)
    must(original, "lab down")

    must(first, "restore", "--from", place, "--at", early, "--allow-no-keys")
    first.ok("/v1/transfers", transfer("between", 1, 2, 5))
    consumer.poll(first, 1000 if "--control" in sys.argv else 1)
    must(first, "lab down")

    must(second, "restore", "--from", place)
    must(second, "backup", "--to", f"{second.dir}/backup")
    must(second, "lab down")
    must(third, "restore", "--from", f"{second.dir}/backup")
    consumer.poll(third)
    fresh = Consumer()
    fresh.poll(third)
    if consumer.transfers != fresh.transfers:
        broken(f"the consumer is caught up with {len(consumer.transfers)} of {len(fresh.transfers)} transfers")
    holds("the consumer has the cluster's transfers")
