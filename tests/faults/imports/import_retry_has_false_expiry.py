"""After an import of `export`, the retry of a hold or an adjustment must give its first expiry.

A hold of an hour, or with `brief` of ten minutes, is placed and lowered.
Both requests are sent again to the new cluster.
--control gives the hold 60 days, which is more than the import's provisional life.
"""

from lab import Lab, transfer, undecided
from steps import CONTROL, PART, conclude, must

FLAGS = "--nodes", 3, "--zones", 3, "--memory-mib", 256
MINUTES = 60 * 24 * 60 if CONTROL else 10 if PART == "brief" else 60
REQUESTS = {
    "/v1/holds": transfer("order", 1, 2, 100, expires_in_ms=MINUTES * 60_000),
    "/v1/accounts/1/holds/order/adjust": transfer("less", 1, 2, 40),
}

with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1, 2], allow_negative=True)
    first = {path: int(old.ok(path, body)["expires_at"]) for path, body in REQUESTS.items()}
    if (exported := old.cli("export")).returncode:
        undecided(exported.stderr)
    with open(ledger := f"{old.dir}/ledger.jsonl", "w") as file:
        file.write(exported.stdout)
    must(new, "import", ledger)

    real, faults = int(new.ok("/v1/accounts/1/holds/order")["expires_at"]), []
    for path, body in REQUESTS.items():
        said = int(new.ok(path, body)["expires_at"])
        if abs(said - first[path]) > 10e9:
            faults.append(f"the retry of {path} says that the hold lasts {(said - real) / 3600e9:.0f} hours too long")
    conclude(faults, "both retries gave their first expiry")
