"""A node runs under a limit of 1,024 open files, which docs/reference/limits.md says is enough. Its books grow.

It must keep running, and its open files must not grow with its data. Transfers have 15 KiB of metadata, so that the
store grows quickly. It needs 4 GB in TMPDIR.

By default 400 clients stay connected, within the node's own limits, so that less data is needed. With `alone` there
are none, and it needs 6 GB. --control raises the limit to 8,192.
"""

import http.client
import os
import resource
import socket
import time
from typing import Any

from lab import broken, holds, undecided, until
from rig import Books, Node, Rig
from steps import CONTROL, PART

LIMIT, MIB = 8192 if CONTROL else 1024, 4400 if PART == "alone" else 2900
resource.setrlimit(resource.RLIMIT_NOFILE, (LIMIT, LIMIT))


def open_files(node: Node) -> tuple[int, int]:
    """All, and those that are table files."""
    names = []
    for number in os.listdir(folder := f"/proc/{node.process.pid}/fd") if node.process and node.alive else ():
        try:
            names.append(os.readlink(f"{folder}/{number}"))
        except OSError:
            pass
    return len(names), sum(".sst" in name for name in names)


def connect(node: Node) -> list[Any]:
    """Clients that keep their connections, 200 on each port. The node allows 256."""
    links: list[Any] = [http.client.HTTPConnection(node.http, timeout=10) for _ in range(200)]
    for link in links:
        link.request("GET", "/readyz")
        link.getresponse().read()
    host, port = node.grpc.split(":")
    for _ in range(200):
        links.append(socket.create_connection((host, int(port))))
        links[-1].sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes([0, 0, 0, 4, 0, 0, 0, 0, 0]))
    return links


def why(node: Node) -> str:
    return next((it for it in reversed(str(node.log).splitlines()) if "open files" in it), str(node.log))[
        -230:
    ].replace(rig.dir, "")


with Rig(1, fs=None, memory_mib=740, cores=4, client_timeout="10m") as rig:
    rig.found()
    node, books = rig[1], Books(rig, padding=15 << 10, batch=50, pause=0, threads=3)
    links = [] if PART == "alone" else connect(node)
    books.start(600)
    most, deadline = (0, 0), time.monotonic() + 500
    while node.alive and books.acknowledged * 15 >> 10 < MIB and time.monotonic() < deadline:
        most = max(most, open_files(node))
        time.sleep(0.2)
    books.stop()
    story = f"after {books.acknowledged * 15 >> 10} MiB, with {most[0]} files open, of which {most[1]} were tables"
    if node.alive:
        if books.acknowledged * 15 >> 10 < MIB:
            (broken if most[0] >= LIMIT - 8 else undecided)(f"writes stalled {story}")
        if wrong := books.wrong():
            broken(f"{wrong} balances are wrong")
        holds(f"the node runs {story}")
    reason, lives = why(node), []
    for _ in range(2 if PART == "alone" else 0):
        node.start()
        began = time.monotonic()
        books.start(20)
        until(lambda: not node.alive, 20)
        books.stop()
        lives.append("over 20 s" if node.alive else f"{time.monotonic() - began:.0f} s")
        node.kill()
    broken(f"the node stopped {story}: {reason}" + (f". After restarts it lived for {lives}" if lives else ""))
