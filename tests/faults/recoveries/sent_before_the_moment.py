"""After a recovery, applications are told to send again "all that they sent from" a moment on. That moment bounds
timestamps, not sending.

A payment is sent to a node that is paused. Other payments go on. Then nodes 4 and 5 fail, the paused node wakes and
acknowledges the payment, and the other three disks are lost. --control sends the payment after the node has woken.
"""

import re
import signal
import threading
import time

import recovery
from lab import broken, holds, transfer, undecided
from rig import Rig
from steps import CONTROL, Json

with Rig(fs=None, memory_mib=256) as rig:
    rig.found()
    rig.ok("/v1/accounts/batch", {"accounts": [{"id": 1, "allow_negative": True}, {"id": 2}, {"id": 3}]})
    time.sleep(3)
    # What an application would keep: each request, when it was sent, and its answer.
    outbox: list[tuple[Json, int, tuple[int, Json]]] = []

    def pay(node: int, sent: Json) -> None:
        at = int(rig[2].call("/v1/clock")[1]["latest"])
        outbox.append((sent, at, rig[node].call("/v1/transfers", sent, timeout=30)))

    slow = threading.Thread(target=pay, args=(1, transfer("rent", 1, 3, 1000)))
    rig[1].process.send_signal(signal.SIGSTOP)
    if not CONTROL:
        slow.start()
    for number in range(10):
        pay(2, transfer(f"coffee-{number}", 1, 2, 1))
        rig[2].call("/v1/audits", {})
        time.sleep(0.1)
    rig[4].kill()
    rig[5].kill()
    rig[1].process.send_signal(signal.SIGCONT)
    if CONTROL:
        slow.start()
    slow.join()
    rent, sent_at, (status, receipt) = outbox[-1]
    if rent["id"] != "rent" or status != 200:
        undecided(f"the payment was not acknowledged: {outbox[-1]}")

    recovery.relabel(rig, [1, 2, 3])
    if not (verified := recovery.verify(rig))["open"] or not rig.ready(30):
        undecided(f"the cluster did not open: {verified}")
    print(said := rig.cli("recover", "verify")[1])
    if not (named := re.search(r"all that they sent from (\S+) on\.$", said)):
        holds("`recover verify` no longer goes by the time of sending alone")
    moment = int(rig.ok(f"/v1/accounts/1?at={named[1]}")["timestamp"])
    for sent, at, _ in outbox:
        if at >= moment:
            rig.ok("/v1/transfers", sent)
    print(f"the payment was sent {(sent_at - moment) / 1e6:+.0f} ms from that moment, and acknowledged: {receipt}")
    if (balance := rig.ok("/v1/accounts/3")["balance"]) != "1000":
        broken(
            "all that was sent from that moment on has been sent again, "
            f"and the acknowledged payment of 1000 is gone: the payee has {balance}"
        )
    holds("every acknowledged payment is in the books")
