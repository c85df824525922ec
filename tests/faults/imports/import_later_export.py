"""An export is imported, a hold is extended in the old cluster, and the later export is imported.

The hold must expire when it would have, unless the import refuses. --control imports only the later export.
"""

from carrying import export, load
from lab import broken, holds, transfer, undecided
from steps import CONTROL, small_lab

DAY_MS = 86_400_000
with small_lab() as old, small_lab() as new:
    old.open([1], allow_negative=True)
    old.open([2, 3])
    old.ok("/v1/transfers", transfer("top-up", 1, 2, 500))
    old.ok("/v1/holds", transfer("room", 2, 3, 400, expires_in_ms=2 * DAY_MS))
    if not CONTROL and load(new, export(old)):
        undecided("the first import failed")
    old.ok("/v1/accounts/2/holds/room/adjust", {"id": "stays-on", "expires_in_ms": 14 * DAY_MS})
    if load(new, export(old)):
        if CONTROL:
            undecided("the import failed")
        else:
            holds("the second import was refused")
    wanted, got = (int(lab.ok("/v1/accounts/2/holds/room")["expires_at"]) for lab in (old, new))
    if abs(wanted - got) > 60e9:
        broken(f"all changes are said to be in, but the hold expires {(wanted - got) / 86_400e9:.1f} days early")
    holds("the hold expires when it would have")
