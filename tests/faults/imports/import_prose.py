"""A transfer's metadata is prose, as the command line, gRPC and the libraries allow. Its export is imported.

gRPC must give the same text in both clusters. --control uses JSON.
"""

import json

import wire
from carrying import export, load
from lab import broken, holds, undecided
from steps import CONTROL, grpc, small_lab
from wire import field

TEXT = b'{"note":"rent"}' if CONTROL else b'Rent for "Rose Cottage"'

with small_lab() as old, small_lab() as new:
    old.open([1, 2], allow_negative=True)
    done = old.cli("transfer send", "--id", "rent", "--metadata", TEXT.decode(), "1=-900", "2=900")
    if done.returncode or load(new, export(old)):
        undecided(f"the set-up failed: {done.stderr}")
    before, after = (grpc(lab, "Ledger/GetTransfer", field(1, 1) + field(2, b"rent")) for lab in (old, new))
    if wire.blob(TEXT) not in before:
        undecided("the old cluster does not give the text")
    if wire.blob(TEXT) not in after:
        quoted = json.dumps(TEXT.decode())
        broken(f"{TEXT.decode()} has become {quoted if wire.blob(quoted.encode()) in after else repr(after)}")
    holds("the metadata is as it was sent")
