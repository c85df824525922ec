"""An export for import must be whole, or be refused. A tenant's auditor gets one that lacks deposits from outside.

--control exports with an auditor that is not confined.
"""

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL

FLAGS = "--secure", "--nodes", 3, "--zones", 3, "--memory-mib", 256
FORBIDDEN = 6

with Lab(*FLAGS) as old, Lab(*FLAGS) as new:
    old.open([1], allow_negative=True)
    old.open([1000, 1001])
    old.ok("/v1/transfers", transfer("deposit", 1, 1000, 500))
    made = old.cli("token create", "books", "--role", "auditor", *([] if CONTROL else ["--accounts", "1000-1999"]))
    token = max(made.stdout.split(), key=len, default="")
    if not until(lambda: old.call("/v1/accounts/1000", role=token)[0] == 200, 10):
        undecided(f"no token: {made.stderr[-200:]}")

    exported = old.cli("export", "--token", token)
    if exported.returncode == FORBIDDEN and not CONTROL:
        holds("the export was refused")
    if exported.returncode:
        undecided(exported.stderr)
    with open(ledger := f"{old.dir}/ledger.jsonl", "w") as file:
        file.write(exported.stdout)
    if (imported := new.cli("import", ledger)).returncode:
        undecided(imported.stderr)
    if (balance := new.ok("/v1/accounts/1000")["balance"]) != "500":
        broken(f"both commands exit with 0 ({imported.stdout.strip()}), and account 1000 has {balance} of 500")
    holds("the balance came over")
