"""What the cases about events share: a webhook's receiver, a Kafka cluster, the command, and the check.

With --control, the first check loses one event from what has arrived, and must notice.
"""

import base64
import hashlib
import hmac
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterable, Sequence
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Self

import lab as labs
from lab import Lab, broken, holds, transfer, undecided, until

Event = dict[str, Any]
KEY = b"a key of thirty-two bytes, or so"
SECRET = "whsec_" + base64.b64encode(KEY).decode()
# No step takes nearly this long. It is there so that a case ends.
DEADLINE = 120
SMALL = "--nodes", 1, "--zones", 1, "--memory-mib", 256


def expect(is_true: object, otherwise: object) -> None:
    if not is_true:
        broken(otherwise)


def eventually(condition: Callable[[], object], otherwise: object) -> None:
    expect(until(condition, DEADLINE), otherwise)


def pay_many(lab: Lab, prefix: str, count: int) -> None:
    """So many payments among the accounts 1 to 20, which must be open."""
    batch = [transfer(f"{prefix}{n}", n % 19 + 1, 20, 5) for n in range(count)]
    if any(it.get("status") != "committed" for it in lab.ok("/v1/transfers/batch", {"transfers": batch})["results"]):
        undecided("a payment of the set-up did not commit")


def changes(lab: Lab, *flags: object) -> list[Event]:
    """What a sink must get, by the HTTP interface or else by the plain command with these flags."""
    if flags:
        return [json.loads(line) for line in lab.cli("feed", "--once", *flags).stdout.splitlines()]
    found: list[Event] = []
    page = lab.ok("/v1/changes?limit=10000")
    while page["changes"]:
        found += page["changes"]
        page = lab.ok(f"/v1/changes?limit=10000&cursor={page['cursor']}")
    return found


def without(event: Event, *fields: str) -> Event:
    return {field: value for field, value in event.items() if field not in fields}


def first_arrivals(arrivals: Iterable[Event]) -> list[Event]:
    by_id: dict[str, Event] = {}
    for event in arrivals:
        expect(by_id.setdefault(event["event_id"], event) == event, f"two events share an id: {event}")
    return [without(event, "event_id") for event in by_id.values()]


def check(arrivals: Sequence[Event], wanted: Sequence[Event], what: str) -> None:
    """Less the repeats of an id, the arrivals must be just the wanted events, in order."""
    if not wanted:
        undecided(f"{what}: nothing was to arrive")
    got = first_arrivals(arrivals)
    if "--control" in sys.argv:
        del got[len(got) // 2]
    pairs = zip([*got, None], [*(without(event, "event_id") for event in wanted), None], strict=False)
    difference = next((f"{what}: got {one} in place of {other}" for one, other in pairs if one != other), None)
    if "--control" in sys.argv:
        holds(f"noticed {difference}") if difference else broken("a lost event was not noticed")
    expect(not difference, difference)


class Feeder:
    """A process of `tallydb feed --to`."""

    def __init__(self, lab: Lab, to: str, name: str, *flags: object, token: str = "", **variables: str) -> None:
        self.log = Path(lab.dir, f"feed-{time.monotonic_ns()}.txt")
        settings = os.environ | {"TALLYDB_WEBHOOK_SECRET": SECRET, "NO_PROXY": "*"} | variables
        if token:
            settings["TALLYDB_TOKEN"] = lab.info["tokens"].get(token, token)
        command = [labs.BINARY, "feed", "--dir", lab.dir, "--to", to, "--name", name, *map(str, flags)]
        with self.log.open("a") as log:
            self.process = subprocess.Popen(command, env=settings, stdout=log, stderr=log)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def said(self) -> str:
        return self.log.read_text()

    def says(self, text: str) -> None:
        until(lambda: text in self.said() or self.process.poll() is not None, DEADLINE)
        expect(text in self.said(), f"it never said {text!r}, but {self.said()[-600:]}")

    def ends(self, code: int = 0, saying: str = "") -> str:
        with self:
            until(lambda: self.process.poll() is not None, DEADLINE)
            is_right = self.process.poll() == code and saying in self.said()
            expect(is_right, f"wanted exit {code} and {saying!r}, got {self.process.poll()}: {self.said()[-600:]}")
        return self.said()

    def metric(self, name: str) -> float:
        """Needs the flag `--metrics 127.0.0.1:0`."""
        self.says("/metrics")
        url = self.said().split("metrics are at ")[1].split()[0]
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url).read().decode()
        return next(float(line.split()[1]) for line in page.splitlines() if line.startswith(f"tallydb_events_{name}{{"))


class Receiver(ThreadingHTTPServer):
    """Checks each request's signature, and asks `answer` for a status. With 0 it takes the events, and hangs up."""

    def __init__(self, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}/hooks/hush?key=hush"
        self.answer: Callable[[list[Event]], int] = lambda _: 204
        self.arrivals: list[Event] = []
        self.faults: list[str] = []
        self.bodies: dict[str, bytes] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def has(self, id: str) -> bool:
        return any(event.get("id") == id for event in reversed(self.arrivals))

    def check(self, wanted: Sequence[Event], what: str) -> None:
        expect(not self.faults, self.faults)
        check(self.arrivals, wanted, what)


class Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        body = self.rfile.read(length)
        if len(body) < length:
            return
        id, sent = self.headers.get("webhook-id", ""), self.headers.get("webhook-timestamp", "")
        signature = base64.b64encode(hmac.digest(KEY, f"{id}.{sent}.".encode() + body, hashlib.sha256)).decode()
        is_signed = self.headers.get("webhook-signature") == f"v1,{signature}" and abs(int(sent) - time.time()) < 300
        if not is_signed or not self.server.url.endswith(self.path) or self.server.bodies.setdefault(id, body) != body:
            self.server.faults.append(f"{self.command} {self.path} {self.headers}")
            return
        events = json.loads(body)["events"]
        status = self.server.answer(events)
        if status < 300:
            self.server.arrivals += events
        if status:
            self.send_response(status)
            self.send_header("Location", "/elsewhere")
            self.end_headers()

    do_GET = do_POST

    def log_message(self, *_: Any) -> None:
        pass


def free_ports(count: int) -> list[int]:
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


class Kafka:
    """Real brokers, each of which is also a controller. `more` names the protocols of further listeners."""

    def __init__(self, count: int = 1, more: Sequence[str] = (), settings: str = "", users: Sequence[str] = ()) -> None:
        jars = subprocess.check_output([Path(__file__).parent / "kafka/fetch.sh"], text=True).strip()
        self.java = ["java", "-Xmx1g", "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{jars}:{jars}/*"]
        self.dir = tempfile.TemporaryDirectory(prefix="kafka-")
        protocols = ["PLAINTEXT", "CONTROLLER", *more]
        ports = iter(free_ports(count * len(protocols)))
        self.addresses = [{it: f"127.0.0.1:{next(ports)}" for it in protocols} for _ in range(count)]
        self.brokers = ",".join(it["PLAINTEXT"] for it in self.addresses)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        voters = ",".join(f"{id}@{it['CONTROLLER']}" for id, it in enumerate(self.addresses))
        security = ",".join(f"{it}:{it}" for it in ["PLAINTEXT", *more])
        for id, own in enumerate(self.addresses):
            Path(self.dir.name, f"{id}.properties").write_text(
                f"node.id={id}\nprocess.roles=broker,controller\nlog.dirs={self.dir.name}/{id}\n"
                f"listeners={','.join(f'{protocol}://{address}' for protocol, address in own.items())}\n"
                f"listener.security.protocol.map=CONTROLLER:PLAINTEXT,{security}\n"
                f"controller.listener.names=CONTROLLER\ncontroller.quorum.voters={voters}\n"
                f"min.insync.replicas={count // 2 + 1}\nlog.cleaner.dedupe.buffer.size=2097152\n{settings}"
            )
            make = ["kafka.tools.StorageTool", "format", "--cluster-id", "tallydbtallydbtallydbA"]
            logins = [word for user in users for word in ["--add-scram", user]]
            self.run(*make, "--config", f"{self.dir.name}/{id}.properties", *logins)

    def __enter__(self) -> Self:
        for id in range(len(self.addresses)):
            self.start(id)
        return self

    def __exit__(self, *_: object) -> None:
        for id in self.processes:
            self.kill(id)
        self.dir.cleanup()

    def start(self, id: int) -> None:
        with open(f"{self.dir.name}/{id}.log", "a") as log:
            command = [*self.java, "kafka.Kafka", f"{self.dir.name}/{id}.properties"]
            self.processes[id] = subprocess.Popen(command, stdout=log, stderr=log)

    def kill(self, id: int) -> None:
        self.processes[id].kill()
        self.processes[id].wait()

    def run(self, *words: object) -> str:
        done = subprocess.run([*self.java, *map(str, words)], capture_output=True, text=True)
        if done.returncode:
            logs = "".join(log.read_text()[-600:] for log in Path(self.dir.name).glob("*.log"))
            undecided(f"{words}: {done.stdout[-300:]} {done.stderr[-600:]} {logs}")
        return done.stdout

    def create(self, topic: str, partitions: int, *settings: str) -> str:
        """Returns its address."""
        self.run("Topics", self.brokers, "create", topic, partitions, len(self.addresses), *settings)
        return f"kafka://{self.brokers}/{topic}"

    def records(self, topic: str) -> list[tuple[int, Event]]:
        """Each record's partition and event, in each partition's order."""
        lines = (line.split("\t", 3) for line in self.run("Topics", self.brokers, "read", topic).split("\n")[:-1])
        return [(int(partition), json.loads(value)) for partition, _, _, value in lines]

    def check(self, topic: str, wanted: Sequence[Event], what: str) -> int:
        """Each partition must have all its accounts' events in order. Returns how many records there are."""
        arrivals: dict[str, list[Event]] = {}
        partition_of = {}
        for line in self.run("Topics", self.brokers, "read", topic).split("\n")[:-1]:
            partition, usual, key, value = line.split("\t", 3)
            event = json.loads(value)
            expect((partition, key) == (usual, account_of(event)), f"{what}: wrongly placed: {line}")
            arrivals.setdefault(partition, []).append(event)
            partition_of[key] = partition
        expect(partition_of.keys() == set(map(account_of, wanted)), f"{what}: the accounts differ")
        for partition, own in arrivals.items():
            check(own, [it for it in wanted if partition_of[account_of(it)] == partition], what)
        return sum(map(len, arrivals.values()))


def account_of(event: Event) -> str:
    return str(event.get("account", event.get("payer", "0")))
