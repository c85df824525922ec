"""One stream places holds on sixteen card pools, at a node of 256 MiB.

It may take its memory and a fifth, and may refuse.
With --control each hold expires after a second, so that the same writes leave few in force.
"""

import argparse
import time

from lab import Lab, broken, holds, undecided
from pools import count_answers
from wire import Connection, field, rss_mib

MEMORY_MIB, POOLS, SHOP, BATCH, WINDOW = 256, 16, 100, 250, 1000
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--holds", type=int, default=2_000_000)
args = parser.parse_args()
LIFE = field(3, 1000 if args.control else 86_400_000)
TERMS = [  # Each pool's legs, of -1 and 1 in zigzag.
    field(2, field(1, pool) + field(2, 1)) + field(2, field(1, SHOP) + field(2, 2)) + LIFE
    for pool in range(1, POOLS + 1)
]


def hold(number: int) -> bytes:
    return field(1, field(8, field(1, b"%08d" % number) + TERMS[number % POOLS]))


with Lab("--nodes", 1, "--zones", 1, "--memory-mib", MEMORY_MIB) as lab:
    lab.open([*range(1, POOLS + 1), SHOP], allow_negative=True)
    link, pid = Connection(lab), lab.node(1)["pid"]
    stream, deadline = link.open("LedgerStream/Exchange"), time.monotonic() + 360
    sent = answered = held = peak = 0
    while held < args.holds and time.monotonic() < deadline:
        if sent - answered < WINDOW:
            link.send(stream, b"".join(map(hold, range(sent, sent + BATCH))))
            sent += BATCH
            peak = max(peak, rss_mib(pid, "RssAnon"))
            if sent % 200_000 == 0:
                print(f"{held} holds: {rss_mib(pid, 'RssAnon')} MiB", flush=True)
        else:
            link.pump(0.002)
        for message in link.messages(stream):
            answered += count_answers(message)
            held += message.count(field(1, b"held"))
    time.sleep(5)
    took = f"after {held} holds the node has {rss_mib(pid, 'RssAnon')} MiB without its code, and had up to {peak}"
    if peak > MEMORY_MIB * 1.2:
        broken(took)
    (holds if held >= args.holds else undecided)(took)
