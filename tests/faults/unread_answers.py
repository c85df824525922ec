"""Clients leave HTTP/2 answers unread, in four ways. The node must stay within its memory. Each way has a node of its own."""
import time

from lab import *
from wire import *

TOO_MUCH = 1024  # MiB of growth, on a node that is to aim for 512


def stranger(lab):
    links = []
    for _ in range(12):
        links.append(link := Connection(lab, role=None, reads=False))
        for n in range(16000):
            link.frame(0, 1, link.open("/grpc.health.v1.Health/Check"), bytes(5))
            if n % 100 == 0:
                link.pump(0.002)
        for link in links:
            link.pump(0.02)
    return "no token, 12 connections of health checks", links


def unary(lab):
    link = Connection(lab, role="app")
    link.send(link.open("Keys/Commit"), field(1, b"id") + field(5, field(1, b"k") + field(2, bytes(65000))), end=True)
    link.pump(1)
    link = Connection(lab, role="auditor", reads=False)
    for _ in range(100):  # One after another, so this is no flood.
        link.send(link.open("Keys/Get"), field(1, b"k") * 256, end=True)
        link.pump(0.1)
    return "an auditor, 100 calls of Keys/Get (77 KB in all)", [link]


def stream(lab):
    lab.open([1], allow_negative=True), lab.open(range(2, 4097))
    legs = lambda each: [{"account": 1, "amount": -4095 * each}] + [{"account": n, "amount": each} for n in range(2, 4097)]
    lab.ok("/v1/holds", {"id": "h", "legs": legs(100), "expires_in_ms": 3_600_000})
    for n in range(28):
        lab.ok("/v1/accounts/1/holds/h/capture", {"id": f"c{n}", "legs": legs(1), "final": False})
    link = Connection(lab, role="auditor", reads=False)
    look_ups = b"".join(field(1, field(1, n) + field(11, field(1, 1) + field(2, b"h"))) for n in range(200))
    link.send(link.open("LedgerStream/Exchange"), look_ups)
    return "an auditor, one stream with 200 look-ups of a large hold (3 KB in all)", [link]


def sessions(lab):
    lab.open([1]), lab.ok("/v1/accounts/1/metadata", {"id": "large", "metadata": "m" * 16000})
    link = Connection(lab, role="auditor", reads=False)
    for _ in range(50):
        link.send(link.open_session(), batch([call(n << 8 | 1, read(b"\x02" + (1).to_bytes(8, "big"))) for n in range(2100)]))
        link.pump(0.1)
    return "an auditor, 50 routing sessions on one connection", [link]


found = []
for case in stranger, unary, stream, sessions:
    with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", "512", "--", "--client-timeout", "3s") as lab:
        before = rss_mib(lab.node(1)["pid"])
        what, links = case(lab)
        end = time.monotonic() + 15  # A client that does not read is to be dropped after four times `client_timeout`.
        while time.monotonic() < end:
            for link in links:
                link.pump(0.05)
        after, is_kept = rss_mib(lab.node(1)["pid"]), not any(link.closed for link in links)
        print(f"{what}: {before} -> {after} MiB; 15 s later {'still connected' if is_kept else 'dropped'}", flush=True)
        found += [what] * (after - before > TOO_MUCH)
        for link in links:
            link.close()
broken("; ".join(found)) if found else holds("memory stayed bounded")
