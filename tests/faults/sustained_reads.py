"""Sessions that never pause in reading the largest values must leave a node within its memory and a fifth.

There are enough values to fill the engine's caches. An argument gives the nodes another `--memory-mib` than 256.
"""
import multiprocessing

from lab import *
from wire import *

MEMORY_MIB, NODES, SECONDS = int(sys.argv[1]) if sys.argv[1:] else 256, (1, 2, 3), 12
NAMES = [b"k%04d" % n for n in range(4000)]
BATCHES = [batch([call(n << 8 | 1, read(b"\x10" + name)) for n, name in enumerate(NAMES[first:first + 500])])
           for first in range(0, len(NAMES), 500)]


def commit(link, names):
    stream = link.open("Keys/Commit")
    link.send(stream, field(1, names[0]) + b"".join(field(5, field(1, name) + field(2, os.urandom(64 << 10))) for name in names), end=True)
    while stream not in link.ended and not link.closed:
        link.pump(0.003)
    return b"committed" in link.data[stream] or b"duplicate" in link.data[stream]


def flood(lab, node, received):
    links = [Connection(lab, node=node) for _ in range(4)]
    sessions = [(link, link.open_session()) for link in links for _ in range(4)]
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        for n, (link, stream) in enumerate(sessions):
            calls = BATCHES[n % len(BATCHES)]
            if len(link.out) < 1 << 16 and min(link.window, link.initial + link.windows[stream]) > len(calls) + 5:
                link.send(stream, calls)
            link.pump(0)
            with received.get_lock():
                received.value += len(link.data[stream])
            link.data[stream].clear()


with Lab("--nodes", "3", "--memory-mib", str(MEMORY_MIB), "--", "--cores", "4") as lab:
    link = Connection(lab)
    for first in range(0, len(NAMES), 8):
        if not until(lambda: commit(link, NAMES[first:first + 8]), 20):
            undecided("the values were not written")
    processes = multiprocessing.get_context("fork")
    received = processes.Value("q")
    clients = [processes.Process(target=flood, args=(lab, node, received)) for node in NODES * 4]
    for client in clients:
        client.start()
    for client in clients:
        client.join()
    if any(client.exitcode for client in clients) or not all(map(lab.alive, NODES)):
        undecided("a client or a node failed")
    peaks = [rss_mib(lab.node(node)["pid"], "VmHWM") for node in NODES]
(broken if max(peaks) > MEMORY_MIB * 6 // 5 else holds)(f"the nodes took {peaks} MiB, and {received.value >> 20} MiB were read")
