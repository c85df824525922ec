"""Books with a past moment that every range has got beyond, on a lab that then loses its majority."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, must


def write(lab: Lab, n: int) -> None:
    """Writes to every part of the books."""
    lab.ok("/v1/accounts", {"id": 10 + n, "name": f"wallet/{n}", "metadata": {"tier": n}})
    more = {"tags": ["tag"], "effective_at": "2024-12-31"}
    lab.ok("/v1/transfers", transfer(f"top-up-{n}", 1, 10 + n, 500, reference=f"order-{n}", **more))
    lab.ok("/v1/holds", transfer(f"card-{n}", 10 + n, 1, 100, expires_in_ms=3_600_000))


def read(lab: Lab, node: int, at: str, what: str) -> tuple[bool, Any]:
    """(whether it was answered, the answer). `what` is a path or a query."""
    if what.startswith("/"):
        status, reply = lab.call(what.format(at=at), node=node)
        return status == 200, reply if status == 200 else f"{status} {reply.get('code')}"
    url = f"postgresql://auditor@{lab.node(node)['pg']}/tallydb"
    done = subprocess.run(
        ["psql", "-XAtq", url, "-c", f"SET tallydb.as_of = '{at}'", "-c", what],
        capture_output=True,
        text=True,
        timeout=100,
    )
    return not done.stderr, done.stderr.strip()[:70] or sorted(done.stdout.splitlines())


def judge(plain: list[str], others: list[str]) -> None:
    """Two of three nodes die, or with --control one. The `plain` reads show that the survivor has that moment."""
    with Lab("--nodes", 3, "--zones", 3, "--memory-mib", 512) as lab, ThreadPoolExecutor(16) as pool:
        lab.open([1], allow_negative=True)
        write(lab, 0)
        at = lab.ok("/v1/accounts/10")["timestamp"]
        time.sleep(1)
        write(lab, 1)
        before = list(pool.map(lambda it: read(lab, 2, at, it), plain + others))
        if not all(answered for answered, _ in before):
            undecided(f"with every node up: {before}")
        time.sleep(2)
        for node in (3,) if CONTROL else (2, 3):
            must(lab, "lab kill", node)
        time.sleep(3)
        after = list(pool.map(lambda it: read(lab, 1, at, it), plain + others))
    if after[: len(plain)] != before[: len(plain)]:
        undecided(f"the survivor does not have that moment: {after[: len(plain)]}")
    wrong = [
        f"{what.replace('{at}', 'T')}: {got[1]}"
        for what, got, wanted in zip(plain + others, after, before, strict=True)
        if got != wanted
    ]
    print(*wrong, sep="\n")
    if wrong:
        broken(
            f"the survivor answers {len(plain)} plain reads of that moment, and not {len(wrong)} of "
            f"{len(others)} others, such as {wrong[0]}"
        )
    holds("the survivor answered every read of that moment")
