"""A lab's first node is decommissioned, and so is never ready. `lab up` must still resume the lab, and secure it."""

from lab import Lab, broken, holds, undecided, until

with Lab("--nodes", "4", "--zones", "3", "--memory-mib", "256") as lab:
    lab.open([1])
    lab.ok("/v1/admin/decommission", {"node": 1}, node=2)
    if not until(lambda: "decommissioned" in str(lab.call("/readyz")), 120):
        undecided("node 1 did not leave")
    for flags in [], ["--secure"]:
        lab.cli("lab down")
        resumed = lab.cli("lab up", *flags)
        if resumed.returncode:
            broken(f"the lab did not resume: {resumed.stderr}")
        lab.ok("/v1/accounts/1", node=2)
    holds("the lab resumed")
