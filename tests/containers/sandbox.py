"""Stands in for a container runtime: runs the image's programs in namespaces of their own, on one bridge.

The rehearsal must have its own network and PID namespaces, whose end is the end of all that it started.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Json = dict[str, Any]

REPOSITORY = Path(__file__).resolve().parents[2]
IMAGE = (Path(sys.argv[1]) / "image").resolve()
IMAGE_CONFIG: Json = json.loads((Path(sys.argv[1]) / "image.json").read_text())
WORK = Path(tempfile.mkdtemp(dir=sys.argv[1]))
# What the containers have as /etc/hosts. It stands in for the name server.
HOSTS = WORK / "hosts"
# This process's address on the bridge.
GATEWAY = "10.74.0.1"


def run(*command: str | Path) -> str:
    done = subprocess.run(command, capture_output=True, text=True, cwd=WORK)
    if done.returncode:
        raise RuntimeError(f"{command}: {done.stdout}{done.stderr}")
    return done.stdout


def eventually(what: str, attempt: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + 600
    while not (result := attempt()):
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.2)
    return result


def daemon(name: str, *command: str | Path) -> None:
    with open(WORK / f"{name}.log", "a") as log:
        subprocess.Popen(command, stdout=log, stderr=log, cwd=WORK)


@contextmanager
def rehearsal() -> Iterator[None]:
    """Makes the bridge, and shows the end of every log if the rehearsal fails."""
    for line in ["link set lo up", "link add bridge0 up type bridge", f"address add {GATEWAY}/24 dev bridge0"]:
        run("ip", *line.split())
    publish({})
    try:
        yield
    except BaseException:
        print(run("tail", "--lines", "15", *sorted(WORK.glob("*.log"))), file=sys.stderr)
        raise


def publish(addresses: dict[str, str]) -> None:
    """Has these names, and no others, resolve. The file never changes its length, so no look-up finds it empty."""
    lines = [f"{address} {name}\n" for name, address in {"localhost": "127.0.0.1", **addresses}.items()]
    with open(os.open(HOSTS, os.O_WRONLY | os.O_CREAT, 0o644), "w") as file:
        file.write("".join(lines).ljust(4096))


def memory_folder(group: int) -> Path:
    """A new tmpfs, with the owner and the mode that a kubelet gives one."""
    folder = Path(tempfile.mkdtemp(dir=WORK))
    run("mount", "-t", "tmpfs", "-o", f"mode=3777,gid={group}", "tmpfs", folder)
    return folder


def memory_limit_file() -> str:
    """Where this process's cgroup shows its limit."""
    paths = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    if "memory" in paths:
        return f"/sys/fs/cgroup/memory{paths['memory']}/memory.limit_in_bytes"
    return f"/sys/fs/cgroup{paths['']}/memory.max"


class Sandbox:
    """An address and a /dev/shm. The address is never this name's last, and often one that another has just had."""

    taken: set[int] = set()
    last: dict[str, int] = {}

    def __init__(self, name: str) -> None:
        self.number = min(set(range(2, 255)) - self.taken - {self.last.get(name, 0)})
        self.taken.add(self.number)
        self.last[name] = self.number
        self.name, self.address, self.shm = name, f"10.74.0.{self.number}", memory_folder(0)
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"], stdout=subprocess.PIPE
        )
        assert self.holder.stdout and self.holder.stdout.readline()
        self.enter = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]
        # As in Docker, the hardware address follows from the address, so no neighbour keeps a stale one.
        peer = f"peer eth0 address 02:00:00:00:00:{self.number:02x} netns {self.holder.pid}"
        run("ip", *f"link add veth{self.number} up master bridge0 type veth {peer}".split())
        for line in ["link set lo up", "link set eth0 up", f"address add {self.address}/24 dev eth0"]:
            run(*self.enter, "ip", *line.split())

    def remove(self) -> None:
        run("ip", "link", "delete", f"veth{self.number}")
        self.holder.kill()
        self.holder.wait()
        self.taken.remove(self.number)


@dataclass
class Container:
    """The image's files are read-only in it, and its user has no privileges."""

    name: str
    sandbox: Sandbox
    command: list[str]
    environment: dict[str, str]
    # By its path in the container, each folder and whether it is read-only.
    mounts: dict[str, tuple[Path, bool]]
    # The container is only shown this limit, and is not held to it.
    memory_limit: int | None
    user: str = IMAGE_CONFIG["User"]
    process: subprocess.Popen[bytes] | None = field(default=None, init=False)
    first_pid: int = field(default=0, init=False)

    @property
    def log(self) -> Path:
        return WORK / f"{self.sandbox.name}-{self.name}.log"

    def wrap(self, command: list[str], flags: str = "") -> list[str]:
        words = f"bwrap {flags} --unshare-pid --as-pid-1 --unshare-uts --hostname {self.sandbox.name} --cap-add ALL"
        words += (
            f" --bind {IMAGE} / --dev /dev --proc /proc --bind {self.sandbox.shm} /dev/shm --ro-bind {HOSTS} /etc/hosts"
        )
        if self.memory_limit:
            limit = WORK / f"limit-{self.memory_limit}"
            limit.write_text(f"{self.memory_limit}\n")
            words += f" --ro-bind /sys /sys --ro-bind {limit} {memory_limit_file()}"
        for path, (folder, is_read_only) in self.mounts.items():
            words += f" --{'ro-' if is_read_only else ''}bind {folder} {path}"
        user, group = self.user.split(":")
        words += f" --remount-ro / --chdir / setpriv --reuid {user} --regid {group} --clear-groups --no-new-privs"
        variables = [*IMAGE_CONFIG["Env"], *(f"{name}={value}" for name, value in self.environment.items())]
        return [*self.sandbox.enter, *words.split(), "env", "--ignore-environment", *variables, *command]

    def start(self) -> None:
        reader, writer = os.pipe()
        with open(self.log, "a") as log, open(reader) as info:
            command = self.wrap(self.command, f"--info-fd {writer}")
            self.process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[writer]
            )
            os.close(writer)
            self.first_pid = json.load(info)["child-pid"]

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def signal(self, number: signal.Signals) -> None:
        if self.is_running():
            os.kill(self.first_pid, number)

    def execute(self, *command: str) -> subprocess.CompletedProcess[str]:
        """Runs a command with the container's network, files and variables."""
        return subprocess.run(self.wrap(list(command)), capture_output=True, text=True)

    def output(self, *command: str) -> str:
        return run(*self.wrap(list(command)))
