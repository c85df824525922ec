"""What can be shown of one load on a lab, besides its outcome. Each function gives some lines."""

import re
import subprocess
import threading
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from statistics import mean, median

import summary
from labs import Lab, Measured
from summary import Run, Window

WORST_SECONDS = 3
# What only some seconds have much of.
BACKGROUND = ("audit", "flush", "compact", "seal")
PROFILED_SECONDS = 10
PROFILED_THREADS = 7
PROFILED_FUNCTIONS = 14
# What a symbol has besides its path: traits, type arguments, a hash, closures.
DECORATIONS = re.compile(r" as [^>]*|(?<=\w)<[^<>]*>|::h[0-9a-f]{16}.*|\{+closure.*")


def cores(threads: dict[str, float], state: str = "run") -> float:
    return sum(seconds for name, seconds in threads.items() if name.startswith(f"{state} "))


def stages(measured: Measured) -> Iterable[str]:
    yield summary.stages([measured.window()])


def threads(measured: Measured) -> Iterable[str]:
    yield summary.threads(measured.run, [measured.window()])


def machine(measured: Measured) -> Iterable[str]:
    """The machine's load, and how evenly the nodes shared it."""
    window, each = measured.window(), []
    yield summary.machine(window)
    for node in window.nodes:
        metrics = window.of(node, "metrics")
        p99 = summary.quantile_ms(metrics, "commit_seconds", "", 0.99)
        each.append(f"{metrics['outcomes_total'] / 1000:.0f}/{cores(window.of(node, 'threads')):.1f}/{p99:.0f}")
    writing = mean(it["log_write_seconds_sum"] for it in summary.each_node([window], "metrics"))
    sender = 100 * window.of("bench", "busiest")["load"]
    yield f"nodes, k transfers/cores/p99: {' '.join(each)}; {writing:.2f} log writes under way; sender {sender:.0f}%"


def events(measured: Measured) -> Iterable[str]:
    before = Window(measured.taken, 0, summary.measured(measured.run)[0])
    yield f"in the {before.seconds:.0f} s before: {summary.events(before.seconds, [before])}"
    yield f"in the run: {summary.events(measured.run['seconds'], [measured.window()])}"


def timeline(measured: Measured) -> Iterable[str]:
    yield summary.each_second(measured.run, "commit_p99_ms")
    if measured.run["failed"]:
        yield summary.each_second(measured.run, "failed")


def warm_up(measured: Measured) -> Iterable[str]:
    committed = (f"{it['committed'] / 1000:.0f}" for it in measured.run["timeline"] if it["warmup"])
    yield f"thousands committed in each second of the warm-up: {' '.join(committed)}"


def slowest_commits(measured: Measured) -> Iterable[str]:
    """The stages of the slowest logged commits, as many as a thousandth of those that were timed."""
    start, end = summary.measured(measured.run)
    commits = []
    for log in measured.lab.folder.glob("logs/node*.log"):
        for logged, fields in re.findall(r"^(\S+) .* slow commit (.*)$", log.read_text(), re.M):
            # A line is written up to two seconds late.
            if start + 2 <= datetime.fromisoformat(logged).timestamp() <= end:
                commits.append({name: float(ms) for name, ms in re.findall(r"(\w+)_ms=(\S+)", fields)})
    commits.sort(key=lambda commit: -commit["total"])
    # One commit in 17 is timed.
    worst = commits[: max(1, measured.run["committed"] // 17 // 1000)]
    means = (f"{stage} {mean(commit[stage] for commit in worst):.1f}" for stage in (worst or [{}])[0])
    yield f"slowest {len(worst)} logged commits, mean ms: {', '.join(means)}"


def slowest_seconds(measured: Measured) -> Iterable[str]:
    """What the machine did in the seconds with the worst p99, beside its median second."""
    run, margin = measured.run, measured.sample_seconds

    def conditions(second: int) -> list[float]:
        start = run["started"] / 1e9 + second
        window = Window(measured.taken, start - margin / 2, start + 1 + margin)
        threads, metrics = (summary.total(summary.each_node([window], part)) for part in ("threads", "metrics"))
        return [
            summary.quantile_ms(metrics, "log_write_seconds", "", 0.99),
            window.machine["disk_bytes"] / 1e6,
            window.machine["steal"],
            cores(threads, "wait"),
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


def record_profile(lab: Lab, _over: threading.Event) -> None:
    pids = ",".join(str(node.pid) for node in lab.nodes().values())
    command = f"perf record -q -F 299 -o {lab.folder}/perf -p {pids} -- sleep {PROFILED_SECONDS}"
    subprocess.run(command.split(), check=True, stdout=subprocess.DEVNULL)


def profile(measured: Measured) -> Iterable[str]:
    """For the busiest kinds of thread: the shares of each crate, and of the dearest functions."""
    command = ["perf", "script", "-i", str(measured.lab.folder / "perf"), "-F", "comm,ip,sym"]
    functions: dict[str, Counter[str]] = defaultdict(Counter)
    crates: dict[str, Counter[str]] = defaultdict(Counter)
    listing = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    for thread, address, symbol in re.findall(r"^ *(\S+) +([0-9a-f]+) (.*)$", listing, re.M):
        kind = re.sub(r"^tally-|[-:\d]", "", thread)
        path = re.findall(r"[A-Za-z_]\w+", DECORATIONS.sub("", symbol))
        crate = path[0].removeprefix("tally_") if len(path) > 1 else "libc"
        crates[kind]["kernel" if address.startswith("ffff") else crate] += 1
        functions[kind][".".join(path[-2:])[-32:]] += 1
    for kind in sorted(crates, key=lambda kind: -crates[kind].total())[:PROFILED_THREADS]:
        for counts in crates[kind], functions[kind]:
            shares = ((name, 100 * count / counts.total()) for name, count in counts.most_common(PROFILED_FUNCTIONS))
            yield f"{kind} %: " + " ".join(f"{name} {share:.0f}" for name, share in shares if share >= 1.5)


ALL: dict[str, Callable[[Measured], Iterable[str]]] = {
    "stages": stages,
    "threads": threads,
    "machine": machine,
    "events": events,
    "timeline": timeline,
    "warm-up": warm_up,
    "commits": slowest_commits,
    "seconds": slowest_seconds,
    "profile": profile,
}
