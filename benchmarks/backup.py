#!/usr/bin/env python3
"""Times a full backup, an incremental one of no changes, and a restore, and checks the restored books.

On two running clusters, of which the first is idle and the second is empty:

    benchmarks/backup.py target/release/tallydb --place s3://books/trial --source 10.0.1.1:7401 --target 10.0.2.1:7401

On labs that it makes, here with three million transfers, and five cores for all the nodes together:

    benchmarks/backup.py target/release/tallydb --nodes 5 --transfers 3000000 --cores 5

It prints one line of JSON. A megabyte is one of the store, on one replica. Processor time is known only for labs.
"""

import argparse
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

EMPTY_LAYERS = 5


@dataclass
class Cluster:
    binary: str
    flags: list[str]
    pids: list[int] = field(default_factory=list)

    def ask(self, *words: object) -> Any:
        line = [self.binary, *map(str, words), "--json", *self.flags]
        return json.loads(subprocess.run(line, check=True, stdout=subprocess.PIPE).stdout.splitlines()[-1])

    def cpu_seconds(self) -> tuple[float, float]:
        """The nodes', and that of the commands that have ended."""
        stats = (Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in self.pids)
        own = resource.getrusage(resource.RUSAGE_CHILDREN)
        return sum(int(it[11]) + int(it[12]) for it in stats) / os.sysconf("SC_CLK_TCK"), own.ru_utime + own.ru_stime

    def timed(self, *words: str) -> dict[str, Any]:
        """What a command printed, with its times, and when each of its phases began."""
        before, began, starts = self.cpu_seconds(), time.monotonic(), dict[str, float]()
        line = [self.binary, *words, "--json", *self.flags]
        with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as command:
            for said in command.stdout or []:
                if ": 0 of " in said:
                    starts.setdefault(said.split(":")[0], round(time.monotonic() - began, 2))
        if command.returncode:
            sys.exit(said)
        nodes, own = (round(after - it, 2) for after, it in zip(self.cpu_seconds(), before, strict=True))
        times = {"seconds": round(time.monotonic() - began, 3), "nodes_cpu": nodes, "command_cpu": own}
        return {**json.loads(said), **times, "phases": starts}

    def stored_mb(self) -> float:
        nodes, ranges = self.ask("node", "list")["nodes"], self.ask("range", "list")["ranges"]
        return sum(int(node["bytes"]) for node in nodes) / len(ranges[0]["replicas"]) / 1e6

    def pin(self, cores: int) -> None:
        """Holds the nodes to the first so many cores."""
        chosen = sorted(os.sched_getaffinity(0))[:cores]
        for pid in self.pids:
            subprocess.run(["taskset", "-acp", ",".join(map(str, chosen)), str(pid)], capture_output=True)


@contextmanager
def lab(args: argparse.Namespace, folder: Path, transfers: int) -> Iterator[Cluster]:
    """A lab with this many transfers. One that is there already is used as it is."""
    cluster, is_new = Cluster(args.binary, ["--dir", str(folder)]), not folder.exists()
    size = ["--nodes", str(args.nodes), "--memory-mib", str(args.memory_mib)]
    try:
        subprocess.run([args.binary, "lab", "up", *cluster.flags, *size], check=True, stdout=subprocess.DEVNULL)
        cluster.pids = [node["pid"] for node in json.loads((folder / "lab.json").read_text())["nodes"]]
        if is_new and transfers:
            load = ["--rate", args.rate, "--seconds", max(1, transfers // args.rate), "--timeout", "60s"]
            books = ["--accounts", 20_000 * args.nodes, "--workload", args.workload, "--no-reads", "--no-audits"]
            cluster.ask("bench", "--quiet", *load, *books)
            time.sleep(args.settle)
        time.sleep(3 if transfers else 0)  # The ranges report their sizes.
        cluster.pin(args.cores)
        yield cluster
    finally:
        subprocess.run([args.binary, "lab", "down", *cluster.flags], stdout=subprocess.DEVNULL)


def rates(run: dict[str, Any], megabytes: float) -> dict[str, Any]:
    kept = ["seconds", "nodes_cpu", "command_cpu", "tasks_by_command", "phases"]
    figures = {"mb_per_second": round(megabytes / run["seconds"], 1)}
    if run["nodes_cpu"]:
        figures["mb_per_cpu_second"] = round(megabytes / (run["nodes_cpu"] + run["command_cpu"]), 1)
    return figures | {name: run[name] for name in kept if name in run}


def back_up(source: Cluster, place: str) -> dict[str, Any]:
    megabytes, audit = source.stored_mb(), source.ask("audit")
    full = source.timed("backup", "--to", place)
    layers = [source.timed("backup", "--incremental", "--to", place) for _ in range(EMPTY_LAYERS)]
    empty = {name: statistics.median(it[name] for it in layers) for name in ["seconds", "nodes_cpu", "items"]}
    sizes = {"stored_mb": round(megabytes), "backup_mb": round(full["bytes"] / 1e6), "items": full["items"]}
    return sizes | {"backup": rates(full, megabytes), "empty_layer": empty, "audit": audit}


def restore(target: Cluster, place: str, figures: dict[str, Any]) -> None:
    figures["restore"] = rates(target.timed("restore", "--from", place), figures["stored_mb"])
    if target.ask("audit", "--at", figures["audit"]["timestamp"]) != figures["audit"]:
        sys.exit("the restored books differ")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary")
    parser.add_argument("--place", help="a new place for the backups")
    parser.add_argument("--source", help="gRPC addresses of the cluster to back up")
    parser.add_argument("--target", help="those of the cluster to restore into; without it, nothing is restored")
    labs = parser.add_argument_group("labs")
    labs.add_argument("--nodes", type=int, default=5)
    labs.add_argument("--cores", type=int, default=os.cpu_count(), help="for all of a lab's nodes together")
    labs.add_argument("--memory-mib", type=int, default=1024)
    labs.add_argument("--transfers", type=int, default=3_000_000)
    labs.add_argument("--workload", default="standard")
    labs.add_argument("--rate", type=int, default=100_000, help="of the load that fills the source")
    labs.add_argument("--settle", type=float, default=20, help="seconds for placement, after that load")
    labs.add_argument("--keep", type=Path, help="keep the source here, to use it again")
    labs.add_argument("--no-restore", action="store_true")
    args = parser.parse_args()

    if args.source:
        if not args.place:
            parser.error("--source needs --place")
        figures = back_up(Cluster(args.binary, ["--address", args.source]), args.place)
        if args.target:
            restore(Cluster(args.binary, ["--address", args.target]), args.place, figures)
    else:
        work = Path(tempfile.mkdtemp(prefix="backup-"))
        place = args.place or str(work / "backups")
        try:
            with lab(args, args.keep or work / "source", args.transfers) as source:
                figures = back_up(source, place)
            if not args.no_restore:
                with lab(args, work / "target", 0) as target:
                    restore(target, place, figures)
        finally:
            shutil.rmtree(work)
    del figures["audit"]
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
