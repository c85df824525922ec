"""Release 0.1.0 declined an atomic batch, whose second transfer has another payer and debits two accounts.

After the upgrade, the cluster's own export must import. With --control the batch's transfers have one payer.
"""

import lab as labs
from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must, old_binary

PAYER = 1 if CONTROL else 2
SPLIT = [{"account": account, "amount": amount} for account, amount in ((PAYER, -5), (5, -50), (9, 55))]
BATCH = {"mode": "atomic", "transfers": [transfer("fee", 1, 9, 1), {"id": "split", "legs": SPLIT}]}

new, labs.BINARY = labs.BINARY, old_binary()
with Lab("--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([1, 2, 9], allow_negative=True)
    lab.open([5])
    if lab.ok("/v1/transfers/batch", BATCH)["results"][1].get("status") != "declined":
        undecided("the batch was not declined")
    lab.ok("/v1/accounts/1/freeze", {"id": "freeze"})
    lab.ok("/v1/accounts/1/unfreeze", {"id": "thaw"})
    lab.ok("/v1/transfers", transfer("later", 1, 5, 100))
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    with Lab("--nodes", 1, "--memory-mib", 256) as target:
        with open(export := f"{target.dir}/export.jsonl", "w") as file:
            file.write(lab.cli("export").stdout)
        tries = [target.cli("import", export) for _ in range(3)]
        if any(it.returncode for it in tries):
            balance = target.call("/v1/accounts/5")[1].get("balance")
            broken(
                f"three imports exit with {[it.returncode for it in tries]}, and account 5 has {balance} of its 100: "
                f"{tries[0].stderr.splitlines()[-1:]}"
            )
        holds("the export was imported")
