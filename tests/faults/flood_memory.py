"""A flood of plain transfers meets a short loss of the majority. Afterwards the node must be within its memory, and the fifth that
capacity.md adds. The transfers wait for as long as the majority is gone, so what they take does not rest on the machine's speed."""
import signal, time
from concurrent.futures import ThreadPoolExecutor

from lab import *
from wire import rss_mib

MEMORY_MIB, CLIENTS, BATCH, ACCOUNTS = 256, 40, 4000, 4000


def pay(client):
    transfers = [transfer(f"{client}-{n}", 1 + n % ACCOUNTS, 1 + (n * 7 + client + 1) % ACCOUNTS + ACCOUNTS, 1) for n in range(BATCH)]
    return lab.call("/v1/transfers/batch", {"transfers": transfers}, timeout=120)


with Lab("--nodes", "3", "--memory-mib", str(MEMORY_MIB), "--", "--cores", "2", "--request-timeout", "20s") as lab:
    memory = lambda: max(rss_mib(lab.node(node)["pid"], "RssAnon") for node in (1, 2, 3))
    lab.open(range(1, 2 * ACCOUNTS + 1))
    before = memory()
    lab.signal(signal.SIGSTOP, 2, 3)
    with ThreadPoolExecutor(CLIENTS) as pool:
        answers = pool.map(pay, range(CLIENTS))
        time.sleep(8)
        lab.signal(signal.SIGCONT, 2, 3)
        statuses = {status for status, _ in answers}
    if 200 not in statuses:
        undecided(f"no batch was taken: {statuses}")
    if until(lambda: memory() <= 1.2 * MEMORY_MIB, 10):
        holds(f"{before} MiB before, and {memory()} after")
    broken(f"an idle node has {memory()} MiB, with --memory-mib {MEMORY_MIB}. It had {before} before the flood")
