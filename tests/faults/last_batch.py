"""Three of five nodes commit a payment alone, and lose power at once. Each log is then zeroed from that payment on. It needs root.

    log       in the log alone                          nothing is lost
    mirror    in its mirror too                         the cluster refuses, and says why
    marker    in both, and the manifest has gone        the cluster refuses, and says why
"""
import glob

import log_files
from rig import *

(PART,) = sys.argv[1:]
TEXT = "the last payment"


def zero_the_end(path: str, place: int) -> None:
    with open(path, "r+b") as file:
        file.seek(place)
        file.write(bytes(os.path.getsize(path) - place))


def balance():
    status, reply = rig[4].call("/v1/accounts/2")
    return reply["balance"] if status == 200 else None


with Rig() as rig:
    rig.found()
    Books(rig, accounts=2, ranges=1)
    holders = rig.all[:3]
    rig[4].kill(), rig[5].kill()
    rig.ok("/v1/transfers", transfer("first", 1, 2, 1))
    rig.ok("/v1/transfers", transfer("last", 1, 2, 1, metadata=TEXT))
    rig.cut(holders)
    for node in holders:
        log = f"{node.data}/store/log"
        path, place = log_files.find(f"{node.data}/store", TEXT) or undecided(f"the payment is not in the log of node {node.id}")
        zero_the_end(path, place)
        if PART != "log":
            zero_the_end(log_files.mirror_of(path), place)
        for path in glob.glob(f"{log}/SEGMENTS*") if PART == "marker" else ():
            os.remove(path)
    for node in rig.all:
        node.start()

    if PART == "log":
        if str(found := until(balance, 120)) != "2":
            broken(f"the balance is {found}, and not 2")
        if any(node.set_aside for node in rig.all):
            broken("a log was set aside")
        holds("no payment was lost")
    if (found := until(balance, 15)) is not None:
        broken(f"a balance of {found} was served by stores that have forgotten")
    if not until(lambda: "A lost majority" in str(rig[1].call("/readyz")[1]), 60):
        broken(f"it does not say why: {rig[1].call('/readyz')}")
    holds("the cluster refuses, and says why")
