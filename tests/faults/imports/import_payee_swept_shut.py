"""A cluster's own export must import whole, though a hold was lowered after its payee was closed with `sweep_to`.

--control closes the payee without `sweep_to`.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256

with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1], allow_negative=True)
    old.open([2, 3])
    old.ok("/v1/transfers", transfer("top-up", 1, 2, 500))
    old.ok("/v1/holds", transfer("order", 2, 3, 100, expires_in_ms=3_600_000))
    old.ok("/v1/accounts/3/close", {"id": "leaving"} if CONTROL else {"id": "leaving", "sweep_to": 1})
    old.ok("/v1/accounts/2/holds/order/adjust", transfer("less", 2, 3, 40))
    old.ok("/v1/transfers", transfer("wages", 1, 2, 1000))
    if (exported := old.cli("export")).returncode:
        undecided(exported.stderr)
    with open(path := f"{old.dir}/ledger.jsonl", "w") as file:
        file.write(exported.stdout)

    runs = [new.cli("import", path) for _ in range(2)]
    was, now = (lab.ok("/v1/accounts/2")["balance"] for lab in (old, new))
    first, second = (int(lab.ok("/v1/accounts/2/holds/order")["expires_at"]) for lab in (old, new))
    if runs[-1].returncode or was != now or abs(second - first) > 10e9:
        broken(
            f"two imports exit with {[run.returncode for run in runs]}, the payer has {now} of {was}, and the hold "
            f"lasts {(second - first) / 3600e9:.0f} hours too long: {runs[-1].stderr.strip()[-200:]}"
        )
    holds("all was imported")
