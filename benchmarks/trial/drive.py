#!/usr/bin/env python3
"""Takes a plan's hosts through a whole trial: founds a cluster, fills it, does each run, and prints the summary.

Over ssh, every host needs this checkout, the plan and the binary at the same paths as here.
With --local each host is a network namespace, which takes root, and the hosts must be addresses of one /24.
"""

import argparse
import os
import shlex
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import summary
from plan import Plan, require

# Of those that phase.py and host.sh read.
SETTINGS = ("TALLYDB", "HOST_SCRIPT", "REGIONS", "UNCERTAINTY")


@contextmanager
def namespace() -> Iterator[int]:
    """The pid of a process in a new network namespace, which ends with this program."""
    command = ["unshare", "--net", "sh", "-c", "ip link set lo up && echo && exec cat"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, process_group=0) as holder:
        require(holder.stdout and holder.stdout.readline(), "cannot make a network namespace")
        yield holder.pid


def shell_in(pid: int) -> list[str]:
    return ["nsenter", f"--net=/proc/{pid}/ns/net", "sh", "-ec"]


def local_shells(hosts: list[str], stack: ExitStack) -> list[list[str]]:
    """Joins a namespace for each host to a bridge, which has one of its own."""
    switch, *pids = (stack.enter_context(namespace()) for _ in range(len(hosts) + 1))
    subprocess.run([*shell_in(switch), "ip link add name bridge0 up type bridge"], check=True)
    for host, pid in zip(hosts, pids, strict=True):
        cable = f"ip link add name to{pid} up master bridge0 type veth peer name eth0 netns {pid}"
        subprocess.run([*shell_in(switch), cable], check=True)
        address = f"ip address add {shlex.quote(host)}/24 dev eth0; ip link set eth0 up"
        subprocess.run([*shell_in(pid), address], check=True)
    return [shell_in(pid) for pid in pids]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--local", action="store_true")
    parser.add_argument("--data", type=Path, required=True, help="a new folder on each host, which is left there")
    parser.add_argument("--out", type=Path, required=True, help="a new folder here, for all hosts' logs")
    parser.add_argument("plan", type=Path)
    args = parser.parse_args()
    plan, data = Plan.read(args.plan), args.data.absolute()
    require(not args.out.exists(), f"{args.out} exists")
    args.out.mkdir(parents=True)
    settings = [f"{name}={os.environ[name]}" for name in SETTINGS if name in os.environ]
    script = ["env", *settings, str(Path(__file__).with_name("phase.py")), "--data", str(data), str(args.plan)]

    with ExitStack() as stack:
        over_ssh = [["ssh", "-n", "--", host] for host in plan.hosts]
        shells = local_shells(plan.hosts, stack) if args.local else over_ssh

        def everywhere(*phase: str) -> None:
            print(*phase, flush=True)
            folder = f"cd {shlex.quote(os.getcwd())}"
            lines = (f"{folder} && {shlex.join([*script, str(index), *phase])}" for index in range(len(shells)))
            hosts = [subprocess.Popen([*shell, line]) for shell, line in zip(shells, lines, strict=True)]
            # The others may be waiting for a host that has failed.
            while (statuses := {host.poll() for host in hosts}) != {0}:
                require(statuses <= {0, None}, f"`{' '.join(phase)}` failed")
                time.sleep(0.2)

        def fetch() -> None:
            for index, shell in enumerate(shells):
                with tempfile.TemporaryFile() as archive:
                    subprocess.run([*shell, f"tar -cC {shlex.quote(str(data))}/logs host{index}"], stdout=archive)
                    archive.seek(0)
                    subprocess.run(["tar", "-xC", args.out], stdin=archive)

        stack.callback(fetch)
        stack.callback(everywhere, "stop")
        everywhere("found")
        for run in "fill", *plan.runs:
            everywhere("start", run)
            everywhere("wait", run)
    summary.main(args.out)


if __name__ == "__main__":
    main()
