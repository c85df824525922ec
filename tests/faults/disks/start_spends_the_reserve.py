"""A busy node loses power, and its volume is full when it starts again. No program goes on filling it.
docs/operators/full-disk.md says that a full node can be restarted, and goes on with reads and freezes. It needs root.

The cut comes at a moment when the log holds more than its free files will, once the start has taken one. That is an
ordinary state under load. The engine has little to flush.

    start_spends_the_reserve.py [kill] [three]

With `kill` only the process dies. With `three` there are three nodes, whose moments seldom coincide.

--control cuts the power at a moment when the log has enough free files. The volume is just as full.
"""

import glob
import os
import random
import sys
import time
from typing import Any

import log_files
from lab import broken, holds, undecided, until
from rig import Books, Node, Rig, fill
from steps import CONTROL


def log_state(node: Node) -> tuple[float, float]:
    """The MiB that its log's segments hold, and those of its free files but the largest."""
    numbers, number, shift = [], 0, 0
    manifest = log_files.read(f"{node.data}/store/log/SEGMENTS")
    for byte in manifest[4:][: int.from_bytes(manifest[:4], "little")]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number = shift = 0
    rest, held = iter(numbers[2:]), 0
    for _ in range(numbers[1]):
        _, file, _, is_closed = (next(rest) for _ in range(4))
        held += 512 * next(rest) if is_closed else log_files.end(f"{node.data}/store/log/{file:08}.segment")
    free = sorted([512 * (next(rest), next(rest))[1] for _ in range(next(rest))])
    return held / 2**20, sum(free[:-1]) / 2**20


def is_the_moment(node: Node) -> bool:
    held, free = log_state(node)
    return 8 < held < free if CONTROL else 8.5 < free < held - 1 and 14 < held < 22


def await_moment(rig: Rig, books: Books) -> bool:
    while books.acknowledged < 14_000 and books.refused < 5000:
        books.send([books.new() for _ in range(100)])
        if all(map(is_the_moment, rig.all)):
            time.sleep(2)  # The reserve follows the store's size once a second.
            for node in rig.all:
                node.volume.commit_journal()
            if all(map(is_the_moment, rig.all)):
                return True
    return False


def mib(node: Node, pattern: str) -> int:
    total = 0
    for path in glob.glob(f"{node.data}/{pattern}", recursive=True):
        try:
            total += os.path.getsize(path)
        except OSError:
            pass
    return total >> 20


def sizes(rig: Rig) -> str:
    return f"logs {[mib(it, 'store/log/**/*') for it in rig.all]}, reserves {[mib(it, 'reserve') for it in rig.all]}"


def restart_when_full(rig: Rig, books: Books) -> None:
    states = [tuple(round(it) for it in log_state(node)) for node in rig.all]
    if "kill" in sys.argv:
        for node in rig.all:
            node.kill()
    else:
        rig.cut(rig.all)
    for node in rig.all:
        fill(node.volume.path)
    before = sizes(rig)
    for node in rig.all:
        node.start()

    def read() -> Any:
        return random.choice(rig.all).call("/v1/balances", {"accounts": list(books.balances)})

    def freeze() -> Any:
        return random.choice(rig.all).call("/v1/accounts/1/freeze", {"id": "fraud"})

    is_served = until(lambda: read()[0] == 200, 40)
    time.sleep(3)
    is_served = is_served and until(lambda: freeze()[0] == 200, 15)
    story = f"In MiB, before the start: {before}, held and free {states}. After it: {sizes(rig)}"
    if not is_served:
        ready, alive = sum(it.ready() for it in rig.all), sum(it.alive for it in rig.all)
        broken(
            f"a read gets {read()[0]}, a freeze {freeze()[0]}, and {ready} nodes are ready, of {alive} "
            f"that run. {story}"
        )
    holds(f"reads and a freeze went on. {story}")


for _ in range(8):
    with Rig(3 if "three" in sys.argv else 1, mib=400, memory_mib=1024) as rig:
        rig.found()
        books = Books(rig, padding=4000)
        if await_moment(rig, books):
            restart_when_full(rig, books)
undecided("the moment did not come")
