"""A tenant pays an order. Its books are restored into a cluster without tokens, where the order must not be paid again.

With --control that cluster is secure too.
"""

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

FLAGS = "--nodes", 1, "--memory-mib", 256

with Lab("--secure", *FLAGS) as old, Lab(*["--secure"] * CONTROL, *FLAGS) as new:
    old.open([1000, 1001], allow_negative=True)
    made = old.cli("token create", "shop", "--role", "app", "--accounts", "1000-1999")
    shop = max(made.stdout.split(), key=len, default="")
    if not until(lambda: old.call("/v1/accounts/1000", role=shop)[0] == 200, 10):
        undecided(f"no token for the tenant: {made.stderr[-200:]}")
    old.ok("/v1/transfers", transfer("first", 1000, 1001, 100, reference="order"), role=shop)
    must(old, "backup", "--to", place := f"{old.dir}/backups")
    must(new, "restore", "--from", place)

    again = new.call("/v1/transfers", transfer("second", 1000, 1001, 100, reference="order"))[1]
    if again.get("status") == "committed":
        broken("the order was paid twice")
    if again.get("reason") != "reference_taken":
        undecided(again)
    holds("the reference was still taken")
