"""A hold names a payee, whose opening a recovery then loses. The recovered cluster opens, and the application sends
its writes again. Its export must then be importable.

--control opens the payee before node 5 goes down, so that nothing is lost.
"""

import json
import time

from lab import Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, must

SMALL = "--memory-mib", 256


def move(lab: Lab, account: int, source: int, target: int) -> None:
    def is_there() -> bool:
        lab.cli("range move", lab.range_of(account)["id"], "--from", source, "--to", target)
        return target in lab.range_of(account)["replicas"]

    until(is_there, 60) or undecided(f"no move: {lab.range_of(account)}")


with Lab("--nodes", 5, "--zones", 5, *SMALL) as lab, Lab("--nodes", 1, "--zones", 1, *SMALL) as next:
    lab.open([1], allow_negative=True)
    must(lab, "range split", 100)
    must(lab, "range split", 300)
    must(lab, "lab add", "--zone", 1)
    move(lab, 1, 1, 6)
    if 6 not in lab.range_of(300)["replicas"]:
        move(lab, 300, 1, 6)
    if 6 in lab.range_of(200)["replicas"]:
        move(lab, 200, 6, 1)
    if CONTROL:
        lab.open([200])
    time.sleep(2)
    must(lab, "lab kill", 5)
    lab.open([200])
    hold = transfer("room", 1, 200, 50, expires_in_ms=3600_000)
    first = lab.ok("/v1/holds", hold)
    time.sleep(1)
    if 6 in lab.range_of(200)["replicas"]:
        undecided("placement has moved the payee's range")
    lab.signal(9, 1, 2, 3, 4, 6)
    if (done := lab.cli("lab recover", "--lost", "1,2,3,4")).returncode:
        (holds if "torn" in done.stdout + done.stderr else undecided)(f"it did not open: {done.stderr[-200:]}")
    print(
        "the payee:",
        lab.call("/v1/accounts/200")[0],
        "the hold:",
        lab.call("/v1/accounts/1/holds/room")[1].get("status"),
    )
    lab.open([200])
    if lab.ok("/v1/holds", hold) != first:
        undecided("the hold did not survive")
    lab.ok("/v1/accounts/1/holds/room/capture", {})

    if (export := lab.cli("export")).returncode:
        undecided(export.stderr)
    with open(f"{next.dir}/export", "w") as file:
        file.write(export.stdout)
    for _ in range(2):
        done = next.cli("import", f"{next.dir}/export")
    if done.returncode:
        kinds = [json.loads(line)["kind"] for line in export.stdout.splitlines()]
        broken(
            f"the export {kinds} cannot be imported: {done.stderr.strip()[-200:]}. Clients get "
            f"{next.call('/v1/accounts/1')[0]}"
        )
    holds("the export was imported")
