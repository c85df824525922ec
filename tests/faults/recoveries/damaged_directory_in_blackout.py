"""After a blackout an empty node stands in for one machine, and the node that wins the directory's election has one
bad bit in the directory's rows. The other three have sound disks, so this is within the fault model.

--control      No bit is flipped.
--no-stand-in  A second control: the bit is flipped, and no node is emptied.
"""

import glob
import signal
import sys
import time

from lab import broken, holds, undecided, until
from rig import Books, Node, Rig
from steps import CONTROL

HAS_STAND_IN = "--no-stand-in" not in sys.argv
HAS_PAGES = b"nameblocks"  # The end of the property that names a table file's column family.
TRIES = 1 if CONTROL or not HAS_STAND_IN else 4
SPARED_BYTES = 24 << 10  # A start repairs the end of a file from its spare.


def spoil_directory(node: Node, address: str) -> bool:
    """Flips one bit in the directory's row for the member with this address."""
    for path in sorted(glob.glob(f"{node.data}/store/engine/*.sst"), reverse=True):
        with open(path, "r+b") as file:
            contents = file.read()
            place = contents.find(address.encode(), 0, max(0, len(contents) - SPARED_BYTES))
            if HAS_PAGES in contents and place >= 0:
                file.seek(place)
                file.write(bytes([contents[place] ^ (not CONTROL)]))
                return True
    return False


def black_out(rig: Rig, books: Books, number: int) -> None:
    # Each split has the engines flush, and twelve runs are merged into one file.
    for account in range(14):
        books.send([books.new() for _ in range(10)])
        rig.ok("/v1/admin/split", {"account": 1000 * number + account})
        time.sleep(1.1)
    rig.ok("/v1/admin/lease", {"range": 1, "to": 5})
    time.sleep(1)

    # The directory's leader goes down last. It logs the end of its lease, and so should win the next election.
    for node in rig.all[:4]:
        node.process.send_signal(signal.SIGSTOP)
    rig[5].process.terminate()
    time.sleep(0.5)
    for node in rig.all:
        node.power_off()
    # A repair writes the rows to a new file, which may be so small that its spare has all of it.
    if not spoil_directory(rig[5], rig[3].grpc) and "a replica is damaged" not in rig[5].log:
        undecided("the directory's rows were not found")
    if HAS_STAND_IN:
        rig[2].empty()
    for node in rig.all:
        if node is not rig[2]:
            node.start()
    time.sleep(5)  # A stand-in comes later than the machines that only rebooted.
    rig[2].start()


with Rig(5, fs=None) as cluster:
    cluster.found()
    ledger = Books(cluster, accounts=20, ranges=2, padding=2000)

    def serves() -> bool:
        return bool(cluster[1].call("/v1/balances", {"accounts": list(ledger.balances)})[0] == 200)

    for attempt in range(1, TRIES + 1):
        black_out(cluster, ledger, attempt)
        if not until(serves, 40):
            if not all(node.alive for node in cluster.all):
                undecided("a node has stopped")
            print(*[line for line in cluster[5].log.splitlines() if "is damaged" in line], sep="\n")
            print("node 5 has logged", cluster[5].log.count("a query has met damage"), "failed reads")
            cluster[5].kill()
            cluster[5].start()
            print("after a restart of node 5, the cluster serves:", until(serves, 15))
            broken(
                f"after blackout {attempt} all five were up for 40 s, three on sound disks, "
                "and no account could be read"
            )
        if not cluster.ready(60) or ledger.wrong():
            broken("the cluster did not come back with every commit")
    holds(f"the cluster came back with every commit, {TRIES} of {TRIES} times")
