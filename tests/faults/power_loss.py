"""Cuts the power of one, three or all nodes under load, again and again. It needs root.

After each cut every acknowledged transfer must be there, all nodes must become ready unaided, and no store may be set
aside or taken for a copy. A cut comes at a random moment, or just before a chosen kind of call. Half of the cuts
first let a random part of the unsynced pages reach the disk.
"""
import argparse, collections

from rig import *

flags = argparse.ArgumentParser(description=__doc__)
flags.add_argument("--fs", default="ext4")
flags.add_argument("--options", default="", help="more mount options, such as ,data=writeback")
flags.add_argument("--seconds", type=int, default=120)
# The modes below are off because each changes what a run stages, and no journal entry covers them.
# The figures are from docs/measurements/power-loss.md. --control gains proof that the check can
# fail: 200 of 200 balances were wrong. Use it after changing the check.
flags.add_argument("--control", action="store_true", help="syncs do nothing before the cut; it holds only if the loss is noticed")
# Gains cuts of the archive's power: 16 lost nothing. Use it after changing how its files are
# written.
flags.add_argument("--archive", action="store_true", help="with a directory archive, which loses power with all nodes")
# Gains cuts while snapshots arrive: 12 lost nothing. Use it after changing snapshots.
flags.add_argument("--snapshots", action="store_true", help="empty a node before some cuts, so that it is receiving snapshots")
# Gains cuts while the log rotates, for which no figure is recorded. Use it after changing the log.
flags.add_argument("--long-log", action="store_true", help="three nodes and large transfers, so that the log makes, frees and reuses files")
args = flags.parse_args()

# Each moment is a pattern of calls, and how many of them may pass before the cut.
ANY = "any moment"
MOMENTS = {ANY: None, "log sync": ("sync *.segment", 200), "table file": ("sync *.sst", 6), "manifest": ("sync */MANIFEST*", 8),
           "compaction's end": ("unlink *.sst", 3), "copy guard": ("@(* */seal*|sync */store)", 6), "recovery": ("* */node*", 30)}
if args.archive:
    MOMENTS |= {"archive": ("* */archive/*", 30), "archived file": ("* */archive/*.parquet*", 6)}
if args.long_log:
    MOMENTS = {"manifest of the log": ("sync */SEGMENTS*", 6), "new file": ("@(sync */store/log*(/mirror)|unlink *.segment*)", 4),
               "log sync": MOMENTS["log sync"], "recovery": MOMENTS["recovery"]}
TAKEN_FOR_A_COPY = "; peers will bring"  # As any store says that is known to have forgotten.
REBOOTED = "there is no boot token"


def await_moment(rig, victims, moment, tear):
    """Returns the call before which a victim has stopped, or "" if none came."""
    if moment == ANY:
        return ""
    if moment == "snapshot":
        victims[0].kill()
        victims[0].empty()
        victims[0].points.arm("* */engine/*", random.randint(20, 70))
        victims[0].start()
    else:
        pattern, most = MOMENTS[moment]
        if moment == "recovery":
            rig.cut(victims, tear)
        for node in victims if "archive" in moment else victims[:1]:
            node.points.arm(pattern, random.randint(1, most))
        for node in victims if moment == "recovery" else ():
            node.start()
    deadline = time.monotonic() + (20 if args.long_log else 5)
    while not any(node.points.hit for node in victims) and time.monotonic() < deadline:
        time.sleep(0.001)
    return next((node.points.hit.replace(rig.dir, "") for node in victims if node.points.hit), "")


def cut_under_load(rig, books, victims, moment, tear, shared):
    """Returns what was done, once all nodes are ready again."""
    delay_us = random.choice([0, 0, 10_000])
    for node in rig.all:
        node.points.disk(args.control, delay_us)
    books.start()
    time.sleep(random.uniform(0.3, 1.5))
    call = await_moment(rig, victims, moment, tear)
    died = [node for node in rig.all if not node.alive]
    books.stop(wait=False)
    rig.cut(victims, tear, shared if len(victims) == rig.count else ())
    for node in victims:
        node.points.disk()
        node.start()
    what = f"a cut on {sorted(node.id for node in victims)}, at {call or ANY}{', torn' if tear else ''}"
    if died:
        broken(f"before {what}, node {died[0].id} had stopped: {died[0].log[-600:]}")
    if not rig.ready(60):
        broken(f"after {what}: " + str({node.id: (node.call("/readyz"), node.log[-400:]) for node in rig.all if not node.ready()}))
    books.stop()
    return what, moment if call else ANY


def wrong_balances(books, what):
    try:
        return books.wrong()
    except TimeoutError as error:
        broken(f"after {what}: {error}")


with Rig(3 if args.long_log else 5, args.fs, 2560 if args.long_log else 1024, args.options) as rig:
    shared = [Volume(rig, "archive")] if args.archive else []
    if shared:
        rig.settings |= {"archive": shared[0].path + "/books", "archive_after": "2s"}
    rig.found()
    books = Books(rig, **({"padding": 3000, "batch": 100, "pause": 0, "threads": 6} if args.long_log else {"padding": 300}))

    if args.control:
        what, _ = cut_under_load(rig, books, rig.all, ANY, False, shared)
        wrong = wrong_balances(books, what)
        if not wrong:
            broken(f"{books.acknowledged} transfers outlived a cut without syncs, so this test shows nothing")
        holds(f"the control lost transfers, as it must: {wrong} of {len(books.balances)} balances are wrong")

    seen, end = collections.Counter(), time.monotonic() + args.seconds
    while time.monotonic() < end and shutil.disk_usage(rig[1].data).free > 400 << 20:
        victims = random.sample(rig.all, random.choice([1, 3, rig.count, rig.count]))
        moment = "snapshot" if args.snapshots and random.random() < 0.6 else random.choice(list(MOMENTS))
        emptied = victims[:1] if moment == "snapshot" else []
        doubts = {node: node.log.count(TAKEN_FOR_A_COPY) for node in rig.all}
        reboots = {node: node.log.count(REBOOTED) for node in victims if node not in emptied}
        what, met = cut_under_load(rig, books, victims, moment, random.random() < 0.5, shared)
        seen[met] += 1
        wrong = wrong_balances(books, what)
        print(f"{what}: {books.acknowledged} acknowledged, {wrong} wrong balances")
        if wrong:
            broken(f"acknowledged transfers were lost: {wrong} of {len(books.balances)} balances are wrong")
        if any(node.log.count(REBOOTED) == before for node, before in reboots.items()):
            broken(f"after {what}, a node took the cut for a restart of its process")
        for node in rig.all:
            if node.set_aside or node not in emptied and node.log.count(TAKEN_FOR_A_COPY) > doubts[node]:
                broken(f"after {what}, node {node.id} distrusts its store: {re.findall('.*(?:aside|a copy).*', node.log)[-2:]}")

    # A node that keeps restarting counts as slow for a while, and `range verify` then fails for that.
    if not until(lambda: rig.cli("status")[0] == 0, 120):
        broken(f"two minutes after the last cut: {rig.cli('status')[1][-400:]}")
    backup = [("backup", "--to", f"{rig.dir}/backup", "--self-contained")] if args.archive else []
    for command in [("range", "verify"), ("audit",), *backup]:
        code, said = rig.cli(*command)
        if code:
            broken(f"{command[0]}: {said[-400:]}")
    holds(f"{books.acknowledged} transfers through {seen.total()} cuts on {args.fs}{args.options}: {dict(seen)}")
