"""The power is cut at each sync, rename, mkdir and unlink of a backup in turn, and just after it reports success.
The next incremental backup must work, and one that was reported as saved must still be there."""
import os

from lab import broken, holds, undecided, until
from rig import Books, Points, Rig, Volume

with Rig(1) as rig:
    rig.found()
    books, shelf, points = Books(rig, ranges=1), Volume(rig, "shelf"), Points(rig, "shelf")
    for step in range(1, 200):
        place = f"{shelf.path}/{step}/books"
        if rig.cli("backup", "--to", place)[0]:
            undecided("the full backup failed")
        books.send([books.new() for _ in range(100)])
        points.arm("* */shelf/*", step)
        command = ["backup", "--incremental", "--to", place, "--address", rig[1].grpc]
        backup = rig.spawn(command, f"{rig.dir}/backup.log", points.env)
        if not until(lambda: points.hit or backup.poll() == 0, 60):
            undecided("the backup neither reached the step nor succeeded")
        hit = points.hit
        if hit:
            shelf.commit_journal()
        shelf.cut()
        backup.kill()
        backup.wait()
        shelf.remount()

        complete = [it for it in os.listdir(place) if os.path.exists(f"{place}/{it}/manifest.json")]
        code, said = rig.cli("backup", "--incremental", "--to", place)
        if code:
            broken(f"after a cut at {hit or 'the end'}, the next backup fails: {said[-150:]}")
        if not hit:
            if len(complete) < 2:
                broken("a backup that was reported as saved is gone")
            holds(f"{step} steps of a backup")
    undecided("the backup has too many steps")
