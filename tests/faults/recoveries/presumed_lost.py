"""A blackout under load, after which some machines do not come back. The runbook's command must bring the first
commit within 10 s, with nothing lost, and be logged once. The lost nodes then return, one of them empty.

two          Two machines are gone, and not one.
token        The cluster is secure, and the order has the root token. An admin's will not do.
certificate  The cluster is secure, and the order has a node's certificate.
--control    The order is left out, so nothing commits.
"""

import re
import shlex
import shutil
import sys
import threading
import time
from typing import Any

from lab import Lab, broken, holds, transfer, undecided, until

LOST = [1, 2] if "two" in sys.argv else [1]
SURVIVORS = [node for node in range(1, 6) if node not in LOST]
BY_CERTIFICATE = "certificate" in sys.argv
IS_SECURE = BY_CERTIFICATE or "token" in sys.argv
ACCOUNTS = [10, 20, 30]


def runbooks_order(lab: Lab) -> list[str]:
    """The words after `node presume-lost`, with this lab's nodes and files."""
    with open("docs/operators/blackout.md") as file:
        commands = re.findall(r"^ {7}.*tallydb node presume-lost (.*)$", file.read(), re.M)
    words = next(it for it in commands if ("--config" in it) == BY_CERTIFICATE)
    words = words.replace("/etc/tallydb/tallydb.toml", f"{lab.dir}/config/node5.toml")
    return shlex.split(words.replace("$lost", " ".join(map(str, LOST))))


def pay(lab: Lab, id: str, node: int, timeout: int = 30) -> bool:
    payee = ACCOUNTS[1 + sum(id.encode()) % 2]
    status, reply = lab.call("/v1/transfers", transfer(id, ACCOUNTS[0], payee, 1), node=node, timeout=timeout)
    return bool(status == 200 and reply["status"] == "committed")


def pay_until_blackout(lab: Lab) -> list[str]:
    """Returns the ids that were acknowledged."""
    paid: list[str] = []

    def work(node: int) -> None:
        count = 0
        while pay(lab, id := f"{node}-{count}", node):
            paid.append(id)
            count += 1

    workers = [threading.Thread(target=work, args=(node,), daemon=True) for node in range(1, 6)]
    for worker in workers:
        worker.start()
    if not until(lambda: len(paid) >= 100, 60):
        undecided("too little was committed")
    lab.signal(9, *range(1, 6))
    for node in range(1, 6):
        lab.cli("lab power-off", node)
    for worker in workers:
        worker.join()
    return paid


def assert_kept(lab: Lab, paid: list[str], node: int) -> None:
    for id in paid:
        path = f"/v1/accounts/{ACCOUNTS[0]}/transfers/{id}"
        if not until(lambda path=path: lab.call(path, node=node)[0] == 200, 30):
            broken(f"transfer {id} was acknowledged: {lab.call(path, node=node)}")


def assert_refused(lab: Lab, code: int, reason: str, *words: object) -> None:
    done = lab.cli("node presume-lost", *words)
    if done.returncode != code or reason not in done.stderr:
        broken(f"presume-lost {words} exits with {done.returncode}: {done.stdout} {done.stderr}")


def logged(lab: Lab) -> list[dict[str, Any]]:
    status, page = lab.call("/v1/actions", node=5)
    return [it for it in page["actions"] if it["action"] == "presume_lost"] if status == 200 else []


with Lab(*["--secure"] * IS_SECURE) as lab:
    lab.open(ACCOUNTS, allow_negative=True)
    for account in ACCOUNTS[1:]:
        lab.ok("/v1/admin/split", {"account": account})
    paid = pay_until_blackout(lab)
    for node in SURVIVORS:
        lab.cli("lab start", node)

    command = f"`tallydb node presume-lost {' '.join(map(str, LOST))}`"
    if not until(lambda: all(command in str(lab.call("/readyz", node=it)[1]) for it in SURVIVORS), 60):
        broken(f"/readyz lacks the command: {lab.call('/readyz', node=5)}")
    if not IS_SECURE:
        if not until(lambda: command in lab.cli("status").stdout, 60):
            broken(f"status lacks the command: {lab.cli('status')}")
    assert_refused(lab, 2, "node 4 answers", *LOST, 4)
    assert_refused(lab, 2, "there is no node 77", *LOST, 77)
    if pay(lab, "early", 5):
        broken("a transfer committed before the order")

    began = time.monotonic()
    if "--control" not in sys.argv and (done := lab.cli("node presume-lost", *runbooks_order(lab))).returncode:
        broken(f"the order exits with {done.returncode}: {done.stdout} {done.stderr}")
    if not until(lambda: pay(lab, "first", 5, timeout=10), 10) or (took := time.monotonic() - began) > 10:
        broken("nothing committed within 10 s of the order")
    assert_kept(lab, paid, 5)
    caller = "node 5" if BY_CERTIFICATE else "root" if IS_SECURE else None
    if not until(lambda: logged(lab), 30):
        broken("the order is not in the action log")
    if IS_SECURE:
        assert_refused(lab, 6, "", *LOST, "--token", lab.info["tokens"]["admin"])

    shutil.rmtree(lab.node(LOST[-1])["data_dir"])
    for node in LOST:
        lab.cli("lab start", node)
    if not until(lambda: all(lab.call("/readyz", node=it)[0] == 200 for it in range(1, 6)), 120):
        broken("the lost nodes do not catch up")
    assert_kept(lab, [*paid, "first"], 1)
    if [it.get("caller") for it in logged(lab)] != [caller]:
        broken(f"the action log has {logged(lab)}")
    holds(f"the first commit came {took:.1f} s after the order, and all {len(paid)} earlier ones were kept")
