#!/usr/bin/env python3
"""Measures what it costs to lose a zone, and to move a replica. Founds a lab, and removes it.

    benchmarks/placement.py outage [--nodes 25] [--ranges 500] [--seconds 45] [--zones 1 2 3 4 5]
    benchmarks/placement.py move [--accounts 11000000] [--moves 4] [--rate 0]

`outage` kills each zone in turn under load, starts it again, waits as long again, and counts the replicas that moved.
`move` sends one large replica back and forth between two nodes, with a load of `--rate` if that is given.
The load's answers are all checked. TALLYDB names the binary [target/release/tallydb].
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# The cluster is at rest once no replica has moved for this many seconds.
QUIET = 10
FIRST_DATA_RANGE = 2


def tallydb(*args: object) -> str:
    return subprocess.run([TALLYDB, *map(str, args)], check=True, stdout=subprocess.PIPE, text=True).stdout


def start_load(*args: object) -> "subprocess.Popen[bytes]":
    command = [TALLYDB, "bench", "--quiet", "--json", *map(str, args)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def finish_load(load: "subprocess.Popen[bytes]") -> str:
    result = json.loads(load.communicate()[0])
    assert result["verified"], result["problems"]
    return f"commit p50 {result['commit_p50_ms']:.0f} ms, p99 {result['commit_p99_ms']:.0f}; {result['failed']} failed"


def nodes_of(lab: Path) -> Any:
    return json.loads((lab / "lab.json").read_text())["nodes"]


def replicas() -> set[tuple[int, int]]:
    """Each replica's range and node."""
    ranges = json.loads(tallydb("range", "list", "--json"))["ranges"]
    return {(int(each["id"]), int(node)) for each in ranges for node in each["replicas"]}


def count_moves(known: set[tuple[int, int]], seconds: float) -> int:
    """Keeps the `known` replicas up to date for a while, and counts the new ones that no split has made."""
    moves, end = 0, time.time() + seconds
    while time.time() < end:
        now, ranges = replicas(), {each for each, _ in known}
        moves += sum(each in ranges for each, _ in now - known)
        known.clear()
        known |= now
        time.sleep(1)
    return moves


def outage(lab: Path, args: argparse.Namespace) -> None:
    tallydb("lab", "up", "--nodes", args.nodes, "--memory-mib", 256)
    traffic = ["--accounts", 200_000, "--workload", "uniform", "--threads", 2]
    finish_load(start_load(*traffic, "--ranges", args.ranges, "--rate", 10, "--seconds", 1))
    began, known = time.time(), replicas()
    while count_moves(known, QUIET):
        pass
    print(f"{len(known)} replicas on {args.nodes} nodes spread in {time.time() - began - QUIET:.0f} s", flush=True)
    # One load runs throughout, since each begins and ends by reading every account, which moves ranges by itself.
    seconds = (len(args.zones) + 1) * (2 * args.seconds + 10) + 30
    load = start_load(*traffic, "--ranges", 0, "--rate", args.rate, "--seconds", seconds)
    print(f"as the load began, {count_moves(known, 30)} were moved", flush=True)
    print(f"with no zone away, {count_moves(known, 2 * args.seconds)} were moved", flush=True)
    for zone in args.zones:
        away = [node["id"] for node in nodes_of(lab) if node["zone"] == zone]
        held, moved = sum(node in away for _, node in known), 0
        for verb in "kill", "start":
            for node in away:
                tallydb("lab", verb, node)
            moved += count_moves(known, args.seconds)
        print(f"zone {zone} held {held} replicas, and {moved} were moved", flush=True)
    print(finish_load(load))


def snapshot_megabytes(lab: Path) -> float:
    pages = "".join(HTTP.open(f"http://{node['http']}/metrics").read().decode() for node in nodes_of(lab))
    return sum(map(float, re.findall(r"^tallydb_snapshot_sent_bytes_total (\S+)", pages, re.MULTILINE))) / 1e6


def move(lab: Path, args: argparse.Namespace) -> None:
    tallydb("lab", "up", "--memory-mib", 8192)
    # A node has as many threads for snapshots as half of the cores that it claims.
    tallydb("lab", "down")
    manifest = lab / "lab.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | {"cores": args.cores}))
    tallydb("lab", "up")
    traffic = ["--accounts", args.accounts, "--ranges", 0, "--workload", "uniform", "--no-audits"]
    # Placement does not split a range that an operator has just placed.
    tallydb("range", "lease", FIRST_DATA_RANGE, "--to", 2)
    opening = start_load(*traffic, "--rate", 10, "--seconds", 1)
    while opening.poll() is None:
        tallydb("range", "lease", FIRST_DATA_RANGE, "--to", 2)
        time.sleep(2)
    finish_load(opening)
    tallydb("lab", "add", "--zone", 1)
    traffic += ["--rate", args.rate, "--warmup", 1, "--seconds", 3 * args.moves]
    if args.rate:
        print(f"with no move: {finish_load(start_load(*traffic))}", flush=True)
    load = start_load(*traffic) if args.rate else None
    source, target = 1, 6
    for _ in range(args.moves):
        time.sleep(2)
        sent, began = snapshot_megabytes(lab), time.time()
        tallydb("range", "move", FIRST_DATA_RANGE, "--from", source, "--to", target)
        took, sent = time.time() - began, snapshot_megabytes(lab) - sent
        print(f"{sent:.0f} MB in {took:.1f} s: {sent / took:.0f} MB/s", flush=True)
        source, target = target, source
    if load:
        print(f"meanwhile: {finish_load(load)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    trials = parser.add_subparsers(required=True)
    settings = {
        outage: {"nodes": 25, "ranges": 500, "seconds": 45, "rate": 200},
        move: {"accounts": 11_000_000, "moves": 4, "rate": 0, "cores": 8},
    }
    for trial, defaults in settings.items():
        options = trials.add_parser(trial.__name__)
        options.set_defaults(trial=trial)
        for name, default in defaults.items():
            options.add_argument(f"--{name}", type=int, default=default)
    trials.choices["outage"].add_argument("--zones", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as lab:
        os.environ["TALLYDB_DIR"] = lab
        try:
            args.trial(Path(lab), args)
        finally:
            tallydb("lab", "down")


if __name__ == "__main__":
    main()
