"""A sink has a payment that a restored cluster lacks. However its delivery is started there, the operator must be told.

With --control, the sink keeps its address and its name.
"""

import json
import re

from lab import Lab, holds, transfer
from sinks import SMALL, Feeder, Receiver, changes, expect, first_arrivals
from steps import CONTROL, must

with Lab(*SMALL) as original, Lab(*SMALL) as restored:
    sink, place = Receiver(), f"{original.dir}/backup"
    original.open([1, 2], allow_negative=True)
    Feeder(original, sink.url, "hook", "--once").ends()
    must(original, "backup", "--to", place)
    original.ok("/v1/transfers", transfer("lost", 1, 2, 500))
    Feeder(original, sink.url, "hook", "--once").ends()
    must(restored, "restore", "--from", place)
    restored.ok("/v1/transfers", transfer("new", 1, 2, 1))
    count, opened = len(sink.arrivals), changes(restored)[0]["timestamp"]

    address, name = (sink.url, "hook") if CONTROL else (sink.url.replace("127.0.0.1", "localhost"), "moved")
    if not CONTROL:
        listed = json.loads(restored.cli("cursor list", "--json").stdout)["cursors"][0]["cursor"]
        for flags in [[], ["--entries"], ["--since", opened], ["--cursor", listed]]:
            Feeder(restored, address, name, "--once", *flags).ends(3, "Undo those later than")
    said = Feeder(restored, address, "hook", "--once").ends(3, "Undo those later than")
    expect(len(sink.arrivals) == count, "a refused process has delivered")

    ((parting, cursor),) = re.findall(r"later than (\d+) .* --cursor (\w+)", said)
    sink.arrivals = [event for event in sink.arrivals if int(event["timestamp"]) <= int(parting)]
    Feeder(restored, address, name, "--once", "--cursor", cursor).ends()
    expect(first_arrivals(sink.arrivals) == changes(restored), f"after the advice the sink has {sink.arrivals}")
holds("every start is told of the restore, and the advice leaves the sink with just the books' events")
