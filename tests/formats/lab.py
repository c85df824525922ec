"""A lab that is driven through a release's own command line, and whose clocks are set to the year 2070."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import grpc

# A lab's clocks may be ahead of its machine's, but not behind. So a fixture that was made in the future can always
# go on from the moment at which it stopped, with its holds still open.
START_OF_2070 = 3_155_760_000 * 10**9
PASSING_STATUSES = (429, 503, 504)


def uptime() -> int:
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME)


def wait_until(is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 300
    while not is_done():
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.5)


class Lab:
    def __init__(self, tallydb: Path, directory: Path) -> None:
        self.tallydb, self.dir = tallydb, directory
        self.environment = {**os.environ, "TALLYDB_DIR": str(directory)}

    def spawn(self, *words: str) -> subprocess.Popen[str]:
        return subprocess.Popen([self.tallydb, *words], env=self.environment, stdout=subprocess.PIPE, text=True)

    def run(self, *words: str) -> str:
        process = self.spawn(*words)
        output, _ = process.communicate()
        assert process.returncode == 0, (words, output)
        return output

    def succeeds(self, *words: str) -> bool:
        process = self.spawn(*words)
        process.communicate()
        return process.returncode == 0

    def manifest(self) -> Any:
        return json.loads((self.dir / "lab.json").read_text())

    def edit(self, **fields: object) -> None:
        (self.dir / "lab.json").write_text(json.dumps({**self.manifest(), **fields}, indent=2))

    def now(self) -> int:
        return int(self.manifest()["reference"]["boot"]) + uptime()

    def found(self, *flags: str) -> None:
        """Only a lab that exists has clocks to set, so this founds it twice."""
        self.run("lab", "up", "--memory-mib", "256", *flags)
        self.run("lab", "down")
        for folder in ("data", "archive"):
            if (self.dir / folder).exists():
                shutil.rmtree(self.dir / folder)
        self.edit(founded=False, reference={"boot": START_OF_2070 - uptime()})
        if "ca" in self.manifest():
            self.edit(tokens={})
        self.run("lab", "up")

    def kill(self, *nodes: int) -> None:
        """Kills these nodes, or all."""
        pids = [node["pid"] for node in self.manifest()["nodes"] if not nodes or node["id"] in nodes]
        for pid in pids:
            os.kill(pid, signal.SIGKILL)

    def send(self, method: str, path: str, body: object = None, token: str | None = None) -> tuple[int, str]:
        manifest = self.manifest()
        headers, scheme, context = {"content-type": "application/json"}, "http", None
        if "ca" in manifest:
            headers["authorization"] = f"Bearer {token or manifest['tokens']['admin']}"
            scheme, context = "https", ssl.create_default_context(cafile=manifest["ca"])
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(
            f"{scheme}://{manifest['nodes'][0]['http']}{path}", data, headers, method=method
        )
        try:
            with urllib.request.urlopen(request, context=context) as response:
                return response.status, response.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()

    def ask(self, method: str, path: str, body: object = None, token: str | None = None) -> tuple[int, Any]:
        """Sends a request, and again while the answer says to."""
        while (answer := self.send(method, path, body, token))[0] in PASSING_STATUSES:
            time.sleep(0.2)
        return answer[0], json.loads(answer[1])

    def metric(self, name: str) -> list[float]:
        """Each node's value."""
        counts = []
        for node in self.manifest()["nodes"]:
            with urllib.request.urlopen(f"http://{node['http']}/metrics") as page:
                lines = page.read().decode().splitlines()
            counts.append(sum(float(it.split()[-1]) for it in lines if it.startswith(f"{name} ")))
        return counts

    def call(self, method: str, request: bytes) -> bytes:
        """Calls a method of the gRPC service `Keys`."""
        manifest = self.manifest()
        address, metadata = manifest["nodes"][0]["grpc"], []
        if "ca" in manifest:
            channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(Path(manifest["ca"]).read_bytes()))
            metadata.append(("authorization", f"Bearer {manifest['tokens']['admin']}"))
        else:
            channel = grpc.insecure_channel(address)
        with channel:
            stub: grpc.UnaryUnaryMultiCallable[bytes, bytes] = channel.unary_unary(f"/tallydb.v1.Keys/{method}")
            return bytes(stub(request, metadata=tuple(metadata)))
