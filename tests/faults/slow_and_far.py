#!/usr/bin/env python3
"""One slow node, or three regions, under `tallydb bench`, which checks every answer.

No request may fail, leases must leave the nodes that are slow or far, and `status` must name a slow node.
It also prints latencies, which it does not judge.
"""

import argparse
import json
import signal
import socket
import statistics
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lab import BINARY, THREE_REGIONS, Lab, broken, holds, undecided

# Lower ids dial higher ones, so every link of the last node uses its ports.
VICTIM = 5
WARM_UP = 6


def stutter(lab: Lab, end: float, frozen: float, running: float) -> None:
    while time.monotonic() < end:
        lab.signal(signal.SIGSTOP, VICTIM)
        time.sleep(frozen)
        lab.signal(signal.SIGCONT, VICTIM)
        time.sleep(running)


def flap(lab: Lab, end: float) -> None:
    while time.monotonic() < end:
        lab.cli("lab partition", VICTIM)
        time.sleep(1)
        lab.cli("lab heal")
        wait(lab, min(end, time.monotonic() + 4))


def slow_link(lab: Lab, end: float) -> None:
    lab.ok("/lab/faults/network", {"zone_delay": "40ms"}, node=VICTIM, method="PUT")
    wait(lab, end)
    lab.cli("lab heal")


def lose_packets(lab: Lab, end: float, percent: int, nodes: list[int]) -> None:
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        undecided("packets are dropped only in a network namespace of the case's own")
    ports = ", ".join(lab.node(node)[port].rsplit(":", 1)[1] for node in nodes for port in ("peer", "grpc"))
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    rules = [f"add rule inet lab in tcp {side} {{ {ports} }} {chance} drop" for side in ("sport", "dport")]
    table = ["add table inet lab", "add chain inet lab in { type filter hook input priority 0; }"]
    subprocess.run(["nft", "; ".join(table + rules)], check=True)
    wait(lab, end)
    subprocess.run(["nft", "delete table inet lab"], check=True)


def wait(_: Lab, end: float) -> None:
    time.sleep(max(0, end - time.monotonic()))


def leases(lab: Lab, ask: int) -> Counter[int]:
    return Counter(int(each.get("leader") or 0) for each in lab.ok("/v1/ranges", node=ask)["ranges"])


def busier_region(lab: Lab) -> list[int]:
    held = leases(lab, VICTIM)
    return max([1, 2], [3, 4], key=lambda region: sum(held[node] for node in region))


def kill_region(lab: Lab, end: float) -> None:
    region = busier_region(lab)
    lab.signal(signal.SIGKILL, *region)
    wait(lab, end)
    for node in region:
        lab.cli("lab start", node)


def cut_region(lab: Lab, end: float, from_clients: bool = False) -> None:
    region = busier_region(lab)
    lab.cli("lab partition", ",".join(map(str, region)))
    if from_clients:
        lose_packets(lab, end, 100, region)
    wait(lab, end)
    lab.cli("lab heal")


FAULTS: dict[str, Callable[[Lab, float], None]] = {
    "calm": wait,
    "throttled": lambda lab, end: stutter(lab, end, 0.07, 0.03),
    "starved": lambda lab, end: stutter(lab, end, 0.09, 0.01),
    "stuttering": lambda lab, end: stutter(lab, end, 0.2, 1.8),
    "flapping": flap,
    "slow-link": slow_link,
    "lossy": lambda lab, end: lose_packets(lab, end, 2, [VICTIM]),
    "very-lossy": lambda lab, end: lose_packets(lab, end, 20, [VICTIM]),
    "regions": wait,
    "region-killed": kill_region,
    "region-cut": cut_region,
    "region-vanished": lambda lab, end: cut_region(lab, end, from_clients=True),
}
# These leave the node as good as its peers.
HARMLESS = ("calm", "lossy")


def look(lab: Lab, at: float, ask: int) -> tuple[Counter[int], str]:
    wait(lab, at)
    status = [BINARY, "status", "--address", lab.node(ask)["grpc"]]
    return leases(lab, ask), subprocess.run(status, capture_output=True, text=True, check=False).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fault", choices=FAULTS)
    parser.add_argument("--rate", type=int, default=2000)
    parser.add_argument("--seconds", type=int, default=20, help="how long the fault lasts")
    parser.add_argument("--via", default="rust")
    args = parser.parse_args()
    has_regions = args.fault.startswith("region")

    with Lab("--memory-mib", "1024", *(THREE_REGIONS if has_regions else ())) as lab, ThreadPoolExecutor() as pool:
        if has_regions:
            lab.cli("lab distance", "1,2", "3,4", "12ms").check_returncode()
            lab.cli("lab distance", "1,2,3,4", "5", "60ms").check_returncode()
        load = ["--workload", "standard", "--accounts", 100_000, "--rate", args.rate, "--via", args.via, "--quiet"]
        lab.cli("bench", *load, "--seconds", 5)
        load += ["--json", "--warmup", WARM_UP, "--seconds", args.seconds + 10]
        bench = pool.submit(lambda: lab.cli("bench", *load))
        time.sleep(WARM_UP + 2)
        began, end = time.time(), time.monotonic() + args.seconds
        seen = pool.submit(look, lab, end - 4, VICTIM if has_regions else 1)
        FAULTS[args.fault](lab, end)
        held, status = seen.result()
        result = json.loads(bench.result().stdout.splitlines()[-1])
        verdicts = sorted(lab.log_lines("suitability for leases"))

    began -= result["started"] / 1e9
    late = [second for second in result["timeline"] if began + 10 <= second["second"] < began + args.seconds - 1]
    print(*verdicts, sep="\n")
    print(f"{args.fault} began in second {began:.0f}. Leases near its end: {sorted(held.items())}")
    print("Each second's commit p99:", *(round(second["commit_p99_ms"]) for second in result["timeline"]))
    for measure in ("commit_p50_ms", "commit_p99_ms", "read_p99_ms"):
        values = [second[measure] for second in late]
        print(f"{measure} after 10 s: median second {statistics.median(values):.0f}, worst {max(values):.0f}")

    if not result["verified"]:
        broken(f"wrong answers: {result['problems']}")
    if result["failed"] or result["reads_failed"]:
        broken(f"{result['failed']} transfers and {result['reads_failed']} reads failed: {result['failures']}")
    if args.fault in HARMLESS:
        holds("no request failed")
    if held[VICTIM]:
        broken(f"node {VICTIM} still has {held[VICTIM]} leases")
    if not has_regions and f"Node {VICTIM} is slow" not in status and f"Node {VICTIM} was slow" not in status:
        broken(f"status does not name node {VICTIM}: {status}")
    holds(f"no request failed, and node {VICTIM} lost its leases")


main()
