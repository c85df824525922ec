"""7d3d3572 (TALLYDB_FORMAT_13) recovered a sealed cluster with a loss, and called its backup final, which is bug 1011.
This release restores that backup. It must not say that nothing is lost, since the manifest shows the gap.

--control leaves node 6 up, so that the recovery keeps the payment.
"""

import subprocess

import lab as labs
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from standbys import ONE, balance, printed
from steps import CONTROL, must, old_binary


class Cluster(Lab):
    """A lab whose commands are those of one release."""

    def __init__(self, binary: str, *flags: object) -> None:
        super().__init__(*flags)
        self.binary = binary

    def cli(self, verb: str, *args: object, timeout: int = 300) -> subprocess.CompletedProcess[str]:
        labs.BINARY = self.binary
        return super().cli(verb, *args, timeout=timeout)


def put_on(account: int, nodes: set[int]) -> bool:
    found = source.range_of(account)
    for gone, gained in zip(set(found["replicas"]) - nodes, nodes - set(found["replicas"]), strict=False):
        source.call("/v1/admin/move", {"range": found["id"], "from": gone, "to": gained})
    return set(source.range_of(account)["replicas"]) == nodes


OLD, SIX = old_binary("7d3d3572", "TALLYDB_FORMAT_13"), ("--nodes", 6, "--zones", 6, "--memory-mib", 256)
with Cluster(OLD, *SIX) as source, Cluster(BINARY, *ONE) as successor:
    place = f"{source.dir}/backups"
    source.open([1, 2], allow_negative=True)
    source.ok("/v1/transfers", transfer("first", 1, 2, 1))
    source.ok("/v1/admin/split", {"account": 1000})
    if not until(lambda: put_on(1000, {1, 2, 3, 4, 5}) & put_on(1, {2, 3, 4, 5, 6}), 60):
        undecided("the ranges did not move")
    if not CONTROL:
        must(source, "lab stop", 6)
    second = transfer("second", 1, 2, 10)
    paid = until(lambda: source.call("/v1/transfers", second)[1].get("timestamp"), 30) or undecided("no payment")
    must(source, "backup", "--final", "--to", f"{place}-lost")
    must(source, "lab recover", "--lost", "2,3,4,5")
    must(source, "backup", "--final", "--to", place)

    restored = printed(successor, "restore", "--from", place)
    if (after := restored.get("send_again_after")) and int(paid) > int(after):
        successor.ok("/v1/transfers", second)
    if (found := balance(successor)) != 11:
        broken(f"the acknowledged 11 is {found}: final={restored['final']}, send_again_after={after}")
    holds("nothing is missing")
