"""Accounts with very many holds."""

import contextlib
import time

from lab import Lab, undecided
from wire import Connection, field, unvar

SHOP, BATCH = 100, 1000


def hold(id: bytes, pool: int, lasts_ms: int) -> bytes:
    """A stream's request for a hold of 1, whose legs of -1 and 1 are in zigzag."""
    legs = field(2, field(1, pool) + field(2, 1)) + field(2, field(1, SHOP) + field(2, 2))
    return field(1, field(8, field(1, id) + legs + field(3, lasts_ms)))


def count_answers(message: bytes) -> int:
    count = at = 0
    while at < len(message):
        size, at = unvar(message, at + 1)
        count, at = count + 1, at + size
    return count


def fill(lab: Lab, pool: int, count: int) -> None:
    """Places the holds `0` to `count - 1` for a day, in whole thousands, and one more that expires at once."""
    batches = [[hold(b"%d" % (at + n), pool, 86_400_000) for n in range(BATCH)] for at in range(0, count, BATCH)]
    with contextlib.closing(Connection(lab)) as link:
        stream = link.open("LedgerStream/Exchange")
        for batch in [*batches, [hold(b"short", pool, 500)]]:
            held, deadline = 0, time.monotonic() + 60
            while held < len(batch):
                link.send(stream, b"".join(batch))
                answered = held = 0
                while answered < len(batch):
                    if time.monotonic() > deadline:
                        undecided("the holds were not placed")
                    link.pump(0.002)
                    for message in link.messages(stream):
                        answered += count_answers(message)
                        held += message.count(field(1, b"held"))
