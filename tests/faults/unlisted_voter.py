"""A replica is moved while the disks are slow. Does the list of ranges name every node whose vote counts meanwhile?"""
import threading

from lab import *

with Lab("--nodes", "6", "--memory-mib", "256") as lab:
    lab.open([1, 2], allow_negative=True)
    listed = lambda: {int(node) for node in lab.range_of(1)["replicas"]}
    leaving, coming = (1, 6) if 1 in listed() else (6, 1)
    order = {"range": lab.range_of(1)["id"], "from": leaving, "to": coming}
    lab.ok("/v1/admin/lease", {"range": order["range"], "to": 2})
    for node in range(1, 7):
        lab.cli("lab disk", node, "--delay", "400ms")
    threading.Thread(target=lab.call, args=("/v1/admin/move", order, 2), daemon=True).start()
    voters = until(lambda: coming in (now := listed()) and now, 60) or undecided("the replica did not move")
    if leaving in voters:
        holds(f"the list had both the old voter and the new: {sorted(voters)}")

    lab.signal(signal.SIGSTOP, leaving, 4, 5)
    for node in (coming, 2, 3):
        lab.cli("lab disk", node)
    commits = lambda: lab.call("/v1/transfers", transfer("t", 1, 2, 1), node=2)[0] == 200
    if until(commits, 10):
        undecided("the move had ended")
    lab.signal(signal.SIGCONT, leaving)
    if not until(commits, 60):
        undecided("the range did not come back with the old voter")
    broken(f"with three of its listed voters {sorted(voters)} up, the range served nothing until node {leaving} was back")
