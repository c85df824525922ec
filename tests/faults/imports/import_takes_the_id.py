"""A file of one's own has a forced transfer whose reference a tenant has used. The import stops. Is the id free for
the mended line?

With --control an unconfined token has used the reference.
"""

import json
import sys
from typing import Any

from lab import Lab, broken, holds, transfer, undecided

with Lab("--nodes", 1, "--zones", 1, "--memory-mib", 256, "--secure") as lab:
    lab.open([100, 101], allow_negative=True)
    token = lab.ok("/v1/admin/tokens", {"id": "a", "name": "shop-a", "role": "app", "accounts": "100-199"})["token"]
    lab.ok(
        "/v1/transfers",
        transfer("first", 100, 101, 5, reference="order-1"),
        role="admin" if "--control" in sys.argv else token,
    )

    def run(reference: str) -> Any:
        with open(f"{lab.dir}/file.jsonl", "w") as file:
            json.dump({"kind": "transfer", **transfer("old", 100, 101, 7, reference=reference, force=True)}, file)
        return lab.cli("import", file.name)

    if "reference_taken" not in (first := run("order-1")).stderr:
        undecided(first)
    mended = run("order-2")
if mended.returncode:
    broken(f"the mended file fails: {mended.stderr.strip()}")
holds("the mended line went in under its id")
