"""Under 05fafd51 a capture of the rest of a hold, of which nothing is left, commits on a frozen account.

After the upgrade, `export` and `import`, its retry must get its outcome. With --control nothing is frozen.
"""

import lab as labs
from lab import Lab, broken, holds, transfer
from steps import CONTROL, must, old_binary

CAPTURE = "/v1/accounts/1/holds/stay/capture"

new, labs.BINARY = labs.BINARY, old_binary("05fafd51", "TALLYDB_PREVIOUS")
with Lab("--nodes", 1, "--memory-mib", 256) as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/holds", transfer("stay", 1, 2, 100, expires_in_ms=3_600_000))
    lab.ok(CAPTURE, {"id": "all", "amount": 100, "final": False})
    if not CONTROL:
        lab.ok("/v1/accounts/1/freeze", {"id": "freeze"})
    lab.ok(CAPTURE, {"id": "rest"})
    must(lab, "lab down")
    labs.BINARY = new
    must(lab, "lab up")
    lab.ok(CAPTURE, {"id": "rest"})
    with Lab("--nodes", 1, "--memory-mib", 256) as target:
        with open(export := f"{target.dir}/export.jsonl", "w") as file:
            file.write(lab.cli("export").stdout)
        must(target, "import", export)
        status, reply = target.call(CAPTURE, {"id": "rest"})
        if status != 200:
            broken(f"the capture was `captured`, and its unchanged retry gets {reply}")
        holds("the retry is `captured`")
