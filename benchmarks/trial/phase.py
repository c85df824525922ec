#!/usr/bin/env python3
"""Takes one host through one phase of a trial. Every host runs the same command at once, with its own index.

  found       Starts the time servers, the nodes and the samples. Ends once the host's nodes are ready.
              A load host waits for all nodes.
  start RUN   Starts a run of the plan in the background, with its faults. `fill` opens the accounts, and comes first.
  wait RUN    Waits for the run to end, and fails if the host's part did.
  stop        Ends all that the phases have started. The data and the logs stay.

Then copy all hosts' logs into one folder, for summary.py. drive.py does all this over ssh, or on one machine.
TALLYDB names the binary. HOST_SCRIPT names the host.sh that goes with it, if it is of another commit.
"""

import argparse
import fcntl
import json
import os
import re
import shlex
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from itertools import product
from pathlib import Path

import samples
from plan import Fault, Node, Plan, require

TALLYDB = os.environ.get("TALLYDB", "target/release/tallydb")
HOST_SCRIPT = os.environ.get("HOST_SCRIPT", str(Path(__file__).parent.parent / "host.sh"))
READY_TIMEOUT = 180
LOAD_TIMEOUT = 900
STOP_TIMEOUT = 30
# Every host looks for the merchant this long before a fault, so that none sees the fault's effect.
LISTING_TIMEOUT = 4
# A cluster at rest commits fewer than these between two looks.
COMMITS_UNDER_LOAD = 10
# With a node's own millisecond from its time servers, that makes 250.
WIDE_UNCERTAINTY = "249ms"


def await_true(condition: Callable[[], object], seconds: float, what: str) -> None:
    deadline = time.monotonic() + seconds
    while not condition():
        require(time.monotonic() < deadline, f"waited {seconds:.0f} s for {what}")
        time.sleep(0.2)


def is_ready(node: Node) -> bool:
    return samples.fetch(node.http, "/readyz") is not None


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.monotonic()))


def merchants_leaseholder(asked: Node) -> int:
    """The merchant's range is the busiest."""
    listing = samples.fetch(asked.http, "/v1/ranges", LISTING_TIMEOUT)
    require(listing, f"node {asked.id} did not list the ranges")
    return int(max(json.loads(listing or "")["ranges"], key=lambda it: it.get("load") or 0)["leader"])


class Job:
    """A program in the background. As with host.sh, it holds NAME.lock while it runs, and NAME.pid has its pid."""

    def __init__(self, folder: Path, name: str) -> None:
        self.lock, self.pid_file, self.log = (folder / f"{name}.{kind}" for kind in ("lock", "pid", "log"))

    def pid(self) -> int | None:
        """None unless it runs, since the number may then be another's."""
        try:
            with self.lock.open() as lock:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            with suppress(FileNotFoundError, ValueError):
                return int(self.pid_file.read_text())
        except FileNotFoundError:
            pass
        return None

    def start(self, command: list[str], output: Path | None = None) -> "subprocess.Popen[bytes]":
        require(self.pid() is None, f"{self.lock.stem} is running already")
        with self.lock.open("w") as lock, self.log.open("a") as log, (output or self.log).open("a") as out:
            self.pid_file.unlink(missing_ok=True)
            fcntl.flock(lock, fcntl.LOCK_EX)
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=out, stderr=log, pass_fds=[lock.fileno()], process_group=0
            )
            self.pid_file.write_text(str(process.pid))
            return process

    def send(self, number: signal.Signals) -> None:
        if pid := self.pid():
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self) -> None:
        self.send(signal.SIGKILL)
        await_true(lambda: self.pid() is None, STOP_TIMEOUT, f"{self.lock} to be free")


class Host:
    def __init__(self, args: argparse.Namespace) -> None:
        self.plan, self.index = Plan.read(args.plan), args.index
        require(0 <= self.index < len(self.plan.hosts), f"the plan has no host {self.index}")
        self.name = self.plan.hosts[self.index]
        self.nodes = [node for node in self.plan.nodes if node.host == self.name]
        self.data: Path = args.data.absolute() / f"host{self.index}"
        self.logs: Path = (args.logs or args.data / "logs").absolute() / f"host{self.index}"
        self.command = [sys.executable, __file__, "--data", str(args.data), "--logs", str(self.logs.parent)]
        self.command += [str(args.plan), str(self.index)]
        self.bench = Job(self.logs, "bench")
        for folder in self.data, self.logs:
            folder.mkdir(parents=True, exist_ok=True)

    def job(self, node: Node, name: str = "node") -> Job:
        return Job(self.logs / f"node{node.id}", name)

    def host_script(self, role: str, name: str, *args: object, **settings: str) -> None:
        environment = {**os.environ, "TALLYDB": TALLYDB, "LOGS": str(self.logs / name), **settings}
        command = [HOST_SCRIPT, role, str(self.data / name), *map(str, args)]
        subprocess.run(command, env=environment, check=True, stdout=subprocess.DEVNULL)

    def start_node(self, node: Node, cluster: str) -> None:
        """An empty name founds a cluster. What is running already is left alone."""
        founders = ",".join(founder.host for founder in self.plan.founders)
        args = node.id, node.zone, node.host, self.plan.hosts[0], founders, *shlex.split(self.plan.node_flags)
        self.host_script("node", f"node{node.id}", *args, PORT=str(node.port), CLUSTER=cluster)

    def cluster(self) -> str:
        """The name that node 1 has drawn, which its metrics tell."""
        kept, address = self.data / "cluster", self.plan.founders[0].http

        def learn() -> bool:
            if found := re.search(r'^tallydb_info\{cluster="(.*?)"', samples.fetch(address, "/metrics") or "", re.M):
                kept.write_text(found[1])
            return kept.exists()

        await_true(lambda: kept.exists() or learn(), READY_TIMEOUT, f"node 1, at {address}")
        return kept.read_text()

    def found(self) -> None:
        if Job(self.logs, "sampler").pid() is None:
            Job(self.logs, "sampler").start([*self.command, "sample"])
        if self.index == 0:
            self.host_script("reference", "reference")
        for node in self.nodes:
            is_new = node.id == 1 and not (self.data / "cluster").exists()
            self.start_node(node, "" if is_new else self.cluster())
            self.cluster()

        for node in self.nodes or self.plan.nodes:
            what = f"node {node.id} to be ready; its log is on {node.host}"
            await_true(partial(is_ready, node), READY_TIMEOUT, what)

    def sample(self) -> None:
        def processes() -> dict[str, samples.Process]:
            jobs = {f"node{node.id}": (self.job(node), node.http) for node in self.nodes}
            pids = {name: (job.pid(), http) for name, (job, http) in {**jobs, "bench": (self.bench, None)}.items()}
            return {name: samples.Process(pid, http) for name, (pid, http) in pids.items() if pid}

        samples.record(self.logs / f"{self.name}.samples.gz", self.plan.sample_seconds, processes, lambda: False)

    def start(self, run: str) -> None:
        self.plan.run(run)
        require(not (self.logs / f"{run}.log").exists(), f"{run} has been run, and its results would be lost")
        Job(self.logs, run).start([*self.command, "perform", run])

    def wait(self, run: str) -> None:
        job = Job(self.logs, run)
        require(job.log.exists(), f"{run} has not been started")
        await_true(lambda: job.pid() is None, float("inf"), run)
        logs = [job.log, *([self.bench.log] if self.index < self.plan.load_hosts else [])]
        ends = "\n".join(line for log in logs if log.exists() for line in log.read_text().splitlines()[-3:])
        require((self.logs / f"{run}.done").exists(), f"{run} failed on {self.name}:\n{ends}")

    def perform(self, run: str) -> None:
        if self.index < self.plan.load_hosts:
            # The history and the check need more room than a temporary directory may have.
            os.environ["TMPDIR"] = str(self.data)
            output = self.logs / f"{run}.run.json" if self.index == 0 else None
            bench = self.bench.start([TALLYDB, "bench", *self.plan.bench_flags(run, self.index)], output)
            require(bench.wait() == 0, "the benchmark failed")
        elif faults := [hit for hit in product(self.plan.run(run).faults, self.nodes) if self.may_hit(*hit)]:
            began = self.await_load()
            with ThreadPoolExecutor(len(faults)) as pool:
                list(pool.map(lambda hit: self.inflict(run, began, *hit), faults))
        (self.logs / f"{run}.done").touch()

    def may_hit(self, fault: Fault, node: Node) -> bool:
        """Clocks are widened at the founders' time servers, and for all nodes."""
        return node in self.plan.founders if fault.do == "uncertainty" else fault.merchant or fault.names(node)

    def await_load(self) -> float:
        """Returns when the founders began to commit. Between runs, and in a run's set-up, the books are only read."""
        sampler = samples.Sampler(dict)

        def commits() -> float:
            return sum(sampler.gains(it, samples.metrics(it.http)).get("commits_total", 0) for it in self.plan.founders)

        commits()
        await_true(lambda: commits() >= COMMITS_UNDER_LOAD, LOAD_TIMEOUT, "the load to begin")
        return time.monotonic()

    def inflict(self, run: str, began: float, fault: Fault, node: Node) -> None:
        def note(what: str) -> None:
            with (self.logs / f"{run}.faults").open("a") as file:
                file.write(json.dumps({"time": time.time(), "what": f"{fault.do} {what} on node {node.id}"}) + "\n")

        if fault.merchant and not fault.names(node):
            sleep_until(began + fault.at - LISTING_TIMEOUT)
            if merchants_leaseholder(node) != node.id:
                return
        sleep_until(began + fault.at)
        with self.broken(fault.do, node):
            note("begins")
            time.sleep(fault.seconds)
        note("ends")

    @contextmanager
    def broken(self, how: str, node: Node) -> Iterator[None]:
        job = self.job(node, "time" if how == "uncertainty" else "node")
        require(job.pid(), f"there is nothing to {how}: {job.lock} is free")
        if how == "pause":
            job.send(signal.SIGSTOP)
            yield
            job.send(signal.SIGCONT)
            return
        job.kill()
        if how == "uncertainty":
            self.host_script("relay", f"node{node.id}", self.plan.hosts[0], UNCERTAINTY=WIDE_UNCERTAINTY)
            yield
            job.kill()
            self.host_script("relay", f"node{node.id}", self.plan.hosts[0])
        else:
            yield
            self.start_node(node, self.cluster())

    def stop(self) -> None:
        # The runs go first, or one might start a node again.
        for lock in [*self.logs.glob("*.lock"), *self.logs.glob("*/*.lock")]:
            Job(lock.parent, lock.stem).kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--data", type=Path, required=True, help="a folder for the nodes' data, and the history")
    parser.add_argument("--logs", type=Path, help="a folder for logs, samples and results [DATA/logs]")
    parser.add_argument("plan", type=Path)
    parser.add_argument("index", type=int, help="this host's place in the plan's list, from 0")
    # The last two are what `found` and `start` leave running.
    parser.add_argument("phase", choices=["found", "start", "wait", "stop", "sample", "perform"], metavar="phase")
    parser.add_argument("run", nargs="?")
    args = parser.parse_args()
    if (args.phase in ("start", "wait", "perform")) != (args.run is not None):
        parser.error("`start` and `wait` take the name of a run, and the other phases do not")
    getattr(Host(args), args.phase)(*[args.run] if args.run else [])


if __name__ == "__main__":
    main()
