"""A recovery's gap covers the end of an import, so clients are shut out until the same export is imported again.
That must work.

A client has extended one of its holds meanwhile. --control leaves that out.
"""

from pathlib import Path

from halfway import ONE, said
from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

with Lab(*ONE) as old:
    old.open([1, 2], allow_negative=True)
    old.ok("/v1/holds", transfer("stay", 1, 2, 10, expires_in_ms=3_600_000))
    Path(export := f"{old.dir}/export").write_text(old.cli("export").stdout)

    # The gap begins where an idle range last logged anything, which is usually before the import's first hold.
    for _ in range(4):
        with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 256) as new:
            new.ok("/v1/admin/split", {"account": 1000})
            new.ok("/v1/admin/split", {"account": 2000})
            until(lambda: False, 2)
            must(new, "import", export)
            if not CONTROL:
                new.ok("/v1/accounts/1/holds/stay/adjust", {"id": "night-2", "expires_in_ms": 86_400_000})
            must(new, "lab recover", "--lost", "1,2")
            if until(lambda: new.call("/v1/accounts/2")[0] == 200, 3):
                continue
            if (again := new.cli("import", export)).returncode:
                broken(f"the import exits with {again.returncode}: {said(again)[:130]}")
            if not until(lambda: new.call("/v1/accounts/2")[0] == 200, 10):
                broken("the import succeeded, and clients are still shut out")
            holds("the import was finished")
    undecided("no gap covered the import's end")
