"""A capture or a void that races an extension must not be declined as `hold_expired`.

With --control, the extension has been answered before the capture or the void is sent.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, transfer, undecided
from steps import CONTROL

CARDS, SHOP = range(1, 9), 1000
wrong: list[str] = []
extended: list[str] = []


def race(lab: Lab, pool: ThreadPoolExecutor, card: int, id: str) -> None:
    status, placed = lab.call("/v1/holds", transfer(id, card, SHOP, 10, expires_in_ms=200))
    if status != 200:
        return
    path, expiry = f"/v1/accounts/{card}/holds/{id}", int(placed["expires_at"])
    time.sleep(max(0, (expiry - time.time_ns()) / 1e9 - random.uniform(0.005, 0.060)))
    extension = pool.submit(lab.call, path + "/adjust", {"id": "longer", "expires_in_ms": 600_000}, node=2)
    if CONTROL:
        extension.result()
    else:
        time.sleep(random.uniform(0, 0.015))
    step, body = random.choice([("/capture", {"amount": 10}), ("/void", {})])
    _, answer = lab.call(path + step, body, node=3)
    if extension.result()[0] == 200:
        extended.append(id)
    if answer.get("reason") == "hold_expired":
        _, then = lab.call(f"{path}?at={answer['timestamp']}")
        if then.get("status") == "held":
            again = lab.call(path + step, body)[1]
            lab.call(path + "/capture", {"id": id + "/last"})
            last = lab.call(path + step, body)[1]
            wrong.append(
                f"{step} was `hold_expired` at {answer['timestamp']}, when the hold was held until "
                f"{then['expires_at']}; a retry got `{again.get('reason')}`, and after a later capture "
                f"`{last.get('reason')}` at {last.get('timestamp')}"
            )


with Lab("--memory-mib", "256", "--zone-rtt", "8ms", "--", "--cores", "2") as lab, ThreadPoolExecutor(32) as pool:
    lab.open([*CARDS, SHOP], allow_negative=True)
    lab.place(1, 1)
    lab.place(SHOP, 2)
    deadline = time.monotonic() + (40 if CONTROL else 120)

    def keep_racing(card: int) -> None:
        for n in range(1000):
            if not wrong and time.monotonic() < deadline:
                race(lab, pool, card, f"h{card}-{n}")

    list(pool.map(keep_racing, CARDS))

if wrong:
    broken(f"after {len(extended)} extensions, {wrong[0]}")
if len(extended) < 100:
    undecided(f"only {len(extended)} extensions came in time")
holds(f"no false `hold_expired` beside {len(extended)} extensions")
