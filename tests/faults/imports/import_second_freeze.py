"""A file freezes an account, unfreezes it, and freezes it again under the first freeze's id.

The import must stop, or leave the account frozen. --control gives the second freeze an id of its own.
"""

import json

from lab import Lab, broken, holds
from steps import CONTROL

CHANGES = [
    ("account_opened", None),
    ("account_frozen", "freeze"),
    ("account_unfrozen", "unfreeze"),
    ("account_frozen", "freeze-2" if CONTROL else "freeze"),
]

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256) as lab:
    with open(path := f"{lab.dir}/ledger.jsonl", "w") as file:
        file.writelines(json.dumps({"kind": kind, "account": "2", "id": id}) + "\n" for kind, id in CHANGES)
    done = lab.cli("import", path)
    if done.returncode == 2 and not CONTROL:
        holds(f"the import stopped: {done.stderr[-200:]}")
    if (state := lab.ok("/v1/accounts/2")["state"]) != "frozen":
        broken(f"{done.stdout.strip()!r}, but the account is {state}")
    holds("the account is frozen")
