"""What the cases of slow statements share: the manual's three regions, and reading a statement to its end."""

import contextlib
import datetime
import os
import time
import urllib.parse
from collections.abc import Iterator
from typing import Any

from lab import THREE_REGIONS, Lab, broken, holds, undecided


def day(days_ago: int) -> str:
    return str(datetime.datetime.now(datetime.UTC).date() - datetime.timedelta(days_ago))


@contextlib.contextmanager
def regions(transfers: list[Any]) -> Iterator[Lab]:
    """The rehearsal of docs/operators/regions.md, with every lease in region A. Account 1 has paid account 2."""
    with Lab("--memory-mib", "384", *THREE_REGIONS) as lab:
        lab.open([1], allow_negative=True)
        lab.open([2])
        for start in range(0, len(transfers), 500):
            results = lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": transfers[start : start + 500]})[
                "results"
            ]
            if any(it.get("status") != "committed" for it in results):
                undecided("a transfer of the set-up did not commit")
        for near, far, trip in ("1,2", "3,4", "12ms"), ("1,2,3,4", "5", "60ms"):
            if lab.cli("lab distance", near, far, trip).returncode:
                undecided("could not set the distances")
        for it in lab.ok("/v1/ranges")["ranges"]:
            lab.call("/v1/admin/lease", {"range": it["id"], "to": 1})
        time.sleep(2)
        yield lab


def judge(lab: Lab, node: int, query: dict[str, Any], wanted: list[str]) -> None:
    """`wanted` has the ids that the statement must list, oldest first."""

    def page(**more: str) -> tuple[int, Any, float]:
        began = time.monotonic()
        status, answer = lab.call("/v1/accounts/2/entries?" + urllib.parse.urlencode(query | more), node=node)
        return status, answer, time.monotonic() - began

    def newest_first() -> float:
        status, _, took = page(order="newest")
        if status != 200 or took > 2.5:
            undecided(f"even newest first, the page got {status} after {took:.1f} s")
        return took

    newest_first()
    ids: list[str] = []
    cursor: dict[str, str] = {}
    failures, pages, deadline = 0, 0, time.monotonic() + 60
    while time.monotonic() < deadline:
        status, answer, took = page(**cursor)
        if status != 200:
            failures += 1
            if failures == 4:
                broken(
                    f"page {pages + 1} of {query} was `{answer.get('code')}` four times running, after {took:.1f} s; "
                    f"newest first it took {newest_first():.1f} s (load average {os.getloadavg()[0]:.0f})"
                )
            continue
        ids, failures, pages = ids + [it["id"] for it in answer["entries"]], 0, pages + 1
        if not answer["next"]:
            if ids != (wanted if query["order"] == "oldest" else wanted[::-1]):
                broken(f"the statement lists {len(ids)} entries, which are not the {len(wanted)} of its days")
            holds(f"the statement was read to its end, in {pages} pages")
        if cursor == {"cursor": answer["next"]}:
            broken("a page gave back the cursor that it was asked with")
        cursor = {"cursor": answer["next"]}
    if pages < 5:
        undecided(f"only {pages} pages were answered in a minute")
    holds(f"{pages} pages were answered in a minute, and each got further")
