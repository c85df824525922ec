"""Steps that many cases take, and the arguments that they share."""

import contextlib
import os
import re
import subprocess
import sys
from collections.abc import Iterable, Iterator
from typing import Any

from lab import BINARY, Lab, broken, holds, transfer, undecided, until
from wire import Connection, field, unvar

Json = dict[str, Any]

CONTROL = "--control" in sys.argv
PART = next((word for word in sys.argv[1:] if not word.startswith("--")), "")


def old_binary(release: str = "0.1.0", variable: str = "TALLYDB_OLD") -> str:
    """An earlier release, which `make faults` leaves beside the release binary."""
    path = os.path.abspath(os.environ.get(variable) or f"{BINARY}-{release}")
    if not os.path.exists(path):
        undecided(f"set {variable} to a binary of {release}")
    return path


def small_lab() -> Lab:
    return Lab("--nodes", 3, "--zones", 3, "--memory-mib", 512)


@contextlib.contextmanager
def funded_lab(funds: dict[int, int], *flags: str) -> Iterator[Lab]:
    """A lab in which account 1 is the outside world, and has paid these accounts these amounts."""
    with Lab("--nodes", "3", "--zones", "3", *flags) as lab:
        lab.open([1], allow_negative=True)
        lab.open(funds)
        for account, amount in funds.items():
            if amount:
                lab.ok("/v1/transfers", transfer(f"fund-{account}", 1, account, amount))
        yield lab


def must(lab: Lab, verb: str, *words: object) -> None:
    """A command of the set-up, which has to work."""
    if (done := lab.cli(verb, *words)).returncode:
        undecided(f"{verb}: {done.stderr[-300:]}")


def offered(refusal: subprocess.CompletedProcess[str]) -> str:
    """The moment that a restore or a promotion has named, in refusing to open books that may lack something."""
    found = re.search(r"give --at (\d+)", refusal.stderr)
    if refusal.returncode != 3 or not found:
        broken(f"it named no moment, and ended with {refusal.returncode}: {refusal.stderr[-400:]}")
    return found[1]


def unary(link: Connection, method: str, request: bytes) -> bytes | None:
    """The encoded answer of a gRPC call, or None if the call failed."""
    stream = link.open(method)
    link.send(stream, request, end=True)
    if not until(lambda: link.pump(0.05) or stream in link.ended, 20):
        undecided(f"{method} got no answer")
    return next(iter(link.messages(stream)), None)


def grpc(lab: Lab, method: str, request: bytes) -> bytes:
    """The same on a new connection, for a call that has to work."""
    with contextlib.closing(Connection(lab)) as link:
        return unary(link, method, request) or undecided(f"{method} failed")


def fields_of(message: bytes | None) -> dict[int, int | bytes]:
    """A protobuf message's fields by number. A failed call has none."""
    fields: dict[int, int | bytes] = {}
    at = 0
    while message and at < len(message):
        key, at = unvar(message, at)
        number, at = unvar(message, at)
        fields[key >> 3], at = (message[at : at + number], at + number) if key & 7 else (number, at)
    return fields


def encoded_transfer(id: bytes) -> bytes:
    """Account 1 pays 5 to account 2."""
    legs = (1, 9), (2, 10)  # -5 and 5, in zigzag.
    return b"".join([field(1, id), *(field(2, field(1, account) + field(2, amount)) for account, amount in legs)])


def psql(lab: Lab, query: str) -> subprocess.CompletedProcess[str]:
    url = f"postgresql://auditor@{lab.node(1)['pg']}/tallydb"
    return subprocess.run(["psql", "-XAtqF\t", url, "-c", query], capture_output=True, text=True, timeout=100)


def sql_rows(lab: Lab, query: str) -> list[list[str]]:
    """A query that has to work."""
    if (done := psql(lab, query)).returncode:
        undecided(f"{query}: {done.stderr[-300:]}")
    return [line.split("\t") for line in done.stdout.splitlines()]


def document(path: str) -> str:
    """A document's text, on one line."""
    with open(path) as file:
        return " ".join(file.read().split())


def memory_mib(lab: Lab, node: int, measure: str) -> int:
    """A line of the process's status, such as RssAnon. It raises if the node has died."""
    with open(f"/proc/{lab.node(node)['pid']}/status") as status:
        return next(int(line.split()[1]) >> 10 for line in status if line.startswith(measure))


def conclude(faults: Iterable[str], promise: str) -> None:
    if found := list(faults):
        broken("; ".join(found))
    holds(promise)
