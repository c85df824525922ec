"""A recovery loses a payment. No application has written since, so nothing has been sent again. The recovered cluster
is backed up, as the runbook says to do first. Books that are opened from that must name a moment before the payment.

    restore   A plain backup to a new place, and a restore.
    standby   The supervisor's backups go on in the regular place, and the standby is promoted.
    final     The recovered cluster is handed over by a final backup.

--control leaves node 3 up, so that the recovery loses nothing.
"""

import time

from lab import Lab, broken, holds, transfer, undecided, until
from standbys import ONE, balance, load_once, printed, promote_after_disaster
from steps import CONTROL, PART, must

with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as source, Lab(*ONE) as target:
    place = f"{source.dir}/backups"
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 1))
    time.sleep(1)
    must(source, "backup", "--to", place)
    if PART != "restore":
        load_once(target, place)
    if not CONTROL:
        must(source, "lab stop", 3)
    second = transfer("second", 1, 2, 10)
    paid = until(lambda: source.call("/v1/transfers", second)[1].get("timestamp"), 30) or undecided("no payment")
    time.sleep(1)
    source.signal(9, 1, 2)
    must(source, "lab recover", "--lost", "1,2")
    time.sleep(2)

    if PART == "restore":
        must(source, "backup", "--to", f"{place}-2")
        opened = printed(target, "restore", "--from", f"{place}-2")
    elif PART == "standby":
        must(source, "backup", "--incremental", "--to", place)
        opened = promote_after_disaster(target)
    else:
        must(source, "backup", "--final", "--to", place)
        opened = printed(target, "restore", "--promote")
    if (after := opened["send_again_after"]) and int(paid) > int(after):
        target.ok("/v1/transfers", second)
    if (found := balance(target)) != 11:
        broken(f"the payment of {paid} is missing (11 is {found}): final={opened['final']}, send_again_after={after}")
    holds("nothing is missing")
