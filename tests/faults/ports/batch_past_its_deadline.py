"""A large batch with a gRPC deadline of 1 s, while its range has no majority. The answer must come by the deadline.

--control sends 1,000 transfers in place of 65,536.
"""

import signal
import time

from lab import Lab, broken, holds, undecided
from steps import CONTROL
from wire import Connection, field

COUNT, DEADLINE = 1000 if CONTROL else 65_536, 1.0
LEGS = field(2, field(1, 1) + field(2, 1)) + field(2, field(1, 2) + field(2, 2))  # In zigzag, -1 and 1.

with Lab("--nodes", "3", "--memory-mib", "1024") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.signal(signal.SIGKILL, 2, 3)
    time.sleep(2)
    link, took = Connection(lab), []
    link.headers.append(("grpc-timeout", f"{int(DEADLINE * 1000)}m"))
    for round in range(5):
        batch = b"".join(field(1, field(1, b"%d-%d" % (round, number)) + LEGS) for number in range(COUNT))
        stream, began = link.open("Ledger/CreateTransfers"), time.monotonic()
        link.send(stream, batch, end=True)
        while not link.data[stream] and stream not in link.ended and time.monotonic() < began + 20:
            link.pump(0.002)
        took.append(time.monotonic() - began)  # To its first byte.
        while stream not in link.ended and time.monotonic() < began + 20:
            link.pump(0.01)
        if not link.data[stream]:
            undecided("the batch got no results")
    print("seconds to the first byte:", " ".join(f"{it:.2f}" for it in took))
    if min(took) > DEADLINE:
        broken("every answer began after its deadline, so the caller cannot learn that nothing was sent")
    holds("the answer came in time")
