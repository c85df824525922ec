"""Three of five nodes are killed, and each then has one bad bit in its log.

The bit is in an entry. With `framing`, it is in the header of the newest file's first batch.
The log's mirror has gone too, unless `mirrored` is given.
"""
import os, shutil, sys

import log_files
from lab import *

HURT = [1, 2, 3]

with Lab("--memory-mib", "512") as lab:
    lab.open([1, 2], allow_negative=True)
    for n in range(20):
        lab.ok("/v1/transfers", transfer(f"t{n:02}", 1, 2, 1, metadata=f"the entry for node {n % 10}."))

    store = lambda node: f"{lab.dir}/data/node{node}/store"

    def has_entry(node):
        """The payments needed only three nodes, so a slow one may lag."""
        return log_files.find(store(node), f"the entry for node {node}.")

    if not until(lambda: all(map(has_entry, HURT)), 60):
        undecided("the entries are not in the logs")
    for node in HURT:
        lab.cli("lab kill", node)
    for node in HURT:
        if "mirrored" not in sys.argv:
            shutil.rmtree(f"{lab.dir}/data/node{node}/store/log/mirror")
        path, place = (log_files.newest(store(node)), 0) if "framing" in sys.argv else has_entry(node)
        with open(path, "r+b") as file:
            contents = file.read()
            file.seek(place)
            file.write(bytes([contents[place] ^ 1]))

    set_aside = lambda: [node for node in HURT if os.path.exists(f"{lab.dir}/data/node{node}/damaged-1")]

    def is_sound():
        for node in HURT:  # As the systemd unit does.
            if not lab.alive(node):
                lab.cli("lab start", node)
        return len(set_aside()) == 3 or lab.cli("status", timeout=60).returncode == 0 and lab.cli("range verify").returncode == 0

    is_back = until(is_sound, 90)
    if len(set_aside()) == 3:
        broken("three of five nodes have set their stores aside, with their votes")
    if not is_back or int(lab.ok("/v1/accounts/2")["balance"]) != 20:
        broken("the cluster did not come back whole")
    holds(f"{len(list(lab.log_lines('a replica is damaged')))} replicas were repaired; stores set aside: {set_aside()}")
