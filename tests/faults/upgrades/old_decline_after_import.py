"""After the upgrade, a decline of 0.1.0 has its id under both debited accounts. An import must keep that.

With --control the present release stores the decline.
"""

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must, old_binary

NEW, FLAGS = labs.BINARY, ("--nodes", 1, "--zones", 1, "--memory-mib", 256)
labs.BINARY = NEW if CONTROL else old_binary()
LEGS = [{"account": account, "amount": amount} for account, amount in ((1, -5), (2, -5), (3, 10))]
with Lab(*FLAGS) as old:
    old.open([1, 3])
    old.open([2], allow_negative=True)
    if old.call("/v1/transfers", {"id": "split", "legs": LEGS})[1].get("status") != "declined":
        undecided("the transfer was not declined")
    # These stand for a long history, whose import outlasts the new cluster's own scan of its books.
    for number in range(400):
        old.ok(f"/v1/accounts/3/{'unfreeze' if number % 2 else 'freeze'}", {"id": f"change-{number}"})
    old.cli("lab down")
    labs.BINARY = NEW
    must(old, "lab up")
    until(lambda: old.call("/v1/accounts/2/transfers/split")[0] == 200, 60)
    if old.call("/v1/transfers", transfer("split", 2, 3, 10))[0] != 409:
        undecided("the id is free in the old books")
    with open(path := f"{old.dir}/ledger.jsonl", "w") as file:
        file.write(old.cli("export").stdout)
    with Lab(*FLAGS) as new:
        must(new, "import", path)
        until(lambda: new.call("/v1/accounts/2/transfers/split")[0] == 200, 15)
        reply = new.call("/v1/transfers", transfer("split", 2, 3, 10))[1]
        if reply.get("code") != "id_conflict":
            broken(f"a request that was an id_conflict in the old cluster gets {reply} in the new one")
        holds("the id is taken under both accounts")
