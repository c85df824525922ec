"""`range verify` on a sound cluster whose comparison takes longer than `retention`.

An application overwrites one key of its own meanwhile. The comparison is made slow by 300 ranges and an operator who
is 100 ms away, and `retention` is 2 s in place of an hour. With --control, `retention` is the default, and the
comparison is as slow.
"""

import contextlib
import json
import queue
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import users_keys
from lab import broken, holds, undecided, until
from rig import Rig, free_port
from wire import field

CONTROL, RANGES, ONE_WAY = "--control" in sys.argv, 300, 0.05


def far(target: str) -> str:
    """An address that leads to `target`, after a delay each way."""
    listener = socket.create_server(("127.0.0.1", free_port()))

    def carry(source: socket.socket, sink: socket.socket) -> None:
        held: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver() -> None:
            try:
                while (item := held.get())[1]:
                    time.sleep(max(0, item[0] - time.monotonic()))
                    sink.sendall(item[1])
                sink.shutdown(socket.SHUT_WR)
            except OSError:
                pass

        threading.Thread(target=deliver, daemon=True).start()
        try:
            while data := source.recv(1 << 16):
                held.put((time.monotonic() + ONE_WAY, data))
        except OSError:
            pass
        held.put((0, b""))

    def serve() -> None:
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", int(target.split(":")[1])))
            for pair in (client, server), (server, client):
                pair[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def overwrite(rig: Rig) -> None:
    """An application changes one key of its own, twice a second."""
    with contextlib.suppress(OSError):
        for count in range(1000):
            users_keys.call(
                rig, "Keys/Commit", field(1, b"t%d" % count) + field(5, field(1, b"order/17") + field(2, b"%d" % count))
            )
            time.sleep(0.5)


with Rig(3, fs=None, memory_mib=256, retention="1h" if CONTROL else "2s") as rig:
    for node in rig.all:
        node.settings["grpc_advertise"] = far(node.grpc)
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": id} for id in range(1, RANGES + 1)]})
    halving = sorted(range(2, RANGES + 1), key=lambda id: -(id & -id))
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda id: rig.ok("/v1/admin/split", {"account": id}), halving))
    threading.Thread(target=overwrite, args=[rig], daemon=True).start()
    if not until(lambda: rig.cli("status")[0] == 0, 60):
        undecided("the cluster is not well")

    seen = []
    for _ in range(3):
        began = time.monotonic()
        code, text = rig.cli(
            "range", "verify", "--json", "--address", ",".join(n.settings["grpc_advertise"] for n in rig.all)
        )
        took = time.monotonic() - began
        report = json.loads(next((line for line in text.splitlines() if line.startswith("{")), "null")) or undecided(
            text[-300:]
        )
        bad = [it for it in report["ranges"] if it["verdict"] != "agree"]
        print(f"exit {code} after {took:.1f} s; {len(bad)} of {len(report['ranges'])} ranges not compared {bad[:1]}")
        if took < 3:
            undecided("the comparison was too quick")
        if not bad:
            holds(f"all {len(report['ranges'])} ranges agree, after {took:.1f} s")
        seen += [code for it in bad for code in it["checksums"].values()]
    if "invalid" not in seen:
        undecided(f"it failed in another way: {set(seen)}")
    broken(
        "`range verify` failed 3 times of 3 on a sound cluster, with `invalid` from every replica of a "
        f"range: {text.splitlines()[-1]}"
    )
