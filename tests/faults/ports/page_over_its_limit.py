"""Outside a gap, a page of the feed must have at most `limit` changes, even amid an ordered batch.

--control sends the transfers one by one.
"""

from lab import Lab, broken, holds, transfer
from steps import CONTROL

LIMIT = 10

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    lab.open([1, 2], allow_negative=True)
    transfers = [transfer(f"t{number}", 1, 2, 1) for number in range(50)]
    for batch in [[it] for it in transfers] if CONTROL else [transfers]:
        lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": batch})
    count = len(lab.ok(f"/v1/changes?limit={LIMIT}")["changes"])

(broken if count > LIMIT else holds)(f"with a limit of {LIMIT}, the page had {count} changes")
