"""The disks are full, and `feed --to` is restarted. Does its sink hear of a freeze, which full disks allow?

With --control the process is not restarted. It needs root.
"""

from full import deliver, fill_disks, small_volume_lab
from lab import broken, holds, transfer, undecided, until
from sinks import Receiver
from steps import CONTROL

with small_volume_lab() as lab:
    shop = Receiver()
    process, said = deliver(lab, shop)
    lab.ok("/v1/transfers", transfer("sale", 1, 2, 5))
    if not until(lambda: shop.has("sale"), 30):
        undecided(f"nothing was delivered before the disks filled: {said()}")
    fill_disks(lab)
    if not CONTROL:
        process.terminate()
        process.wait(30)
        process, said = deliver(lab, shop)
    lab.ok("/v1/accounts/2/freeze", {"id": "fraud"})
    if not until(lambda: any(it.get("id") == "fraud" for it in lab.ok("/v1/changes?limit=10000")["changes"]), 20):
        undecided("the feed itself lacks the freeze")
    if until(lambda: shop.has("fraud"), 40):
        holds("the freeze was delivered while the disks were full")
    if "feed --to" in open("docs/operators/full-disk.md").read():
        holds("it was not delivered, and the page on full disks speaks of `feed --to`")
    broken(f"the feed has the freeze, and after 40 s the sink has not. The command says: {said()}")
