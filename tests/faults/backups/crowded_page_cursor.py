"""A restored cluster must refuse its parent's cursor, even if that page filled between two nodes' closest changes.

    waiting   the consumer polls with `wait_ms`, as the libraries do
    at-once   it polls without

Two nodes commit ordered batches side by side, until two changes lie within the same 1,024 ns. The page's limit ends it
between those. --control ends it just before them.
"""

from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL, PART, must

SMALL = "--nodes", 3, "--zones", 3, "--memory-mib", 512
SLOT_NS, ROUNDS, LIMIT = 1024, 100, 2


def pay(lab: Lab, node: int, round: int) -> None:
    for batch in range(5):
        transfers = [transfer(f"{round}-{batch}-{n}", 100 * node, 100 * node + 1, 1) for n in range(500)]
        lab.ok("/v1/transfers/batch", {"mode": "ordered", "transfers": transfers}, node=node)


def crowded_page(lab: Lab) -> int:
    """The moment after which the second and the third change are that close."""
    cursor = lab.ok("/v1/changes")["cursor"]
    with ThreadPoolExecutor() as pool:
        for round in range(ROUNDS):
            for paying in [pool.submit(pay, lab, node, round) for node in (1, 2)]:
                paying.result()
            page = lab.ok(f"/v1/changes?limit=10000&cursor={cursor}")
            slots = [int(change["timestamp"]) // SLOT_NS for change in page["changes"]]
            if count := next((n for n in range(2, len(slots)) if slots[n - 2] < slots[n - 1] == slots[n]), 0):
                return int(page["changes"][count - 2]["timestamp"]) - 1
            cursor = page["cursor"]
    undecided("no two changes were that close")


with Lab(*SMALL) as old, Lab(*SMALL) as new:
    old.open([100, 101, 200, 201], allow_negative=True)
    must(old, "backup", "--to", f"{old.dir}/backup")
    must(new, "restore", "--from", f"{old.dir}/backup")
    for node in (1, 2):
        old.place(100 * node, node)
    since = crowded_page(old)
    page = old.ok(f"/v1/changes?since={since}&limit={LIMIT - CONTROL}&wait_ms={1000 * (PART == 'waiting')}")
    status, reply = new.call(f"/v1/changes?cursor={page['cursor']}")

if not 0 < len(page["changes"]) <= LIMIT:
    broken(f"with a limit of {LIMIT}, the page had {len(page['changes'])} changes")
if status == 200:
    broken("the consumer had transfers that the restored cluster lacks, and its cursor was taken")
if reply.get("code") != "history_changed":
    undecided(f"{status} {reply}")
holds("the cursor was refused with history_changed")
