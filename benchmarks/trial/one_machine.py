#!/usr/bin/env python3
"""Shows where the time goes: the standard mix at each rate in turn, on a new lab of five nodes.

Each rate gets its outcome. The first also gets a commit's stages, the threads, the slowest seconds and
commits, and the time and memory that `tallydb check` needs for its history. TALLYDB names the binary.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from statistics import mean, median

import samples
import summary
from samples import Process, Sample
from summary import Run, Window

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
SAMPLE_SECONDS = 0.25
WORST_SECONDS = 3
# What only some seconds have much of.
BACKGROUND = ("audit", "flush", "compact", "seal")


@contextmanager
def lab(folder: Path) -> Iterator[dict[str, Process]]:
    """Each node logs the slowest commits of every second."""
    try:
        command = [TALLYDB, "lab", "up", "--dir", str(folder), "--nodes", "5", "--", "--slow-commit", "1ms"]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        nodes = json.loads((folder / "lab.json").read_text())["nodes"]
        yield {f"node{node['id']}": Process(node["pid"], node["http"]) for node in nodes}
    finally:
        subprocess.run([TALLYDB, "lab", "down", "--dir", folder], stdout=subprocess.DEVNULL)


def bench(folder: Path, nodes: dict[str, Process], flags: str) -> tuple[Run, list[Sample]]:
    command = [TALLYDB, "bench", "--dir", str(folder), "--quiet", "--json", *flags.split()]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as load:
        processes, path = {**nodes, "bench": Process(load.pid)}, folder / "samples.gz"
        args = path, SAMPLE_SECONDS, lambda: processes, lambda: load.returncode is not None
        sampler = threading.Thread(target=samples.record, args=args)
        sampler.start()
        output, complaints = load.communicate()
        sampler.join()
    if not output:
        raise SystemExit(complaints)
    return json.loads(output), list(samples.read(path))


def check(history: Path) -> str:
    began = time.monotonic()
    process = subprocess.Popen([TALLYDB, "check", history, "--scratch", history.parent], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    return (
        f"check of {history.stat().st_size >> 20} MiB: {time.monotonic() - began:.1f} s, "
        f"{usage.ru_utime + usage.ru_stime:.0f} s of CPU, {usage.ru_maxrss >> 10} MiB{', FAILED' if status else ''}"
    )


def spread(window: Window) -> str:
    """How evenly the nodes were loaded."""
    each = []
    for node in window.nodes:
        metrics, threads = window.of(node, "metrics"), window.of(node, "threads")
        cores = sum(seconds for name, seconds in threads.items() if name.startswith("run "))
        p99 = summary.quantile_ms(metrics, "commit_seconds", "", 0.99)
        each.append(f"{metrics['outcomes_total'] / 1000:.0f}/{cores:.1f}/{p99:.0f}")
    writing = mean(it["log_write_seconds_sum"] for it in summary.each_node([window], "metrics"))
    load = sum(seconds for name, seconds in window.of("bench", "threads").items() if name.startswith("run "))
    return f"nodes, k transfers/cores/p99: {' '.join(each)}; {writing:.2f} log writes under way; load {load:.1f} cores"


def slowest_commits(folder: Path, run: Run) -> str:
    """The stages of the slowest logged commits, as many as a thousandth of those that were timed."""
    start, end = summary.measured(run)
    commits = []
    for log in folder.glob("logs/node*.log"):
        for logged, fields in re.findall(r"^(\S+) .* slow commit (.*)$", log.read_text(), re.M):
            # A line is written up to two seconds late.
            if start + 2 <= datetime.fromisoformat(logged).timestamp() <= end:
                commits.append({name: float(ms) for name, ms in re.findall(r"(\w+)_ms=(\S+)", fields)})
    commits.sort(key=lambda commit: -commit["total"])
    # One commit in 17 is timed.
    worst = commits[: max(1, run["committed"] // 17 // 1000)]
    means = (f"{stage} {mean(commit[stage] for commit in worst):.1f}" for stage in (worst or [{}])[0])
    return f"slowest {len(worst)} logged commits, mean ms: {', '.join(means)}"


def slowest_seconds(run: Run, taken: list[Sample]) -> Iterable[str]:
    """What the machine did in the seconds with the worst p99, beside its median second."""

    def conditions(second: int) -> list[float]:
        start = run["started"] / 1e9 + second
        window = Window(taken, start - SAMPLE_SECONDS / 2, start + 1 + SAMPLE_SECONDS)
        threads, metrics = (summary.total(summary.each_node([window], part)) for part in ("threads", "metrics"))
        return [
            summary.quantile_ms(metrics, "log_write_seconds", "", 0.99),
            window.machine["disk_bytes"] / 1e6,
            window.machine["steal"],
            sum(seconds for name, seconds in threads.items() if name.startswith("wait ")),
            *(threads[f"run {kind}"] for kind in BACKGROUND),
        ]

    seconds = {it["second"]: [it["commit_p99_ms"], *conditions(it["second"])] for it in measured_seconds(run)}
    yield f"second: p99, log write p99, disk MB, steal, runnable, cores of {' '.join(BACKGROUND)}"
    rows = [("median", [median(column) for column in zip(*seconds.values(), strict=True)])]
    rows += [(str(it), seconds[it]) for it in sorted(seconds, key=lambda it: -seconds[it][0])[:WORST_SECONDS]]
    for name, row in rows:
        yield f" {name}: " + " ".join(f"{value:.{0 if place < 3 else 1}f}" for place, value in enumerate(row))


def measured_seconds(run: Run) -> list[Run]:
    return [second for second in run["timeline"] if not second["warmup"] and second["committed"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--accounts", type=int, default=5_000_000)
    parser.add_argument("--seconds", type=int, default=30)
    parser.add_argument("--warmup", type=int, default=5)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("rates", type=int, nargs="+", help="transfers offered in a second")
    args = parser.parse_args()
    flags = f"--accounts {args.accounts} --seconds {args.seconds} --warmup {args.warmup} --seed {args.seed}"
    with tempfile.TemporaryDirectory() as work:
        folder, history = Path(work, "lab"), Path(work, "history")
        with lab(folder) as nodes:
            for place, rate in enumerate(args.rates):
                keep = f"--history {history}" if place == 0 else ""
                run, taken = bench(folder, nodes, f"{flags} --rate {rate} {keep}")
                window = Window(taken, *summary.measured(run))
                cost = 1e6 * run["server_cpu_seconds"] / max(1, run["committed"])
                print(f"{summary.outcome(run)}, {cost:.1f} us, steal {window.machine['steal']:.2f}", flush=True)
                if keep:
                    lines = [summary.stages([window]), summary.threads(run, [window]), summary.machine(window)]
                    lines += [spread(window), slowest_commits(folder, run), *slowest_seconds(run, taken)]
                    lines += [summary.each_second(run, "commit_p99_ms")]
                    print("\n".join(lines), flush=True)
        print(check(history))


if __name__ == "__main__":
    main()
