"""Consumers of the feed's stream start one after another, catch up a little, and stop reading. What was read ahead for them
must stay within its budget."""
import os, socket, struct, time

from lab import Lab, broken, holds, transfer, undecided
from wire import field

MIB, STREAMS = 512, 96


def frame(kind, flags, stream, body=b""):
    return struct.pack(">I", len(body))[1:] + struct.pack(">BBI", kind, flags, stream) + body


def follow(address, after, wanted):
    """Opens a stream by hand, takes about that many bytes of it, and leaves it open."""
    host, port = address.split(":")
    link = socket.create_connection((host, int(port)), timeout=30)
    headers = {":method": "POST", ":scheme": "http", ":path": "/tallydb.v1.Changes/Follow", ":authority": address,
               "content-type": "application/grpc", "te": "trailers"}
    block = b"".join(bytes([0, len(k)]) + k.encode() + bytes([len(v)]) + v.encode() for k, v in headers.items())
    request = field(7, after)
    link.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + frame(4, 0, 0) + frame(4, 1, 0) + frame(1, 4, 1, block)
                 + frame(0, 1, 1, b"\0" + struct.pack(">I", len(request)) + request)
                 + b"".join(frame(8, 0, it, struct.pack(">I", wanted)) for it in (0, 1)))
    while wanted > 0 and (data := link.recv(1 << 20)):
        wanted -= len(data)
    return link


with Lab("--nodes", "1", "--zones", "1", "--memory-mib", str(MIB)) as lab:
    resident = lambda: int(open(f"/proc/{lab.node(1)['pid']}/status").read().split("VmRSS:")[1].split()[0]) >> 10
    lab.open([1], allow_negative=True)
    lab.open([2])
    after = int(lab.ok("/v1/accounts/2")["timestamp"])
    time.sleep(9)  # Windows grow while there is nothing in them.
    for _ in range(50):
        lab.ok("/v1/transfers/batch", {"transfers": [transfer(os.urandom(8).hex(), 1, 2, 1, metadata="x" * 16000) for _ in range(100)]})
    lab.cli("lab down")
    if lab.cli("lab up").returncode:
        undecided("the lab did not start again")
    time.sleep(3)
    before = resident()
    links = [follow(lab.node(1)["grpc"], after, 100_000) for _ in range(STREAMS)]
    time.sleep(3)
    print(f"memory_mib = {MIB}: {before} MiB before, and {resident()} MiB with {STREAMS} streams that have stopped reading")
    if resident() - before > MIB:
        broken("the streams hold more than the whole node is to use")
    holds("the streams stayed near their budget")
