#!/usr/bin/env python3
"""Runs rows of the benchmark on this machine, each on a new lab, and checks every answer.

A ROW is a name, which may be followed by rates to run in turn on one lab: standard:150000,200000.
TALLYDB names the binary, and TMPDIR the place for labs. The rows:
"""

import argparse
import math
import sys
import tempfile
from dataclasses import dataclass, replace
from pathlib import Path

import details
import labs
from labs import Measured, Sideline

# The generator keeps its history in memory, so that the disk has only the nodes' writes.
MEMORY = "/dev/shm"
LONG_RUN_TRANSFERS = 100_000_000


@dataclass(frozen=True)
class Row:
    """What a row changes of the standard mix and its set-up."""

    about: str
    rate: int
    nodes: int = 5
    accounts: int = 5_000_000
    warmup: int = 5
    # None is as long as the long run's transfers take.
    seconds: int | None = 60
    lab_flags: str = ""
    load_flags: str = ""
    fault: Sideline | None = None
    # Whether the nodes start again once the accounts are open, and so have no row in memory.
    restarts: bool = False
    shows: tuple[str, ...] = ()


TRANSFERS_ALONE = "--no-reads --no-audits"
FORTY = Row("", 20_000, nodes=40, accounts=2_000_000, warmup=60, seconds=300, shows=("events",))
ROWS = {
    "standard": Row("the standard mix", 150_000),
    "long": Row("the same, for 100 million transfers", 150_000, seconds=None),
    "quiet": Row("a light load", 5_000),
    "ranges": Row("ten times the ranges", 100_000, load_flags="--ranges 640"),
    "payer": Row(
        "one account pays all, with UUIDv7 ids, from a cold start",
        150_000,
        warmup=0,
        load_flags=f"--workload hot-payer --ids uuid7 {TRANSFERS_ALONE}",
    ),
    "hostile": Row("the hostile mix", 37_500, load_flags="--workload hostile"),
    "stream": Row("through the libraries' stream", 150_000, load_flags="--via stream"),
    "wide-clock": Row("with ε = 250 ms", 150_000, lab_flags="--uncertainty 250ms"),
    "failover": Row(
        "the merchant's leaseholder is killed",
        200_000,
        seconds=20,
        fault=labs.kill_the_merchants_leaseholder,
        shows=("timeline",),
    ),
    "surge": Row(
        "four times the rate during the warm-up",
        200_000,
        warmup=10,
        seconds=10,
        load_flags="--surge 4",
        shows=("warm-up", "timeline"),
    ),
    "ten": Row("ten nodes; to force relays, build with RELAY_ABOVE at 0", 150_000, nodes=10),
    "frozen": Row(
        "25 nodes, of which a coordinator is frozen for a second at a time",
        50_000,
        nodes=25,
        accounts=2_000_000,
        warmup=15,
        fault=labs.freeze_coordinators,
        shows=("events",),
    ),
    "cold": Row(
        "two cold rows for nearly every transfer; their cost is that of the `query` threads",
        50_000,
        accounts=20_000_000,
        warmup=0,
        seconds=20,
        load_flags=f"--workload uniform {TRANSFERS_ALONE}",
        restarts=True,
        shows=("threads",),
    ),
    "calm": replace(FORTY, about="what moves on forty nodes in five minutes"),
    "stalls": replace(FORTY, about="the same, with each frozen for a tenth of the time", fault=labs.stall_every_node),
}


def outcome(measured: Measured) -> str:
    run = measured.run
    transfers, seconds = max(1, run["committed"] + run["declined"]), run["seconds"]
    failures = "".join(f" {code} {count}" for code, count in run["failures"].items())
    return (
        f"{run['committed_per_second']:.0f}/s, failed {run['failed']}+{run['reads_failed']}{failures}, "
        f"commit {run['commit_p50_ms']:.1f}/{run['commit_p99_ms']:.1f}, "
        f"read {run['read_p50_ms']:.1f}/{run['read_p99_ms']:.1f}, "
        f"audit {run['audit_max_ms'] / 1000:.1f} s, "
        f"{1e6 * run['server_cpu_seconds'] / transfers:.1f} us, {run['written_bytes_per_transfer'] or 0:.0f} B, "
        f"cores {run['server_cpu_seconds'] / seconds:.1f}+{run['bench']['cpu_seconds'] / seconds:.1f}, "
        f"steal {measured.window().machine['steal']:.2f}, {max(it['peak_rss_mib'] for it in run['servers'])} MiB, "
        f"{run['ranges']} ranges, " + ("verified" if run["verified"] else f"NOT VERIFIED: {run['problems'][0][:100]}")
    )


def run_row(name: str, rates: list[int], args: argparse.Namespace) -> bool:
    """Returns whether every run was verified."""
    row, is_verified = ROWS[name], True
    shows = dict.fromkeys([*row.shows, *args.show])
    sidelines: list[Sideline] = [details.record_profile] if "profile" in shows else []
    sidelines += [row.fault] if row.fault else []
    with (
        tempfile.TemporaryDirectory() as work,
        tempfile.TemporaryDirectory(dir=MEMORY) as memory,
        labs.founded(Path(work, "lab"), f"--nodes {args.nodes or row.nodes} {row.lab_flags}") as lab,
    ):
        flags = f"--accounts {args.accounts or row.accounts} --seed {args.seed} --history {memory}/history"
        flags += f" {row.load_flags} {args.flags}"
        if row.restarts:
            labs.measure(lab, f"{flags} --rate 10", 0, 1)
            lab.tallydb("lab down")
            lab.tallydb("lab up")
        for rate in rates or [row.rate]:
            seconds = args.seconds or row.seconds or math.ceil(LONG_RUN_TRANSFERS / rate)
            warmup = row.warmup if args.warmup is None else args.warmup
            measured = labs.measure(lab, f"{flags} --rate {rate}", warmup, seconds, sidelines)
            print(f"{name}:{rate} {outcome(measured)}", flush=True)
            for shown in shows:
                print("\n".join(details.ALL[shown](measured)), flush=True)
            is_verified &= measured.run["verified"]
    return is_verified


def parse_row(text: str) -> tuple[str, list[int]]:
    name, _, rates = text.partition(":")
    if name not in ROWS:
        raise argparse.ArgumentTypeError(f"there is no row named {name}")
    return name, [int(rate) for rate in rates.split(",") if rate]


def main() -> None:
    rows = "".join(f"\n  {name:11} {row.about} [{row.rate}]" for name, row in ROWS.items())
    parser = argparse.ArgumentParser(description=f"{__doc__}{rows}", formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", type=parse_row, nargs="+", metavar="ROW")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--show", action="append", choices=details.ALL, default=[], help="`profile` needs perf")
    parser.add_argument("--flags", default="", help="more flags of `tallydb bench`, as in --flags=--no-audits")
    for setting in "nodes", "accounts", "warmup", "seconds":
        parser.add_argument(f"--{setting}", type=int, help="in place of the row's")
    args = parser.parse_args()
    verdicts = [run_row(name, rates, args) for name, rates in args.rows]
    if not all(verdicts):
        sys.exit("error: a run was not verified")


if __name__ == "__main__":
    main()
