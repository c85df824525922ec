"""Three regions are 280 ms apart. Nothing fails, and no operator acts.

Placement brings the leases to one region. Each range should then commit in one round trip.
The control has the regions 150 ms apart.
"""

import time

from lab import Lab, broken, holds, undecided
from payers import CONTROL, Payers

ROUND_TRIP = "150ms" if CONTROL else "280ms"
SETTLING, WATCHING, STALL = 30, 40, 2.5

with Lab("--memory-mib", 256, "--region", "1,2", "--region", "3,4", "--region", "5") as lab:
    with Payers(lab, ranges=15, gateway=1) as payers:
        for near, far in ("1,2", "3,4,5"), ("3,4", "5"):
            if lab.cli("lab distance", near, far, ROUND_TRIP).returncode:
                undecided("the distance was not set")
        time.sleep(SETTLING)
        since = time.monotonic()
        time.sleep(WATCHING)
    stalls = payers.stalls(since, STALL)
    stuck = [it for it in stalls.values() if len(it) >= 4]
    unfinished = sum("Lease(" in line for line in lab.log_lines("a change did not finish"))
    failed = sum(bool(payment.error) for it in stalls.values() for payment in it)
    if stuck and not unfinished:
        undecided("ranges stalled, but no move of a lease failed")
    if stuck:
        worst = min(WATCHING, max(sum(payment.took for payment in it) for it in stuck))
        broken(
            f"{SETTLING} s on, {len(stuck)} of {len(stalls)} ranges still stalled again and again, one for "
            f"{worst:.0f} of "
            f"{WATCHING} s; {failed} payments failed, and {unfinished} moves of leases did not finish"
        )
    holds(f"no range stalled again and again at {ROUND_TRIP}; {failed} payments failed")
