"""A name keeps no cluster from being filled, and never goes on unnoticed in books that may lack what its sink got."""

import re

from lab import Lab, holds, transfer
from sinks import SMALL, Feeder, Receiver, changes, eventually, expect
from steps import must


def follow_advice(lab: Lab, sink: Receiver, what: str) -> str:
    """Does what the refusal says, and returns the cursor that it offered."""
    count = len(sink.arrivals)
    said = Feeder(lab, sink.url, "hook", "--since", changes(lab)[-1]["timestamp"]).ends(3, "restore or a recovery")
    expect(len(sink.arrivals) == count, f"{what}: a refused process has delivered")
    ((parting, cursor),) = re.findall(r"later than (\d+) .* --cursor (\w+)", said)
    sink.arrivals = [event for event in sink.arrivals if int(event["timestamp"]) <= int(parting)]
    for id in [what, f"{what}-again"]:
        lab.ok("/v1/transfers", transfer(id, 1, 2, 1))
        Feeder(lab, sink.url, "hook", "--once", "--cursor", cursor).ends()
    sink.check(changes(lab), what)
    return str(cursor)


with Lab(*SMALL) as original, Lab(*SMALL) as restored, Lab(*SMALL) as imported:
    sink, place = Receiver(), f"{original.dir}/backup"
    original.open([1, 2], allow_negative=True)
    Feeder(original, sink.url, "hook", "--once").ends()
    original.ok("/v1/transfers", transfer("unsaved", 1, 2, 1))
    must(original, "backup", "--to", place)
    original.ok("/v1/transfers", transfer("lost", 1, 2, 1))
    Feeder(original, sink.url, "hook", "--once").ends()

    # These two start too early, on blank clusters.
    early, copy = Receiver(), Receiver()
    with (
        Feeder(restored, sink.url, "hook", "--metrics", "127.0.0.1:0") as known,
        Feeder(restored, early.url, "early", "--metrics", "127.0.0.1:0") as new,
    ):
        Feeder(restored, early.url, "early", "--once").ends()
        must(restored, "restore", "--from", place)
        known.ends(3, "restore or a recovery")
        offered = new.ends(3, "restore or a recovery").split()[-1]
    expect(not early.arrivals, "a new name has gone across a restore with no word")
    Feeder(restored, early.url, "early", "--once", "--cursor", offered).ends()
    early.check(changes(restored), "from before a restore")

    cursor = follow_advice(restored, sink, "restored")
    expect(not sink.has("lost"), "the advice has left an event that the books lack")
    must(restored, "lab recover", "--add", 2)
    Feeder(restored, sink.url, "hook", "--cursor", cursor).ends(3, "restore or a recovery")
    follow_advice(restored, sink, "recovered")

    with open(f"{original.dir}/books", "w") as books:
        books.write(original.cli("export").stdout)
    with Feeder(imported, copy.url, "hook") as waiting:
        must(imported, "import", books.name)
        eventually(lambda: copy.has("lost"), f"an import's changes never arrived: {waiting.said()}")
        waiting.says("is new")
    copy.check(changes(imported), "after an import")

with Lab(*SMALL) as source, Lab(*SMALL) as successor:
    sink, lines, place = Receiver(), Receiver(), f"{source.dir}/backup"
    source.open([1, 2], allow_negative=True)
    with Feeder(source, sink.url, "hook") as behind, Feeder(source, lines.url, "lines", "--entries") as following:
        behind.says("is new")
        following.says("is new")
        sink.answer = lambda _: 503
        source.ok("/v1/transfers", transfer("final", 1, 2, 1))
        wanted, entries = changes(source), changes(source, "--entries")
        must(source, "backup", "--final", "--to", place)
        behind.says("is not saved: a final backup")
        sink.answer = lambda _: 200
        for feeder in [behind, following]:
            feeder.ends(3, "fenced this cluster for good")
    sink.check(wanted, "up to a fence")
    lines.check(entries, "entries up to a fence")
    must(successor, "restore", "--from", place)
    follow_advice(successor, sink, "moved")
holds("names go through a restore and a recovery only with the operator's word, and not through an export")
