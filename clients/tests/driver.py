"""Talks to a driver: a program that makes the calls it is sent through one client library."""

import asyncio
import itertools
import json
import os
import re
import subprocess
from datetime import datetime
from pathlib import Path

INSTALLED = Path(__file__).resolve().parents[2] / "target/clients"
# Each driver's folder, and its command.
DRIVERS = {
    "go": ("go", ["./driver"]),
    "java": (
        "java",
        ["java", "-Dfile.encoding=UTF-8", "-cp", "target/classes:target/dependency/*", "Driver"],
    ),
    "python": ("python", ["venv/bin/python", "driver.py"]),
    "python-async": ("python", ["venv/bin/python", "driver.py", "async"]),
    "typescript": ("typescript", ["node", "driver.mjs"]),
}
TIMEOUT_MS = 60_000


class Lab:
    """The lab that scripts/with-lab.sh has started."""

    def __init__(self):
        lab = json.loads((Path(os.environ["TALLYDB_DIR"]) / "lab.json").read_text())
        self.addresses = [node["grpc"] for node in lab["nodes"]]
        self.ca, self.tokens = lab.get("ca"), lab.get("tokens", {})

    def config(self, role="admin", **changes):
        config = {
            "addresses": self.addresses,
            "tls": bool(self.ca),
            "ca": self.ca,
            "token": self.tokens.get(role),
        }
        return config | {"silenceTimeoutMs": 3000} | changes

    async def run(self, command):
        arguments = [os.environ["TALLYDB"], "lab", *command.split()]
        await asyncio.to_thread(subprocess.run, arguments, check=True, stdout=subprocess.DEVNULL)


class CallFailed(Exception):
    """The library reported an error. The argument has its `code`, `detail` and `field`."""


class Driver:
    def __init__(self, name):
        self.name = name
        self._tags = itertools.count(1)
        self._unanswered = {}

    async def __aenter__(self):
        folder, command = DRIVERS[self.name]
        self._process = await asyncio.create_subprocess_exec(
            *command, cwd=INSTALLED / folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, limit=1 << 28
        )
        self._reader = asyncio.create_task(self._read_answers())
        return self

    async def __aexit__(self, failure, *_):
        if failure and self._process.returncode is None:
            self._process.kill()
        self._process.stdin.close()
        # A closed client must let its program end. Go's race detector also reports through the status.
        status = await asyncio.wait_for(self._process.wait(), TIMEOUT_MS / 1000)
        assert failure or status == 0, f"the {self.name} driver ended with status {status}"

    async def call(self, call, **arguments):
        request = {"tag": next(self._tags), "call": call, "timeoutMs": TIMEOUT_MS, **arguments}
        assert not self._reader.done(), f"the {self.name} driver has ended"
        future = self._unanswered[request["tag"]] = asyncio.get_running_loop().create_future()
        self._process.stdin.write(json.dumps(request).encode() + b"\n")
        # The margin is for a library that overruns its timeout, which would otherwise hang the test.
        answer = normalized(await asyncio.wait_for(future, (request["timeoutMs"] + TIMEOUT_MS) / 1000))
        if "error" in answer:
            raise CallFailed(answer["error"])
        return answer.get("result")

    async def _read_answers(self):
        async for line in self._process.stdout:
            answer = json.loads(line)
            future = self._unanswered.pop(answer["tag"])
            if not future.cancelled():
                future.set_result(answer)
        for future in self._unanswered.values():
            if not future.cancelled():
                future.set_exception(EOFError(f"the {self.name} driver has ended"))


def field_name(key):
    """AllowNegative, allowNegative and allow_negative are one name. So are an id's two signs."""
    key = str(key)
    return str(int(key) % 2**64) if re.fullmatch(r"-?\d+", key) else key.lower().replace("_", "")


def normalized(value):
    """Removes the differences between the languages' answers."""
    if isinstance(value, list):
        return [normalized(item) for item in value]
    if not isinstance(value, dict):
        return value
    # Go says "absent" with an empty string or the zero time.
    absent = (None, "", "0001-01-01T00:00:00Z")
    fields = {field_name(key): normalized(item) for key, item in value.items() if item not in absent}
    # Java has no unsigned integers.
    for key in ("id", "account", "payer"):
        if isinstance(fields.get(key), int):
            fields[key] %= 2**64
    for key in ("effectiveat", "expiresat", "through"):
        if isinstance(fields.get(key), str):
            fields[key] = nanoseconds(fields[key])
    # Go and Java have only a native time, which is exact. The others round it up, and add the timestamp.
    if "time" in fields:
        rounding = nanoseconds(fields["time"]) - fields.setdefault("timestamp", nanoseconds(fields["time"]))
        assert 0 <= rounding < 1_000_000, f"the time is not the timestamp: {value}"
    return fields


def nanoseconds(time):
    seconds, fraction = re.fullmatch(r"(.{19})\.?(\d*)(?:Z|\+00:00)", time).groups()
    return int(datetime.fromisoformat(seconds + "Z").timestamp()) * 10**9 + int(fraction.ljust(9, "0"))
