#!/usr/bin/env python3
"""Runs the standard mix on a new lab, and shows what changes as history grows, and what stalled.

    benchmarks/steady.py target/release/tallydb 200000 600

It prints a line for each sixth of the run, and then the worst seconds, each with the slowest steps
that the nodes logged in it and the threads that were busier than usual.
"""

import json
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

WORST_SECONDS = 6
SLOW_STEP = re.compile(r'^(\S+) .*step="([^"]+)" micros=(\d+)', re.MULTILINE)


@dataclass
class Sample:
    """The nodes together, at the start of one second."""

    cpu_ms: Counter[str]
    written_mib: int
    used_mib: int
    largest_rss_mib: int


def field(path: str, name: str) -> int:
    return int(Path(path).read_text().split(f"\n{name}:")[1].split()[0])


def take_sample(pids: list[int], lab: str) -> Sample:
    cpu_ms: Counter[str] = Counter()
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        try:
            name = (thread / "comm").read_text().strip().removeprefix("tally-")
            cpu_ms[name] += int((thread / "schedstat").read_text().split()[0]) // 10**6
        except OSError:
            pass  # The thread has ended.
    written = sum(field(f"/proc/{pid}/io", "write_bytes") for pid in pids)
    rss = max(field(f"/proc/{pid}/status", "VmRSS") for pid in pids)
    return Sample(cpu_ms, written >> 20, shutil.disk_usage(lab).used >> 20, rss >> 10)


def slowest_steps(lab: str, start: float) -> dict[int, Counter[str]]:
    """For each second of the run, how many milliseconds each kind of step took at most."""
    slowest: dict[int, Counter[str]] = defaultdict(Counter)
    for log in Path(lab).glob("logs/node*"):
        for moment, step, micros in SLOW_STEP.findall(log.read_text()):
            steps = slowest[int(datetime.fromisoformat(moment).timestamp() - start)]
            steps[step] = max(steps[step], int(micros) // 1000)
    return slowest


def largest(counts: Counter[str], count: int, divisor: float = 1) -> str:
    return " ".join(f"{name} {value / divisor:.3g}" for name, value in counts.most_common(count))


def report(result: dict[str, Any], samples: dict[int, Sample], lab: str) -> None:
    start, timeline = result["started"] / 1e9, [second for second in result["timeline"][:-1] if not second["warmup"]]

    def sample_at(second: int) -> Sample:
        return samples[min(samples, key=lambda taken: abs(taken - start - second))]

    length = max(10, len(timeline) // 6)
    for part in (timeline[first : first + length] for first in range(0, len(timeline), length)):
        before, after = sample_at(part[0]["second"]), sample_at(part[-1]["second"] + 1)
        p99s, thousands = [it["commit_p99_ms"] for it in part], max(1, sum(it["committed"] for it in part)) / 1000
        print(
            f"{part[0]['second']}s: p99 {statistics.median(p99s):.0f}..{max(p99s):.0f} ms,",
            f"{(after.written_mib - before.written_mib) // len(part)} MiB/s,",
            f"disk {(after.used_mib - samples[min(samples)].used_mib) >> 10} GiB, RSS {after.largest_rss_mib};",
            f"µs {largest(after.cpu_ms - before.cpu_ms, 9, thousands)}",
        )
    steps = slowest_steps(lab, start)
    whole = sample_at(timeline[-1]["second"] + 1).cpu_ms - sample_at(timeline[0]["second"]).cpu_ms
    usual = Counter({name: total // len(timeline) for name, total in whole.items()})
    for worst in sorted(timeline, key=lambda it: -it["commit_p99_ms"])[:WORST_SECONDS]:
        second = worst["second"]
        busier = sample_at(second + 1).cpu_ms - sample_at(second).cpu_ms - usual
        print(f"at {second}s p99 {worst['commit_p99_ms']:.0f}: {largest(steps[second], 2)}; +ms {largest(busier, 2)}")
    names = ["committed_per_second", "failed", "commit_p50_ms", "commit_p99_ms", "written_bytes_per_transfer"]
    print(*(f"{name} {result[name]:.1f}" for name in names), "verified", result["verified"])


def main(binary: str, rate: str, seconds: str, *flags: str) -> None:
    with tempfile.TemporaryDirectory() as lab, tempfile.TemporaryFile("w+") as output:
        up = ["env", "TALLYDB_LOG=tally_server::driver=debug", binary, "lab", "up", "--dir", lab]
        subprocess.run(up, check=True, stdout=subprocess.DEVNULL)
        try:
            pids = [node["pid"] for node in json.loads(Path(lab, "lab.json").read_text())["nodes"]]
            load = ["--accounts", "5000000", "--rate", rate, "--seconds", seconds, "--warmup", "3", *flags]
            bench = subprocess.Popen([binary, "bench", "--dir", lab, "--json", "--quiet", *load], stdout=output)
            samples: dict[int, Sample] = {}
            while bench.poll() is None:
                time.sleep(1 - time.time() % 1)
                samples[int(time.time())] = take_sample(pids, lab)
            output.seek(0)
            report(json.loads(output.readlines()[-1]), samples, lab)
        finally:
            subprocess.run([binary, "lab", "down", "--dir", lab], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(*sys.argv[1:])
