"""A cluster's own export, untouched, must be importable into an empty cluster.

dispute    A dispute is voided, and another payee then refunds the same payer. --control refunds the other payer.
captures   A hold with 12 KiB of metadata has 200 captures. --control gives it short metadata.
"""

import sys

from carrying import export, legs, load
from lab import broken, holds, transfer, undecided
from steps import CONTROL, small_lab

with small_lab() as old, small_lab() as new:
    old.open([1, 2], allow_negative=True)
    old.open([3, 4])
    if "dispute" in sys.argv:
        order = {"payer": 1, "id": "order"}
        old.ok("/v1/transfers", {"id": "order", "legs": legs((1, -50), (2, -50), (3, 50), (4, 50))})
        old.ok("/v1/holds", transfer("dispute", 3, 1, 50, reverses=order, expires_in_ms=86_400_000))
        old.ok("/v1/accounts/3/metadata", {"id": "note", "metadata": {"disputes": 1}})
        old.ok("/v1/accounts/3/holds/dispute/void", {})
        old.ok("/v1/transfers", transfer("refund", 4, 2 if CONTROL else 1, 50, reverses=order))
    else:
        metadata = {"basket": "x" * (10 if CONTROL else 12 << 10)}
        old.ok("/v1/holds", transfer("order", 1, 3, 200, metadata=metadata, expires_in_ms=86_400_000))
        for parcel in range(200):
            old.ok("/v1/accounts/1/holds/order/capture", {"id": f"parcel-{parcel}", "amount": 1, "final": False})
    code = load(new, export(old))
    if code == 2:
        broken("the import is declined at a change that the old cluster committed")
    if code:
        undecided("the import failed")
    else:
        holds("the export was imported")
