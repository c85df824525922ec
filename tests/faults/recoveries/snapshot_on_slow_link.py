"""A node on an empty disk must catch up over a slow link. It needs `tc`, and a network namespace of its own.

The verdict rests on bytes and not on time: the link may carry four times the data. --control makes the link quick.
"""

import argparse
import re
import socket

from lab import broken, holds, undecided, until
from rig import Books, Rig, sh

PADDING = 8000
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--control", action="store_true")
parser.add_argument("--mbit", type=int, default=2)
parser.add_argument("--megabytes", type=int, default=6)
parser.add_argument("--ranges", type=int, default=1)
args = parser.parse_args()


def tc(words: str) -> str:
    return str(sh("tc", *words.split()))


def megabytes_carried() -> float:
    return int(re.findall(r"Sent (\d+)", tc("-s class show dev lo classid 1:1"))[0]) / 1e6


if [name for _, name in socket.if_nameindex()] != ["lo"]:
    undecided("links are slowed only in a network namespace of the case's own")

with Rig(3, fs=None, memory_mib=512) as rig:
    rig.found()
    books, node = Books(rig, accounts=20, ranges=args.ranges, padding=PADDING), rig[3]
    while books.acknowledged * PADDING < args.megabytes * 1e6:
        books.send([books.new() for _ in range(50)])
    node.kill()
    node.empty()

    # Lower ids dial higher ones, so all that the last node receives goes to its peer port.
    sh("ip", "link", "set", "lo", "mtu", 1500)
    tc("qdisc add dev lo root handle 1: htb")
    tc(f"class add dev lo parent 1: classid 1:1 htb rate {100 if args.control else args.mbit}mbit")
    tc("qdisc add dev lo parent 1:1 bfifo limit 70000")
    tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {node.peer.split(':')[1]} 0xffff flowid 1:1")
    node.start()

    if not until(lambda: node.ready() or megabytes_carried() > 4 * args.megabytes, 360):
        undecided(f"the node is not ready, and the link has carried only {megabytes_carried():.0f} MB")
    said = f"after the link has carried {megabytes_carried():.0f} MB, for books of {args.megabytes} MB"
    if not node.ready():
        broken(f"the node is not ready {said}")
    holds(f"the node is ready {said}")
