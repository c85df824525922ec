#!/usr/bin/env python3
"""summary.py FOLDER: prints each run of a trial, from all its hosts' logs, which lie anywhere under FOLDER."""

import json
import re
import sys
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

import samples
from samples import Counters, Sample

Run = dict[str, Any]

STAGES = ("queue", "lookup", "locks", "replication", "commit_wait")
BUSY = ("user", "nice", "system", "irq", "softirq")
EVENTS = ("leases_opened", "leases_lost", "snapshots", "splits", "redirects", "relayed_calls")


def total(parts: Iterable[Counters]) -> Counters:
    """What is missing counts as zero."""
    sums: Counters = defaultdict(float)
    for part in parts:
        for name, value in part.items():
            sums[name] += value
    return sums


class Window:
    """One host's samples that lie within a span of time."""

    def __init__(self, taken: Iterable[Sample], start: float, end: float) -> None:
        self.samples = [sample for sample in taken if start <= sample["from"] and sample["to"] <= end]
        self.seconds = sum(sample["to"] - sample["from"] for sample in self.samples)
        self.machine = self.rates(sample["machine"] for sample in self.samples)
        self.nodes = sorted({name for it in self.samples for name in it["processes"] if name.startswith("node")})

    def rates(self, gains: Iterable[Counters]) -> Counters:
        return total([{name: gain / self.seconds for name, gain in total(gains).items()}])

    def of(self, process: str, part: str) -> Counters:
        """What a process's counters gained in a second."""
        return self.rates(it["processes"][process][part] for it in self.samples if process in it["processes"])

    def peak_mib(self, process: str) -> int:
        return max((it["processes"][process]["mib"] for it in self.samples if process in it["processes"]), default=0)


def measured(run: Run) -> tuple[float, float]:
    """When the run's figures begin and end."""
    start = run["started"] / 1e9 + run["warmup_seconds"]
    return start, start + run["seconds"]


def each_node(windows: list[Window], part: str) -> list[Counters]:
    return [window.of(node, part) for window in windows for node in window.nodes]


def quantile_ms(metrics: Counters, name: str, label: str, rank: float) -> float:
    """Interpolates within a bucket, as Prometheus does."""
    pattern = re.compile(rf'{name}_bucket\{{{label}le="(.*)"\}}')
    # A bucket that gained nothing was left out, and so the lowest here is taken to begin at zero.
    tops = sorted((float(found[1]), count) for key, count in metrics.items() if (found := pattern.fullmatch(key)))
    for (low, below), (high, count) in pairwise([(0.0, 0.0), *tops]):
        if count >= (wanted := rank * tops[-1][1]):
            return 1000 * (low if high == float("inf") else low + (high - low) * (wanted - below) / (count - below))
    return 0.0


def latency(metrics: Counters, name: str, label: str = "") -> str:
    """A histogram's mean, median and 99th percentile, in ms."""
    labels = f"{{{label}}}" if label else ""
    mean = 1000 * metrics[f"{name}_sum{labels}"] / (metrics[f"{name}_count{labels}"] or 1)
    ranks = (quantile_ms(metrics, name, label and f"{label},", rank) for rank in (0.5, 0.99))
    return "/".join(f"{value:.1f}" for value in (mean, *ranks))


def outcome(run: Run) -> str:
    verdict = "verified" if run["verified"] else f"NOT VERIFIED: {run['problems'][0][:100]}"
    return (
        f"{run['committed_per_second']:.0f}/s, failed {run['failed']}+{run['reads_failed']}, "
        f"commit p50/p99 {run['commit_p50_ms']:.1f}/{run['commit_p99_ms']:.1f}, "
        f"read {run['read_p50_ms']:.1f}/{run['read_p99_ms']:.1f}, {run['ranges']} ranges, "
        f"set-up {run['setup_seconds']:.0f} s, check {run['check_seconds']:.0f} s, {verdict}"
    )


def each_second(run: Run, figure: str) -> str:
    return f"{figure} by second: " + " ".join(f"{it[figure]:.0f}" for it in run["timeline"] if not it["warmup"])


def stages(windows: list[Window]) -> str:
    metrics = total(each_node(windows, "metrics"))
    each = (f"{stage} " + latency(metrics, "commit_stage_seconds", f'stage="{stage}"') for stage in STAGES)
    whole, writes = latency(metrics, "commit_seconds"), latency(metrics, "log_write_seconds")
    return f"ms, mean/p50/p99: commit {whole}, {', '.join(each)}, log write {writes}"


def threads(run: Run, windows: list[Window]) -> str:
    """For each kind of thread: its CPU and its wait for a core, for a transfer, and its busiest thread's share."""
    used, busiest = total(each_node(windows, "threads")), each_node(windows, "busiest")
    scale = 1e6 * run["seconds"] / max(1, run["committed"] + run["declined"])
    running = {name.removeprefix("run "): cores for name, cores in used.items() if name.startswith("run ")}
    kinds = (
        f"{kind} {cores * scale:.1f}/{used[f'wait {kind}'] * scale:.1f}/{100 * max(it[kind] for it in busiest):.0f}"
        for kind, cores in sorted(running.items(), key=lambda kind: -kind[1])
        if cores >= sum(running.values()) / 100
    )
    return f"{sum(running.values()) * scale:.1f} us a transfer; us run/us runnable/busiest %: {', '.join(kinds)}"


def events(seconds: float, windows: list[Window]) -> str:
    metrics = total(each_node(windows, "metrics"))
    counts = {name: metrics[f"{name}_total"] for name in EVENTS}
    counts |= {"refused for " + name.split('"')[1]: it for name, it in metrics.items() if name.startswith("overloads_")}
    counts |= {name.split('"')[1]: it for name, it in metrics.items() if name.startswith("range_changes_")}
    return ", ".join(f"{name} {rate * seconds:.0f}" for name, rate in counts.items() if rate) or "no events"


def machine(window: Window) -> str:
    rates = window.machine
    return (
        f"cores busy {sum(rates[state] for state in BUSY):.1f} of {window.samples[0]['cores']} "
        f"(kernel {rates['system'] + rates['softirq']:.1f}), steal {rates['steal']:.2f}, "
        f"packets/s in {rates['packets_in']:.0f} out {rates['packets_out']:.0f} resent {rates['retransmits']:.0f}, "
        f"MB/s sent {rates['bytes_out'] / 1e6:.0f} disk {rates['disk_bytes'] / 1e6:.0f}, "
        f"disk busy {100 * rates['disk_busy']:.0f}%"
    )


def describe(name: str, run: Run, hosts: dict[str, list[Sample]], faults: list[dict[str, Any]]) -> Iterable[str]:
    start, end = measured(run)
    yield f"== {name}: {outcome(run)}"
    yield from (each_second(run, figure) for figure in ("committed", "commit_p99_ms"))
    if run["failed"]:
        yield each_second(run, "failed")
    for fault in sorted(faults, key=lambda fault: float(fault["time"])):
        yield f"at {fault['time'] - start:.1f} s: {fault['what']}"
    windows = {host: window for host, taken in hosts.items() if (window := Window(taken, start, end)).samples}
    if not any(window.nodes for window in windows.values()):
        yield "no node's sample lies within the run"
        return
    every = list(windows.values())
    yield from (stages(every), threads(run, every), events(run["seconds"], every))
    steals = [window.machine["steal"] for window in every]
    yield f"steal on {len(windows)} hosts: median {median(steals):.2f} cores, most {max(steals):.2f}"
    for host, window in windows.items():
        mib = max(window.peak_mib(process) for process in window.nodes or ["bench"])
        yield f"  {host} {','.join(window.nodes) or 'load'}: {machine(window)}, {mib} MiB"


def main(folder: Path) -> None:
    """Fails unless there are runs, and every one was verified."""
    hosts = {path.name.removesuffix(".samples.gz"): list(samples.read(path)) for path in folder.rglob("*.samples.gz")}
    hosts = dict(sorted(hosts.items(), key=lambda host: (len(host[0]), host[0])))
    texts = {path.name.removesuffix(".run.json"): path.read_text() for path in folder.rglob("*.run.json")}
    runs = {name: json.loads(text) for name, text in texts.items() if text}
    for name, run in sorted(runs.items(), key=lambda run: int(run[1]["started"])):
        lines = (line for path in folder.rglob(f"{name}.faults") for line in path.read_text().splitlines())
        print("\n".join(describe(name, run, hosts, [json.loads(line) for line in lines])))
    if failed := [name for name in texts if not runs.get(name, {}).get("verified")]:
        sys.exit(f"error: no verified result of {', '.join(failed)}")
    if not runs:
        sys.exit(f"error: no run has a result under {folder}")


if __name__ == "__main__":
    main(Path(sys.argv[1])) if len(sys.argv) == 2 else sys.exit(__doc__)
