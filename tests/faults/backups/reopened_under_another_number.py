"""After a disaster, an application sends its writes again. Its openings gave no `id`, and it pays by number.

    plain     It sends them unchanged, last opening first. Each customer must get its payment.
    tenant    The same for a tenant with 16 accounts, while a new customer signs up. An opening that is refused is sent
              with the `id` of its first answer. Nobody may get another's money, and the new customer gets in later.
    older     As `tenant`, but the source runs 7d3d3572 (TALLYDB_FORMAT_13), whose numbers are random.
    switch    A planned switch loses nothing, so the tenant's new customer must get in at once.
    recovery  Nor does a recovery that keeps every disk.
    upgrade   7d3d3572 made a switch. New customers must get in after an upgrade, and after its finalization.

With --control each opening is sent again with its `id`, and the new customer comes last.
"""

import json
import os
import subprocess
from typing import NoReturn

import lab as labs
from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from steps import CONTROL, PART, Json, must, old_binary

ONE = "--nodes", 1, "--zones", 1, "--memory-mib", 256, "--secure"
OWED = {f"customer/{n}": 100 + n for n in range(12)}
OLD = old_binary("7d3d3572", "TALLYDB_FORMAT_13") if PART in ("older", "upgrade") else BINARY


class Cluster(Lab):
    """A lab whose commands are those of one release."""

    def __init__(self, binary: str) -> None:
        super().__init__(*ONE)
        self.binary = binary

    def cli(self, verb: str, *args: object, timeout: int = 300) -> subprocess.CompletedProcess[str]:
        labs.BINARY = self.binary
        return super().cli(verb, *args, timeout=timeout)

    def printed(self, verb: str, *words: object) -> Json:
        if (done := self.cli(verb, "--json", *words)).returncode:
            undecided(f"{verb}: {done.stderr[-300:]}")
        return dict(json.loads(done.stdout))

    def token(self) -> str:
        span = [] if PART == "plain" else ["--accounts", "1000-1015"]
        return str(self.printed("token create", "shop", "--role", "app", *span)["token"])

    def load_once(self, place: str) -> None:
        words = [self.binary, "restore", "--follow", "--from", place, "--json", "--dir", self.dir]
        with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as follower:
            try:
                next(iter(follower.stdout or []), None) or undecided("the follower loaded nothing")
            finally:
                follower.kill()

    def send(self, path: str, body: Json, token: str) -> tuple[int, Json]:
        """The first answer that does not say to try again."""
        answers: list[tuple[int, Json]] = []

        def is_answered() -> bool:
            answers.append(self.call(path, body, role=token))
            return answers[-1][0] not in (0, 401, 429, 503, 504)

        return answers[-1] if until(is_answered, 60) else undecided(f"{path}: {answers[-1]}")

    def signs_up(self, name: str, token: str) -> bool:
        return self.send("/v1/accounts", {"name": name}, token)[0] // 100 == 2


def check_balances(standby: Cluster, token: str, owed: dict[str, int]) -> NoReturn:
    got = {name: int(standby.ok(f"/v1/accounts?name={name}", role=token)["balance"]) for name in owed}
    if wrong := [f"{name} has {got[name]} and was paid {owed[name]}" for name in owed if got[name] != owed[name]]:
        broken(f"{len(wrong)} customers have the wrong balance: {wrong[0]}")
    holds("each customer has its payment")


with Cluster(OLD) as source, Cluster(OLD if PART == "upgrade" else BINARY) as standby:
    place, first_token, token = f"{source.dir}/backups", source.token(), standby.token()
    source.open([1000], allow_negative=True)
    moment = source.printed("backup", "--to", place)["timestamp"]
    standby.load_once(place)

    numbers = {name: source.ok("/v1/accounts", {"name": name}, role=first_token)["id"] for name in OWED}
    payments = [transfer(f"top-up-{amount}", 1000, numbers[name], amount) for name, amount in OWED.items()]
    for payment in payments:
        source.ok("/v1/transfers", payment, role=first_token)

    if PART == "recovery":
        must(source, "lab recover")
        token = source.token()
        source.signs_up("newcomer", token) or broken("nothing was lost, and a tenant's new customer is kept out")
        check_balances(source, token, {**OWED, "newcomer": 0})

    if PART in ("switch", "upgrade"):
        must(source, "backup", "--to", place, "--final")
        must(standby, "restore", "--promote")
        if PART == "upgrade":
            must(standby, "lab down")
            standby.binary = BINARY
            must(standby, "lab up")
            if os.path.realpath(f"/proc/{standby.node(1)['pid']}/exe") != os.path.realpath(BINARY):
                undecided("the node still runs the old release")
            standby.signs_up("early", token) or broken("an upgrade keeps a tenant's new customer out")
            must(standby, "upgrade finalize")
        standby.signs_up("newcomer", token) or broken("nothing was lost, and a tenant's new customer is kept out")
        check_balances(standby, token, {**OWED, "newcomer": 0})

    must(source, "lab kill", 1)
    must(standby, "restore", "--promote", "--at", moment, "--no-tokens")
    if not CONTROL:
        standby.signs_up("newcomer", token)
    for name in reversed(OWED):
        pinned = {"name": name, "id": numbers[name]}
        status, answer = standby.send("/v1/accounts", pinned if CONTROL else {"name": name}, token)
        if status == 400 and PART != "plain":
            status, answer = standby.send("/v1/accounts", pinned, token)
        if status // 100 != 2 or answer["id"] != numbers[name]:
            broken(f"{name} had account {numbers[name]}, and its opening now gets {status} {answer}")
    for payment in payments:
        if (outcome := standby.send("/v1/transfers", payment, token))[0] // 100 != 2:
            broken(f"an acknowledged payment now gets {outcome}")
    if not standby.signs_up("newcomer", token):
        must(standby, "recover finish")
        standby.signs_up("newcomer", token) or broken("sending again is over, and a new customer is still kept out")
    check_balances(standby, token, {**OWED, "newcomer": 0})
