"""Samples a Linux host and its TallyDB processes. A sample holds what each counter gained since the last."""

import gzip
import json
import os
import re
import time
import zlib
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any

Counters = dict[str, float]
Sample = dict[str, Any]

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
# Every count and sum, and the histograms of a commit and of the log's writes.
KEPT_METRICS = re.compile(r"^tallydb_(\w+_(?:total|sum|count)|(?:commit|log_write)\w+_bucket)(\{.*\})? (\S+)$", re.M)


@dataclass(frozen=True)
class Process:
    pid: int
    # Of a node.
    http: str | None = None


def fetch(address: str, path: str, timeout: float = 1) -> str | None:
    """The body of a good answer, or else None."""
    connection = HTTPConnection(address, timeout=timeout)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read().decode() if response.status == 200 else None
    except (OSError, HTTPException):
        return None
    finally:
        connection.close()


def metrics(address: str) -> Counters:
    """Empty if the node does not answer."""
    page = fetch(address, "/metrics") or ""
    return {name + labels: float(value) for name, labels, value in KEPT_METRICS.findall(page)}


def rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def machine() -> Counters:
    """Seconds of all cores in each state, the network's traffic, and the disks'. The loopback counts too."""
    ticks = rows("/proc/stat")[0][1:]
    counters = {state: int(ticks[place]) / os.sysconf("SC_CLK_TCK") for place, state in enumerate(CPU_STATES)}
    links = rows("/proc/net/dev")[2:]
    for name, column in ("bytes_in", 1), ("packets_in", 2), ("bytes_out", 9), ("packets_out", 10):
        counters[name] = sum(int(link[column]) for link in links)
    names, values = (row for row in rows("/proc/net/snmp") if row[0] == "Tcp")
    counters["retransmits"] = int(values[names.index("RetransSegs")])
    disks = [row for row in rows("/proc/diskstats") if Path(f"/sys/block/{row[2]}/device").exists()]
    counters["disk_bytes"] = sum(int(disk[9]) * 512 for disk in disks)
    counters["disk_busy"] = sum(int(disk[12]) / 1000 for disk in disks)
    return counters


def threads(pid: int) -> Counters:
    """The seconds that each thread has run, and has waited for a core, under "run|wait KIND ID"."""
    counters = {}
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            with suppress(OSError):
                kind = re.sub(r"^tally-|[-:\d\s]", "", (task / "comm").read_text())
                run, wait, _ = (task / "schedstat").read_text().split()
                counters[f"run {kind} {task.name}"] = int(run) / 1e9
                counters[f"wait {kind} {task.name}"] = int(wait) / 1e9
    return counters


def resident_mib(pid: int) -> int:
    try:
        return int(rows(f"/proc/{pid}/statm")[0][1]) * os.sysconf("SC_PAGE_SIZE") >> 20
    except OSError:
        return 0


class Sampler:
    def __init__(self, processes: Callable[[], dict[str, Process]]) -> None:
        self.processes, self.time = processes, time.time()
        # By source. A process that is started again is a new one, and its counters begin at zero.
        self.last: dict[object, Counters] = {}
        self.take()

    def gains(self, source: object, counters: Counters) -> Counters:
        last = self.last.setdefault(source, {})
        gains = {name: round(value - last.get(name, 0), 4) for name, value in counters.items()}
        last.update(counters)
        return {name: gain for name, gain in gains.items() if gain > 0}

    def process(self, process: Process) -> Sample:
        kinds: Counters = {}
        busiest: Counters = {}
        for name, gain in self.gains(process.pid, threads(process.pid)).items():
            state, kind, _ = name.split(" ")
            kinds[f"{state} {kind}"] = gain + kinds.get(f"{state} {kind}", 0)
            if state == "run":
                busiest[kind] = max(gain, busiest.get(kind, 0))
        return {
            "threads": {name: round(gain, 4) for name, gain in kinds.items()},
            "busiest": busiest,
            "mib": resident_mib(process.pid),
            "metrics": self.gains(process, metrics(process.http)) if process.http else {},
        }

    def take(self) -> Sample:
        began, self.time, processes = self.time, time.time(), self.processes()
        host = self.gains("machine", machine())
        # A node that is paused must not hold up the others' samples.
        with ThreadPoolExecutor(len(processes) + 1) as pool:
            taken = dict(zip(processes, pool.map(self.process, processes.values()), strict=True))
        return {"from": began, "to": self.time, "cores": os.cpu_count(), "machine": host, "processes": taken}


def record(path: Path, every: float, processes: Callable[[], dict[str, Process]], is_over: Callable[[], bool]) -> None:
    """Writes samples as compressed lines of JSON. The file can be read at any time."""
    sampler = Sampler(processes)
    with gzip.open(path, "wb") as file:
        while not is_over():
            time.sleep(every - time.time() % every)
            file.write(json.dumps(sampler.take(), separators=(",", ":")).encode() + b"\n")
            file.flush()


def read(path: Path) -> Iterator[Sample]:
    text = zlib.decompressobj(zlib.MAX_WBITS | 16).decompress(path.read_bytes())
    return map(json.loads, text.split(b"\n")[:-1])
