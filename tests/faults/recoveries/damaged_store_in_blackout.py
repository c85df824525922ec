"""After a blackout, one disk of five is damaged. All come back, and the cluster must serve with no operator.

format     One bit of the number in store/log/FORMAT is flipped. FORMAT.copy is sound.
engine     The engine's manifests are gone, with their spares.
files F…   These files of the data dir are overwritten with junk.
--control  For `format`, the bit is in a letter. Otherwise the whole disk is emptied, which is a greater loss.
"""

import sys
from pathlib import Path

from lab import broken, holds, undecided, until
from rig import Books, Rig

CONTROL = "--control" in sys.argv

with Rig(5, fs=None) as rig:
    rig.found()
    books = Books(rig, accounts=20, ranges=2)
    if not until(lambda: books.send([books.new() for _ in range(20)]), 20):
        undecided("nothing was committed")
    if notes := [Path(rig[5].data, name) for name in ("decommissioned", "drains") if name in sys.argv]:
        for order in "decommission", "recommission", "drain":
            rig.cli("node", order, 5, "--id", order)
        if not until(lambda: all(note.exists() for note in notes), 20):
            undecided("node 5 has written no such note")
    for node in rig.all:
        node.power_off()

    store = Path(rig[5].data, "store")
    if "format" in sys.argv:
        marker = bytearray((store / "log/FORMAT").read_bytes())
        marker[0 if CONTROL else -2] ^= 1
        (store / "log/FORMAT").write_bytes(marker)
    elif CONTROL:
        rig[5].empty()
    elif "files" in sys.argv:
        for name in sys.argv[sys.argv.index("files") + 1 :]:
            Path(rig[5].data, name).write_text("junk")
    else:
        manifests = [path for path in (store / "engine").rglob("*") if "manifest" in path.name.lower()]
        for path in manifests or undecided("the engine has no manifest"):
            path.unlink()

    for node in rig.all:
        node.start()
    if not until(lambda: rig[1].call("/v1/balances", {"accounts": list(books.balances)})[0] == 200, 45):
        print(rig[5].log[-500:])
        broken(f"four sound disks serve nothing: {rig[1].call('/readyz')}")
    if wrong := books.wrong():
        broken(f"{wrong} balances are wrong")
    holds("the cluster came back with every commit")
