#!/usr/bin/env python3
"""Measures one process of `tallydb feed --to` with a real Kafka broker. Founds a lab of five nodes, and removes it.

    scripts/setup.sh kafka && benchmarks/events.py 100000

It samples the lag while `bench` offers the standard mix at that rate, and then times the delivery of all those events
again under a new name. Both topics are then compared with the feed. TALLYDB names the binary [target/release/tallydb].
"""

import argparse
import importlib
import os
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

FAULTS = Path(__file__).resolve().parents[1] / "tests/faults"
sys.path += [str(FAULTS), str(FAULTS / "events")]
labs, sinks = map(importlib.import_module, ["lab", "sinks"])
WARMUP_SECONDS = 5


def lines_of(*command: object) -> Iterator[bytes]:
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield from process.stdout
    assert process.returncode == 0, command


def fields_hash(line: bytes) -> int:
    return hash(line[line.index(b'"kind"') :])


def verify(kafka: Any, topic: str, wanted: tuple[int, int]) -> None:
    """With no fault there is no repeat, so the topic must have just the feed's lines, in order in each partition."""
    count, total = 0, 0
    last: dict[bytes, bytes] = {}
    for line in lines_of(*kafka.java, "Topics", kafka.brokers, "read", topic):
        partition, _, _, value = line.split(b"\t", 3)
        timestamp = value[13:32]
        assert last.get(partition, b"") <= timestamp, line
        last[partition] = timestamp
        count, total = count + 1, total + fields_hash(value)
    assert (count, total) == wanted, f"{topic} has {count} records, and the feed has {wanted[0]} lines"


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def follow(feeder: Any, load: list[object], seconds: int) -> None:
    bench = subprocess.Popen(list(map(str, [*load, "--seconds", seconds])), stdout=subprocess.DEVNULL)
    samples = []
    while bench.poll() is None:
        samples.append((time.monotonic(), feeder.metric("delivered_total"), feeder.metric("lag_seconds")))
        time.sleep(0.05)
    assert bench.returncode == 0, "the load has failed"
    # The load's end is the last moment at which events arrived. Its check comes after that.
    end = next(at for at, count, _ in samples if count >= samples[-1][1] * 0.999)
    steady = [sample for sample in samples if end - seconds <= sample[0] <= end]
    lags = sorted(lag for _, _, lag in steady)
    rate = (steady[-1][1] - steady[0][1]) / (steady[-1][0] - steady[0][0])
    cost = 1e6 * cpu_seconds(feeder.process.pid) / samples[-1][1]
    print(
        f"following: {rate:.0f} events/s, lag median {statistics.median(lags):.2f} s, "
        f"p99 {lags[len(lags) * 99 // 100]:.2f} s, worst {lags[-1]:.2f} s, {cost:.1f} us of CPU each",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rate", type=int, help="transfers a second")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--partitions", type=int, default=12)
    parser.add_argument("--entries", action="store_true")
    args = parser.parse_args()
    mode = ["--entries"] if args.entries else []
    with sinks.Kafka() as kafka, labs.Lab() as lab:
        bench: list[object] = [labs.BINARY, "bench", "--dir", lab.dir, "--accounts", args.accounts, "--quiet"]
        list(lines_of(*bench, "--rate", 100, "--seconds", 1))
        live, again = (kafka.create(topic, args.partitions) for topic in ["live", "again"])
        since = ["--since", lab.ok("/v1/clock")["earliest"], *mode]
        with sinks.Feeder(lab, live, "live", *since, "--metrics", "127.0.0.1:0") as feeder:
            follow(feeder, [*bench, "--rate", args.rate, "--warmup", WARMUP_SECONDS], args.seconds)
            feeder.process.terminate()
            feeder.ends()
        sinks.Feeder(lab, live, "live", "--once", *mode).ends()

        began = time.monotonic()
        assert sinks.Feeder(lab, again, "again", *since, "--once").process.wait() == 0
        took = time.monotonic() - began
        count, total = 0, 0
        for line in lines_of(labs.BINARY, "feed", "--dir", lab.dir, *since, "--once"):
            count, total = count + 1, total + fields_hash(line)
        print(f"catching up: {count / took:.0f} events/s, {count} events in {took:.1f} s", flush=True)
        for topic in ["live", "again"]:
            verify(kafka, topic, (count, total))
    print("verified")


if __name__ == "__main__":
    main()
