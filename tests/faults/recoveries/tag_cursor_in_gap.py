"""After a recovery, even one that lost nothing, a listing by tag must get through the gap on the cluster's own cursors.

With --control, the cluster is only stopped and started again.
"""

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

COUNT = 150  # More than a page of the default size.


def listed(lab: Lab, kind: str) -> int:
    count, cursor = 0, ""
    while True:
        status, page = lab.call(f"/v1/{kind}?tag=payroll{cursor}")
        if status == 410:
            broken(f"after {count} of {COUNT} {kind}, the cluster refused its own cursor: {page['detail']}")
        if status != 200:
            undecided(f"{status} {page}")
        count += len(page[kind])
        if not page.get("next"):
            return count
        cursor = f"&cursor={page['next']}"


with Lab("--nodes", "3", "--zones", "3", "--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    lab.ok("/v1/admin/split", {"account": 100})
    lab.ok(
        "/v1/admin/split", {"account": 200}
    )  # The gap begins where the idle range between these last logged a timestamp.
    for number in range(COUNT):
        lab.ok("/v1/transfers", transfer(f"t{number}", 1, 2, 1, tags=["payroll"]))
        lab.ok("/v1/holds", transfer(f"h{number}", 1, 2, 1, tags=["payroll"], expires_in_ms=600_000))
    for verb in ["lab down", "lab up"] if CONTROL else ["lab recover"]:
        if (done := lab.cli(verb)).returncode:
            undecided(f"{verb}: {done.stderr[-300:]}")
    counts = [listed(lab, kind) for kind in ("transfers", "holds")]
    (holds if counts == [COUNT, COUNT] else broken)(f"{counts} of {COUNT} were listed")
