#!/usr/bin/env python3
"""Times a standby's lag under load, and its promotion, on two labs that it makes.

    benchmarks/standby.py target/release/tallydb --rate 50000 --seconds 60

The standby follows the source from the start. The lag is sampled from outside, ten times a second, as the age of
the newest moment that the follower has reported. So it includes the wait for the next layer. The load then ends, the
source is fenced, and the standby is promoted at once. With --disaster, the source is killed under load instead.
Both ways, the promoted books must give the audit that the source gives for the same moment.

It prints one line of JSON.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from backup import Cluster, lab

ACCOUNTS = 100_000


def offered_moment(standby: Cluster) -> str:
    """With no final backup a promotion refuses, and names the newest moment that it can open."""
    said = subprocess.run(
        [standby.binary, "restore", "--promote", *standby.flags], check=False, capture_output=True, text=True
    ).stderr
    return (re.search(r"give --at (\d+)", said) or sys.exit(said))[1]


@contextmanager
def running(cluster: Cluster, *words: object) -> Iterator[tuple[subprocess.Popen[str], list[Any]]]:
    """A command, and the growing list of what it has printed."""
    printed: list[Any] = []
    line = [cluster.binary, *map(str, words), "--json", *cluster.flags]
    with subprocess.Popen(line, stdout=subprocess.PIPE, text=True) as command:
        reader = threading.Thread(target=lambda: printed.extend(map(json.loads, command.stdout or ())))
        reader.start()
        try:
            yield command, printed
        finally:
            command.kill()
            reader.join()


def follow(stack: ExitStack, cluster: Cluster, *words: object) -> list[Any]:
    command, printed = stack.enter_context(running(cluster, *words, "--follow"))
    while not printed:
        if command.poll() is not None:
            sys.exit(f"{words[0]} --follow has failed")
        time.sleep(0.1)
    return printed


def measure(args: argparse.Namespace, source: Cluster, standby: Cluster, place: Path) -> dict[str, Any]:
    load = ["bench", "--quiet", "--accounts", ACCOUNTS, "--rate", args.rate, "--seconds"]
    source.ask(*load, 1)
    with ExitStack() as stack:
        follow(stack, source, "backup", "--to", place, "--every", args.every)
        layers = follow(stack, standby, "restore", "--from", place)
        lags, figures = [], {}
        cpu, end = standby.cpu_seconds()[0], time.monotonic() + args.seconds
        with running(source, *load, args.seconds + 30 * args.disaster) as (bench, reports):
            while bench.poll() is None and not (args.disaster and time.monotonic() > end):
                lags.append(time.time() - int(layers[-1]["timestamp"]) / 1e9)
                time.sleep(0.1)
            figures["standby_cores"] = round((standby.cpu_seconds()[0] - cpu) / (len(lags) / 10), 2)
            if args.disaster:
                for pid in source.pids:
                    os.kill(pid, signal.SIGKILL)
                killed = time.time()
        if not args.disaster:
            if bench.returncode:
                sys.exit("the load was not verified")
            figures |= {name: reports[-1][name] for name in ["committed", "failed", "verified"]}
            figures["fence_seconds"] = source.timed("backup", "--final", "--to", str(place))["seconds"]
        began = time.monotonic()
        promoted = standby.ask("restore", "--promote", *(["--at", offered_moment(standby)] if args.disaster else []))
        standby.ask("balance", 1)
        figures["promotion_seconds"] = round(time.monotonic() - began, 2)

    if args.disaster:
        figures["lost_seconds"] = round(killed - int(promoted["timestamp"]) / 1e9, 2)
        subprocess.run([source.binary, "lab", "up", *source.flags], check=True, stdout=subprocess.DEVNULL)
    moment = promoted["timestamp"] if args.disaster else source.ask("status")["sealed_at"]
    audits = [cluster.ask("audit", "--at", moment) for cluster in (source, standby)]
    if audits[0] != audits[1] or promoted["final"] == args.disaster:
        sys.exit("the promoted books differ")
    return figures | {
        "stored_mb": round(standby.stored_mb()),
        "layers": len(layers),
        "median_lag_seconds": round(statistics.median(lags), 2),
        "max_lag_seconds": round(max(lags), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--nodes", type=int, default=5, help="of each lab")
    parser.add_argument("--memory-mib", type=int, default=1024)
    parser.add_argument("--rate", type=int, default=50_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--every", default="5s", help="how often the source takes a layer")
    parser.add_argument("--disaster", action="store_true")
    args = parser.parse_args()
    args.cores = os.cpu_count()
    with (
        tempfile.TemporaryDirectory(prefix="standby-") as work,
        lab(args, Path(work, "source"), 0) as source,
        lab(args, Path(work, "standby"), 0) as standby,
    ):
        print(json.dumps(measure(args, source, standby, Path(work, "backups"))))


if __name__ == "__main__":
    main()
