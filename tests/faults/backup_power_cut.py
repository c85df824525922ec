"""The power is cut at each sync and rename of a backup's manifest and of one of its parts, and just after it reports
success. The next incremental backup must work, and one that was reported as saved must still be there."""
import itertools
import os

from lab import broken, holds, undecided, until
from rig import Books, Points, Rig, Volume


def cut_at(place, file, step):
    """Returns whether the backup got as far as that step."""
    if rig.cli("backup", "--to", place)[0]:
        undecided("the full backup failed")
    books.send([books.new() for _ in range(100)])
    points.arm(f"* {place}/*/{file}*", step)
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
    if not hit and len(complete) < 2:
        broken("a backup that was reported as saved is gone")
    return bool(hit)


with Rig(1) as rig:
    rig.found()
    books, shelf, points = Books(rig, ranges=1), Volume(rig, "shelf"), Points(rig, "shelf")
    for file in "00000000.part", "manifest.json":
        steps = next(step for step in itertools.count(1) if not cut_at(f"{shelf.path}/{file}-{step}", file, step))
        if steps < 3:
            undecided(f"{file} was not both renamed and synced")
    holds("no cut spoiled a backup")
