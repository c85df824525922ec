"""An account is opened after the last backup. The restored cluster is asked for it, by name, at a moment in the gap.

That must be `history_changed`, and not "no such account". --control asks by number.
"""

from lab import broken, holds, undecided
from steps import CONTROL, small_lab

with small_lab() as old, small_lab() as new:
    old.ok("/v1/accounts", {"id": 1, "name": "customer/alice"})
    if old.cli("backup", "--to", f"{old.dir}/backups").returncode:
        undecided("no backup")
    old.ok("/v1/accounts", {"id": 2, "name": "customer/bob"})
    at = old.ok("/v1/audits", {})["timestamp"]
    path = f"/v1/accounts/2?at={at}" if CONTROL else f"/v1/accounts?name=customer/bob&at={at}"
    print("the old cluster:", old.ok(path))
    old.cli("lab down")
    if new.cli("restore", "--from", f"{old.dir}/backups").returncode:
        undecided("no restore")
    status, reply = new.call(path)
    print("the restored cluster:", reply)
    if status == 404:
        broken("one timestamp has two answers: the account existed, and no account had that name")
    if status == 410:
        holds("the read is refused")
    else:
        undecided(f"status {status}")
