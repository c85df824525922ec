"""A blackout while the first file is being published, after which the nodes start before the archive is mounted. It
needs root.

Once the archive is back, archiving must go on by itself, and no slice may be in two files. The mount comes while the
leaseholder pauses after a failed upload, or else between its survey and its next upload.
"""

import argparse
import glob
import itertools
import re
import time

from lab import broken, holds, undecided, until
from rig import Books, Rig, Volume, sh

flags = argparse.ArgumentParser(description=__doc__)
flags.add_argument("--control", action="store_true", help="the archive is mounted before the nodes start")
flags.add_argument(
    "--longer-age",
    action="store_true",
    help="restart with a longer archive_after, so that the mount surely follows a survey",
)
flags.add_argument(
    "--during-upload", action="store_true", help="aim the mount at an upload instead, which depends on timing"
)
flags.add_argument("--writable", action="store_true", help="the nodes may write to the bare mount point")
args = flags.parse_args()


def slices(archive: Volume) -> list[tuple[int, int]]:
    """The timestamps after which each published file begins, and at which it ends."""
    found = []
    for name in glob.glob(f"{archive.path}/books/*/history/*/*.parquet"):
        with open(name, "rb") as file:
            after, through = re.findall(rb"tallydb\.(?:after|through)\x18.(\d+)", file.read(), re.DOTALL)
        found.append((int(after), int(through)))
    return sorted(found)


def metric(rig: Rig, name: str) -> int:
    pages = "\n".join(str(node.call("/metrics")[1]) for node in rig.all)
    return sum(map(int, re.findall(rf"^tallydb_archive_{name} (\d+)", pages, re.MULTILINE)))


def await_upload(rig: Rig) -> None:
    """A node surveys again a second after a failure, and then uploads."""
    failures, deadline = metric(rig, "failed_uploads_total"), time.monotonic() + 20
    while metric(rig, "failed_uploads_total") == failures and time.monotonic() < deadline:
        time.sleep(0.01)
    time.sleep(1.08)


with Rig(3, policy={"split_rate": 1e9}) as rig:  # One range, and so one file for each slice.
    archive = Volume(rig, "archive")
    rig.settings |= {"archive": f"{archive.path}/books", "archive_after": "10s"}
    rig.found()
    for node in rig.all:
        node.points.arm("unlink */staging/*.parquet", 1)  # The file is then in history/, and synced.
    books, end = Books(rig, ranges=1), time.monotonic() + 8
    while books.acknowledged < (40_000 if args.during_upload else 1) and time.monotonic() < end:
        books.send([books.new() for _ in range(1000)])
    if not until(lambda: any(node.points.hit for node in rig.all), 90):
        undecided("nothing was published")
    rig.cut(rig.all, also=[archive])

    if not args.control:  # What a mount point looks like before its mount: empty, and seldom the node's to write.
        sh("mount", "-t", "tmpfs", "-o", "rw" if args.writable else "ro", "tmpfs", archive.path)
        rig.mounts.append(archive.path)
    if args.longer_age:
        rig.settings["archive_after"] = "50s"
    for node in rig.all:
        node.start()
    if not rig.ready(60):
        undecided("the nodes did not come back")
    time.sleep(12 if args.during_upload else 5)
    if not args.control:
        if args.during_upload:
            await_upload(rig)
        sh("umount", "-l", rig.mounts.pop())

    back = time.time_ns()
    books.send([books.new() for _ in range(20)])
    if not until(lambda: any(through > back for _, through in slices(archive)), 90 if args.longer_age else 45):
        broken(
            "the archive is back, but archiving has stopped; tallydb_archive_unnamed_files is "
            f"{metric(rig, 'unnamed_files')}"
        )
    published = slices(archive)
    if any(later[0] < earlier[1] for earlier, later in itertools.pairwise(published)):
        broken(
            f"history is published twice, and tallydb_archive_unnamed_files is {metric(rig, 'unnamed_files')}: "
            f"{published}"
        )
    if books.wrong():
        broken("balances are wrong")
    holds(f"archiving went on, to {len(published)} files that do not overlap")
