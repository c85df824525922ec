"""A cluster's own `export` has an atomic batch that spends an earlier top-up. It must go in.

--control sends the batch as an ordered one.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

ONE_NODE = "--nodes", 1, "--zones", 1, "--memory-mib", 256

with Lab(*ONE_NODE) as old, Lab(*ONE_NODE) as new:
    old.open([1], allow_negative=True)
    old.open([2, 3])
    for account in 2, 3:
        old.ok("/v1/transfers", transfer(f"top-up-{account}", 1, account, 100))
    batch = [transfer("a", 2, 1, 31), transfer("b", 3, 2, 44)]
    old.ok("/v1/transfers/batch", {"mode": "ordered" if CONTROL else "atomic", "transfers": batch})
    if (feed := old.cli("export")).returncode:
        undecided(feed.stderr)
    with open(f"{new.dir}/ledger.jsonl", "w") as file:
        file.write(feed.stdout)
    first, second = (new.cli("import", file.name) for _ in range(2))
    if first.returncode:
        broken(f"{first.stderr.strip()}. Run again: {(second.stdout + second.stderr).strip()}")
    holds(first.stdout.strip())
