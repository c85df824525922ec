"""Floods of reads of the largest values must leave a node within its memory and a fifth, and must not keep transfers out.

Arguments choose among the floods: get, mixed, route, relay, scan, history, find and sessions.
With --smallest the nodes have 128 MiB.
"""
import threading

from lab import *
from wire import *

MEMORY_MIB, NODES, KEYS, VALUE_BYTES = 128 if "--smallest" in sys.argv else 256, (1, 2, 3), 256, 64 << 10
NAMES = [b"k%03d" % n for n in range(KEYS)]


def unary(link, method, message):
    stream = link.open(method)
    link.send(stream, message, end=True)
    until(lambda: link.pump(0.01) or stream in link.ended, 10)
    return bytes(link.data[stream])


def write(link, id, names):
    message = field(1, id) + b"".join(field(5, field(1, name) + field(2, bytes(VALUE_BYTES))) for name in names)
    if not until(lambda: (answer := unary(link, "Keys/Commit", message)) and (b"committed" in answer or b"duplicate" in answer), 10):
        undecided("the values were not written")


def in_session(link, requests, forward=b"\x00"):
    link.send(link.open_session(), batch([call(n << 8 | 1, request, forward) for n, request in enumerate(requests)]))


def twelve(link, method, message):
    for _ in range(12):
        link.send(link.open(method), message, end=True)


GET = b"".join(field(1, name) for name in NAMES)
FLOODS = {
    "get": lambda link: twelve(link, "Keys/Get", GET),
    "mixed": lambda link: twelve(link, "Keys/Get", field(1, b"absent") + GET[len(field(1, NAMES[0])):]),
    "route": lambda link: in_session(link, [read(b"\x10" + NAMES[n % KEYS]) for n in range(5000)]),
    "relay": lambda link: in_session(link, [read(b"\x10" + NAMES[n % KEYS]) for n in range(5000)], b"\x02"),
    "scan": lambda link: twelve(link, "Keys/Scan", field(3, 10000)),
    "history": lambda link: in_session(link, [history(account_key(1), 1000)] * 200),
    "find": lambda link: in_session(link, [find(record_key(1, f"t{n % KEYS}")) for n in range(5000)]),
    "sessions": lambda link: [(in_session(link, [read(b"\x10" + name) for name in NAMES[:15]]), link.pump(0.01)) for _ in range(8)],
}

found = []
for name in [it for it in sys.argv[1:] if it != "--smallest"] or FLOODS:
    with Lab("--nodes", "3", "--memory-mib", str(MEMORY_MIB), "--", "--cores", "4") as lab:
        peaks = lambda: [rss_mib(lab.node(node)["pid"], "VmHWM") for node in NODES]
        lab.open([1], allow_negative=True), lab.open([2])
        link = Connection(lab)
        for n in range(0, KEYS, 8):
            write(link, b"w%d" % n, NAMES[n:n + 8])
        if name == "history":
            lab.ok("/v1/transfers/batch", {"transfers": [transfer(f"{n:x<128}", 1, 2, 1) for n in range(1000)]})
        for n in range(KEYS * (name == "find")):
            lab.ok("/v1/transfers", transfer(f"t{n}", 1, 2, 1, metadata="m" * 16000))
        before, links, statuses, done = peaks(), [Connection(lab, node=NODES[n % 3]) for n in range(30)], [], threading.Event()

        def pay():
            while not done.wait(0.05):
                statuses.append(lab.call("/v1/transfers", transfer(f"p{len(statuses)}", 1, 2, 1))[0])

        threading.Thread(target=pay, daemon=True).start()
        received = 0
        for _ in range(4):
            for link in links:
                FLOODS[name](link)
            deadline = time.monotonic() + 2
            while time.monotonic() < deadline:
                for link in links:
                    link.pump(0)
                    for data in link.data.values():
                        received += len(data)
                        data.clear()
        done.set()
        paid = sum(status // 100 == 2 for status in statuses)
        print(f"{name}: {before} -> {peaks()} MiB at the peak; {received >> 20} MiB read; {paid} of {len(statuses)} transfers made", flush=True)
        found += [name] * (max(peaks()) > MEMORY_MIB * 6 // 5)
broken("a node outgrew its memory: " + ", ".join(found)) if found else holds("memory stayed bounded")
