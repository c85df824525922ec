"""The authority is changed under a SQL session and a stream of payments, and then all of the session's links to
nodes break. Every payment must commit, and the session must go on reading.

With --control the authority stays.
"""

import contextlib
import socket
import threading
import time

from lab import transfer, undecided
from rig import free_port
from secure_rig import SecureRig
from sql_session import Session
from steps import CONTROL, conclude

QUERY = "SELECT count(*) FROM entries"


class Relay:
    """Passes connections on to a node's port, and can break those that it has."""

    def __init__(self, to: str) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.sockets: list[socket.socket] = []
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.serve, args=[int(to.rsplit(":", 1)[1])], daemon=True).start()

    def serve(self, port: int) -> None:
        while True:
            with contextlib.suppress(OSError):
                near = self.listener.accept()[0]
                far = socket.create_connection(("127.0.0.1", port))
                self.sockets += near, far
                for ends in (near, far), (far, near):
                    threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def cut(self) -> None:
        for it in list(self.sockets):
            with contextlib.suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)


with SecureRig(3) as rig:
    relay = Relay(rig[1].grpc)
    rig[1].settings["grpc_advertise"] = relay.address
    rig[1].settings["pg_listen"] = address = f"127.0.0.1:{free_port()}"
    rig.found()
    rig.ok("/v1/accounts", {"id": 1, "allow_negative": True}), rig.ok("/v1/accounts", {"id": 2})
    session = Session(address, rig.ca, rig.ok("/v1/admin/tokens", {"name": "ann", "role": "auditor"})["token"])
    if error := session.error or session.ask(b"Q", QUERY):
        undecided(f"no session: {error}")

    waits: list[float] = []
    done = threading.Event()

    def pay() -> None:
        while not done.wait(0.02):
            began = time.monotonic()
            rig.ok("/v1/transfers", transfer(f"t{len(waits)}", 1, 2, 1))
            waits.append(time.monotonic() - began)

    payer = threading.Thread(target=pay, daemon=True)
    payer.start()
    if not CONTROL:
        rig.change_authority()
    time.sleep(5)
    faults = [] if payer.is_alive() else ["a payment failed"]
    done.set()
    payer.join()

    for node in rig[2], rig[3]:
        node.kill(15), node.start()
        if not rig.ready(60):
            undecided("a node did not come back")
    relay.cut()
    if error := session.ask(b"Q", QUERY):
        faults.append(f"the session fails: {error}")
    if int(rig.ok("/v1/accounts/2")["balance"]) != len(waits):
        faults.append("the balance is wrong")
    conclude(faults, f"the session reads on, and the longest of {len(waits)} payments took {max(waits):.2f} s")
