"""An auditor opens many routing sessions, and sends nothing. The node must stay within its memory, and the fifth that capacity.md adds."""
from lab import *
from wire import *

MEMORY_MIB, CONNECTIONS, SESSIONS = 256, 8, 4000

with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", str(MEMORY_MIB)) as lab:
    memory = lambda: rss_mib(lab.node(1)["pid"], "RssAnon")
    links = []
    for _ in range(CONNECTIONS):
        link = Connection(lab, role="auditor")
        links.append(link)
        for _ in range(SESSIONS):
            link.open_session()
        # Once a later call has ended, the node has heard of them all.
        last = link.open("/grpc.health.v1.Health/Check")
        link.send(last, b"", end=True)
        if not until(lambda: link.pump(0.1) or last in link.ended or link.closed, 60):
            undecided("the node did not answer")
        if memory() > 1.2 * MEMORY_MIB:
            broken(f"{len(links) * SESSIONS} idle sessions took the node to {memory()} MiB, with --memory-mib {MEMORY_MIB}")
    holds(f"the node has {memory()} MiB")
