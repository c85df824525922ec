"""A line that `import` has called declined must not commit afterwards.

The connection that carries the line's first copy breaks, and the network delivers that copy late. The second copy
finds the payer empty. With --control the first copy is lost for good.
"""

import socket
import subprocess
import threading
import time
from contextlib import suppress
from json import dumps

from lab import BINARY, Lab, broken, holds, transfer, undecided
from steps import CONTROL
from wire import blob, record_key

ID = "rent-of-january"
COMMIT = b"\x00\x00" + blob(record_key(2, ID))  # How its request begins on the routing port.


class Proxy:
    """Breaks the client's half of the first connection that carries COMMIT, and keeps those bytes back."""

    def __init__(self, target: str) -> None:
        host, port = target.rsplit(":", 1)
        self.target, self.listener = (host, int(port)), socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.held: tuple[socket.socket, bytes] | None = None
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            client, node = self.listener.accept()[0], socket.create_connection(self.target)
            for ends in (client, node), (node, client):
                threading.Thread(target=self.carry, args=ends, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if self.held is None and COMMIT in data:
                    self.held = sink, data
                    return source.shutdown(socket.SHUT_RDWR)
                sink.sendall(data)


with Lab("--nodes", "1", "--memory-mib", "256") as lab:
    lab.open([1], allow_negative=True)
    lab.open([2, 3])
    proxy = Proxy(lab.node(1)["grpc"])
    done = subprocess.run(
        [BINARY, "import", "--address", proxy.address, "-"],
        text=True,
        capture_output=True,
        timeout=200,
        input=dumps(transfer(ID, 2, 3, 100, kind="transfer")) + "\n",
    )
    print(f"import exited with {done.returncode}: {done.stderr.strip()}")
    if proxy.held is None:
        undecided("the line never passed the proxy")
    lab.ok("/v1/transfers", transfer("top-up", 1, 2, 500))
    if not CONTROL:
        proxy.held[0].sendall(proxy.held[1])
    time.sleep(2)
    paid = int(lab.ok("/v1/accounts/3")["balance"])
    if done.returncode == 2 and paid:
        broken(f"the line that import called declined has since moved {paid}")
    holds(f"import exited with {done.returncode}, and the line moved {paid}")
