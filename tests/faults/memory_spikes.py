"""One message must not take gigabytes: by having many empty items, or many reads that wait for the same moment."""
import time

from lab import *
from wire import *

OPS = (4 << 20) // 3 - 32
CASES = [  # The node allows eight such messages at once, and any number of such sessions.
    ("app, one CreateTransfers of 16 MiB", "app", "Ledger/CreateTransfers", b"\x0a\x00" * ((8 << 20) - 8), 1),
    ("auditor, a commit of 4 MiB in each of 12 sessions", "auditor", "Routing/Session",
     batch([call(1, b"\x00\x00" + blob(b"") + blob(b"") + var(OPS) + bytes(3 * OPS) + b"\x00")]), 12),
]
found = []
for what, role, method, message, count in CASES:
    with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", "512") as lab:
        pid, whole = lab.node(1)["pid"], struct.pack(">BI", 0, len(message)) + message
        before, links = rss_mib(pid), [Connection(lab, role=role) for _ in range(count)]
        streams = [link.open(method) for link in links]
        for link, stream in zip(links, streams):
            link.send(stream, whole[:-1], framed=False), link.pump(0.2)
        for link, stream in zip(links, streams):
            link.send(stream, whole[-1:], framed=False, end=True)
        time.sleep(5)
        print(f"{what}: {before} -> {rss_mib(pid, 'VmHWM')} MiB at the peak, and {rss_mib(pid)} MiB 5 s later", flush=True)
        found += [what] * (rss_mib(pid, "VmHWM") - before > 768)
        for link in links:
            link.close()

with Lab("--secure", "--nodes", "1", "--zones", "1", "--memory-mib", "512") as lab:
    what, pid = "auditor, 120,000 reads of one moment 1.4 s ahead (3 MiB)", lab.node(1)["pid"]
    lab.open([1]), lab.ok("/v1/accounts/1/metadata", {"id": "large", "metadata": "m" * 16000})
    before, link, ids = rss_mib(pid), Connection(lab, role="auditor"), [var(n << 8 | 1) for n in range(120000)]
    request = read(b"\x02" + (1).to_bytes(8, "big"), int(lab.ok("/v1/clock")["latest"]) + 1_400_000_000) + b"\x00"
    link.send(link.open_session(), batch([id + request for id in ids]))
    link.pump(6)
    print(f"{what}: {before} -> {rss_mib(pid, 'VmHWM')} MiB at the peak")
    found += [what] * (rss_mib(pid, "VmHWM") - before > 768)
broken("; ".join(found)) if found else holds("memory stayed bounded")
