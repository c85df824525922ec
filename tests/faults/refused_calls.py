"""A flood of small reads, most of which are refused, must leave a node within its memory and a fifth.

The clients read their replies. Each of the node's threads for sessions is starved in turn, as on a crowded machine,
so that at times the task which delivers replies stands still while others bring more calls.
"""
import glob, multiprocessing, pathlib

from lab import *
from wire import *

MEMORY_MIB, SECONDS = 256, 18
CALLS = batch([call(n << 8 | 1, read(b"\x10absent")) for n in range(5000)])


def flood(lab):
    links = [Connection(lab) for _ in range(4)]
    sessions = [(link, link.open_session()) for link in links for _ in range(4)]
    deadline = time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        for link, stream in sessions:
            if len(link.out) < 1 << 16 and min(link.window, link.initial + link.windows[stream]) > len(CALLS) + 5:
                link.send(stream, CALLS)
            link.pump(0)
            link.data[stream].clear()


def starve(thread, seconds):
    """Has it share a processor with a busy loop, which outranks it."""
    anywhere = os.sched_getaffinity(0)
    for each in 0, thread:
        os.sched_setaffinity(each, {min(anywhere)})
    os.sched_setscheduler(thread, os.SCHED_IDLE, os.sched_param(0))
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        pass
    for each in 0, thread:
        os.sched_setaffinity(each, anywhere)


with Lab("--nodes", "1", "--zones", "1", "--memory-mib", str(MEMORY_MIB), "--", "--cores", "24") as lab:
    clients = [multiprocessing.get_context("fork").Process(target=flood, args=(lab,)) for _ in range(4)]
    for client in clients:
        client.start()
    names = map(pathlib.Path, glob.glob(f"/proc/{lab.node(1)['pid']}/task/*/comm"))
    threads = [int(name.parent.name) for name in names if name.read_text().strip() == "tally-sessions"]
    for turn in range(SECONDS // 3):
        starve(threads[turn % len(threads)], 3)
    for client in clients:
        client.join()
    if any(client.exitcode for client in clients) or not lab.alive(1):
        undecided("a client or the node failed")
    peak = rss_mib(lab.node(1)["pid"], "VmHWM")
(broken if peak > MEMORY_MIB * 6 // 5 else holds)(f"the node took {peak} MiB")
