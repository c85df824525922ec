"""One read of a table file fails as a node starts. The node must not take the file for lost. It needs root."""
import errno, glob

from rig import *

with Rig(3) as rig:
    rig.found()
    books, node = Books(rig, padding=300), rig[1]
    books.start()
    if not until(lambda: len(glob.glob(f"{node.data}/store/engine/*.sst")) > 3, 120):
        undecided("nothing was flushed")
    books.stop()
    for read in range(1, 9):
        node.kill()
        node.points.arm("read *.sst", read, errno.EIO)
        if not until(lambda: node.ready() if node.alive else node.start(), 60):
            broken(f"the node stays down after read {read} has failed")
        if "lost a table file" in node.log or node.set_aside:
            broken(f"read {read} failed once, and its file was taken for lost")
    if books.wrong():
        broken("transfers were lost")
    holds("no file was taken for lost")
