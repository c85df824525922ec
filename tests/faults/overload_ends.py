#!/usr/bin/env python3
"""An overload ends with its cause, as the runbook's "An overload" says.

The load surges while every disk is slow, which overloads a lab on any machine. Once both are over and the surge's own
deadlines have passed, no request may fail, and `status` must pass with no operator's help. `tallydb bench` checks every
answer. The latencies are printed, and not judged.

--control leaves the disks slow and the surge on, and holds only if the late failures are then noticed.
"""

import json
import re
import time
from concurrent.futures import ThreadPoolExecutor

from lab import Lab, broken, holds, undecided, until
from steps import CONTROL

RATE, SURGE = 500, 60
SURGE_S, AFTER_S, DEADLINE_S = 12, 12, 5
SLOW_FOR_S = 6
NODES = range(1, 6)


def refusals(lab: Lab) -> int:
    pages = "".join(lab.call("/metrics", node=node)[1].decode() for node in NODES)
    return sum(int(count) for count in re.findall(r"^tallydb_overloads_total\{.*\} (\d+)", pages, re.M))


def delay_syncs(lab: Lab, delay: str) -> None:
    for node in NODES:
        lab.ok("/lab/faults/disk", {"delay": delay}, node=node, method="PUT")


def main() -> None:
    with Lab() as lab, ThreadPoolExecutor() as pool:
        load = ["--accounts", 20_000, "--quiet", "--json", "--rate", RATE]
        lab.cli("bench", *load, "--seconds", 1).check_returncode()
        surge = SURGE_S + AFTER_S - 1 if CONTROL else SURGE_S
        lengths = ["--warmup", surge, "--seconds", SURGE_S + AFTER_S - surge]
        bench = pool.submit(lambda: lab.cli("bench", *load, "--surge", SURGE, *lengths))
        time.sleep(SURGE_S - SLOW_FOR_S)
        delay_syncs(lab, "400ms")
        time.sleep(SLOW_FOR_S)
        mended = time.time()
        time.sleep(AFTER_S if CONTROL else 0)
        delay_syncs(lab, "0s")
        result = json.loads(bench.result().stdout.splitlines()[-1])
        counted, is_well = refusals(lab), until(lambda: lab.cli("status").returncode == 0, 30)

    seconds, calm_from = result["timeline"], max(SURGE_S, mended - result["started"] / 1e9) + DEADLINE_S + 1
    failed = {it["second"]: it["failed"] + it["reads_failed"] for it in seconds}
    print("Each second's commit p99:", *(round(it["commit_p99_ms"]) for it in seconds))
    print("Failed requests:", *failed.values())
    if not result["verified"]:
        broken(f"wrong answers: {result['problems']}")
    if not counted or calm_from >= SURGE_S + AFTER_S:
        undecided("the nodes refused nothing, or their disks were mended too late")
    late = sum(count for second, count in failed.items() if second >= calm_from)
    if bool(late) != CONTROL:
        broken(f"{late} requests failed after the overload should have ended")
    if not is_well:
        broken("`status` still fails")
    holds(f"the nodes refused {counted} calls, and {late} requests failed late")


main()
