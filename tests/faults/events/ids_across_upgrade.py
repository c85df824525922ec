"""Tenants' events keep the ids that 7d3d3572 (TALLYDB_FORMAT_13) gave them. Those after the finalization get their own.

Processes run across that, under load. Each event must have the same id for them, for a replay, and in books that are
restored, promoted or recovered. With --control, the format is never finalized, and no id may change.
"""

import itertools
import subprocess
import threading
from collections.abc import Iterable
from contextlib import ExitStack

import lab as labs
from lab import Lab, holds, undecided, until
from sinks import DEADLINE, SMALL, Event, Feeder, Receiver, eventually, expect, first_arrivals, without
from steps import CONTROL, must, old_binary
from tenants import add_tenants, trade

NEW, OLD = labs.BINARY, old_binary("7d3d3572", "TALLYDB_FORMAT_13")
KINDS: list[list[str]] = [[], ["--entries"]]
NAMES = (f"name{number}" for number in itertools.count())
ids: dict[tuple[int, str], str] = {}


def note(reader: int, events: Iterable[Event], what: str) -> None:
    """The readers are the platform and the two tenants."""
    for event in events:
        known = ids.setdefault((reader, repr(without(event, "event_id"))), event["event_id"])
        expect(known == event["event_id"], f"{what}: {event} has had the id {known}")


def replay(lab: Lab, tokens: list[str], what: str) -> list[Event]:
    events: list[Event] = []
    for (reader, token), flags in itertools.product(enumerate(["admin", *tokens]), KINDS):
        sink, name = Receiver(), next(NAMES)
        feeder = Feeder(lab, sink.url, name, "--once", *flags, token=token)
        if feeder.process.wait() == 3:
            cursor = feeder.ends(3, "restore or a recovery").split()[-1]
            feeder = Feeder(lab, sink.url, name, "--once", *flags, "--cursor", cursor, token=token)
        feeder.ends()
        note(reader, sink.arrivals, what)
        events += sink.arrivals
    return events


def check_trade(lab: Lab, tokens: list[str], prefix: str) -> None:
    """The events of a trade that is made now must all have ids of their own."""
    trade(lab, prefix)
    events = replay(lab, tokens, prefix)
    first_arrivals(it for it in events if it.get("id", "").startswith(prefix))


def promote(lab: Lab, place: str) -> None:
    with subprocess.Popen([NEW, "restore", "--dir", lab.dir, "--from", place, "--follow"]) as follower:
        is_open = until(lambda: lab.cli("restore", "--from", place, "--promote").returncode == 0, DEADLINE)
        follower.kill()
    if not is_open:
        undecided("the standby was not promoted")


def keep_paying(lab: Lab, stop: threading.Event) -> None:
    legs = [{"account": account, "amount": amount} for account, amount in [(1, -1), (100, -2), (200, -3), (101, 6)]]
    for name in itertools.takewhile(lambda _: not stop.wait(0.005), itertools.count()):
        lab.call("/v1/transfers", {"id": f"load{name}", "legs": legs})


labs.BINARY = OLD
with Lab("--nodes", 3, "--memory-mib", 256, "--secure") as source:
    early, late = f"{source.dir}/early", f"{source.dir}/late"
    trade(source, "old")
    tokens = add_tenants(source)
    released = replay(source, tokens, "the last release")
    must(source, "backup", "--to", early)
    labs.BINARY = NEW
    expect(replay(source, tokens, "this release's command") == released, "an event has changed")
    must(source, "lab down")
    must(source, "lab up")

    sinks, stop = [Receiver() for _ in range(4)], threading.Event()
    with ExitStack() as feeders:
        for sink, (token, flags) in zip(sinks, itertools.product(tokens, KINDS), strict=True):
            feeders.enter_context(Feeder(source, sink.url, next(NAMES), *flags, token=token))
        trade(source, "pending")
        eventually(lambda: all(sink.has("pending-fees") for sink in sinks), "nothing arrived before the finalization")
        fees = [it for sink in sinks for it in sink.arrivals if it.get("id") == "pending-fees" and "legs" in it]
        expect(len({it["event_id"] for it in fees}) == 1, "an id has changed while the cluster can still go back")
        if CONTROL:
            holds("no id changes before the finalization")
        (load := threading.Thread(target=keep_paying, args=(source, stop), daemon=True)).start()
        must(source, "upgrade finalize")
        check_trade(source, tokens, "final")
        stop.set()
        load.join()
        trade(source, "last")
        eventually(lambda: all(sink.has("last-fees") for sink in sinks), "a process has stopped")
    for place, sink in enumerate(sinks):
        note(1 + place // len(KINDS), sink.arrivals, "across the finalization")
    must(source, "backup", "--final", "--to", late)

    for name in ["restored", "promoted"]:
        with Lab(*SMALL, "--secure") as copy:
            if name == "restored":
                must(copy, "restore", "--from", early)
            else:
                promote(copy, late)
            check_trade(copy, add_tenants(copy, name), name)
            must(copy, "lab recover", "--add", 2)
            replay(copy, add_tenants(copy, "recovered"), "recovered")
holds(f"each of {len(ids)} events has kept its id")
