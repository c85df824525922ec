"""An auditor opens many streams, and sends each one large message, or most of one. The node must stay within its memory."""
import struct

from lab import *
from wire import *

STREAMS, SIZE = 250, 4_000_000
TOO_MUCH = 500  # MiB of growth, which is half of what is sent
UNFINISHED = struct.pack(">BI", 0, SIZE) + bytes(SIZE - 1)
NO_CALLS = batch([]) + field(15, bytes(SIZE))
WHOLE = struct.pack(">BI", 0, len(NO_CALLS)) + NO_CALLS

found = []
for what, method, data in [
    ("sessions with an unfinished message", "Routing/Session", UNFINISHED),
    ("sessions that once had a large message", "Routing/Session", WHOLE),
    ("streams of reflection", "/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", UNFINISHED),
]:
    with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", "256") as lab:
        require_sessions(lab)
        memory = lambda: rss_mib(lab.node(1)["pid"], "RssAnon")
        before, links = memory(), []
        for n in range(STREAMS):
            if n % 5 == 0 or links[-1].closed:
                links.append(Connection(lab, role="auditor"))
            links[-1].send(links[-1].open(method), data, framed=False)
            for link in links:
                link.pump(0)
        print(f"{what}: {before} -> {memory()} MiB, and {sum(it.closed for it in links)} of {len(links)} connections were closed", flush=True)
        found += [what] * (memory() - before > TOO_MUCH)
        if not lab.alive(1):
            broken("the node died")
        for link in links:
            link.close()
broken("; ".join(found)) if found else holds("memory stayed bounded")
