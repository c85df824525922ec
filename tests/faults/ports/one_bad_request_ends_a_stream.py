"""A request on a stream must fail alone. The second of three has an id in Latin-1, or with --control in UTF-8."""

from lab import Lab, broken, holds, undecided, until
from steps import CONTROL, encoded_transfer
from wire import Connection, field

with Lab("--nodes", "1", "--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    ids = b"first", "caf\xe9".encode("utf-8" if CONTROL else "latin-1"), b"third"
    link = Connection(lab)
    stream = link.open("LedgerStream/Exchange")
    link.send(
        stream,
        b"".join(field(1, field(1, tag) + field(2, encoded_transfer(id))) for tag, id in enumerate(ids, 1)),
        end=True,
    )
    if not until(lambda: link.pump(0.05) or stream in link.ended, 20):
        undecided("the stream did not end")
    receipts = b"".join(link.messages(stream)).count(b"committed")
    if not receipts:
        undecided("not even the first request committed")
    if receipts == 1:
        broken("the stream ended at the bad request, and the sound one after it got no answer")
    holds(f"{receipts} requests committed")
