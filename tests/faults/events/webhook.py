"""A webhook gets every change, signed and in order, whatever it answers, and whichever process has the name."""

import itertools
import json
import re
import signal

from lab import Lab, holds, transfer
from sinks import SECRET, Event, Feeder, Receiver, changes, eventually, expect

NUMBERS = itertools.count()


def pay(lab: Lab, count: int = 1) -> str:
    """Returns the id of the last payment."""
    batch = [transfer(f"p{next(NUMBERS)}", 1, 2, 5) for _ in range(count)]
    lab.ok("/v1/transfers/batch", {"transfers": batch, "mode": "atomic"})
    return str(batch[-1]["id"])


def saved(lab: Lab, name: str) -> Event:
    return next((it for it in json.loads(lab.cli("cursor list", "--json").stdout)["cursors"] if it["name"] == name), {})


def is_saved(lab: Lab, name: str) -> bool:
    return int(saved(lab, name).get("through", 0)) >= int(changes(lab)[-1]["timestamp"])


def outages(lab: Lab) -> None:
    sink, statuses = Receiver(), iter([500, 0, 307, 401, 302, 429])
    sink.answer = lambda events: 413 if len(events) > 40 else next(statuses, 200)
    pay(lab, 300)
    with Feeder(lab, sink.url, "outages", "--metrics", "127.0.0.1:0", token="auditor", TALLYDB_LOG="trace") as feeder:
        wanted = changes(lab)
        eventually(lambda: feeder.metric("delivered_total") == len(wanted), "the events were not all counted")
        sink.check(wanted, "through failures")
        expect(feeder.metric("sink_failures_total") == 6, "the failures were not counted")

        sink.answer = lambda _: 503
        last = pay(lab)
        eventually(lambda: feeder.metric("lag_seconds") > 3, "the lag does not grow during an outage")
        expect(not is_saved(lab, "outages"), "the cursor has passed an event that was not taken")
        sink.answer = lambda _: 200
        eventually(lambda: sink.has(last) and feeder.metric("lag_seconds") < 3, "the lag does not fall again")
        feeder.process.terminate()
        shown = feeder.ends() + json.dumps(saved(lab, "outages"))
    expect("hush" not in shown and SECRET[6:] not in shown, "a secret was shown")
    sink.check(changes(lab), "after an outage")
    count = len(sink.arrivals)
    Feeder(lab, sink.url, "outages", "--once").ends()
    expect(len(sink.arrivals) == count, "a successor repeated what had been saved")


def takeover(lab: Lab) -> None:
    sink = Receiver()
    with Feeder(lab, sink.url, "takeover") as stale:
        eventually(lambda: is_saved(lab, "takeover"), "the cursor was never saved")
        stale.process.send_signal(signal.SIGSTOP)
        for _ in range(20):
            pay(lab, 3)
        Feeder(lab, sink.url, "takeover", "--once", token="app").ends()
        before = saved(lab, "takeover")
        stale.process.send_signal(signal.SIGCONT)
        stale.ends(3, "taken over")
    expect(saved(lab, "takeover") == before, "a stale process has changed the cursor")
    sink.check(changes(lab), "through a takeover")

    with Feeder(lab, sink.url, "takeover") as idle:
        idle.says("goes on")
        expect(
            lab.cli("cursor remove", "takeover", "--token", lab.info["tokens"]["auditor"]).returncode == 6, "removed"
        )
        expect(lab.cli("cursor remove", "takeover").returncode == 0, "an admin cannot remove a name")
        idle.ends(3, "removed")
    expect(not saved(lab, "takeover") and "remove_cursor" in lab.cli("actions").stdout, "the removal does not show")


def other_uses(lab: Lab) -> None:
    sink, moved = Receiver(), Receiver()
    Feeder(lab, sink.url, "one", "--once").ends()
    last = pay(lab)
    for flags in [["--entries"], ["--last-account", "7"]]:
        Feeder(lab, sink.url, "one", *flags).ends(2, "is in use for")
    Feeder(lab, sink.url + "2", "one").ends(2, "is in use for")
    cursor = Feeder(lab, moved.url, "one").ends(2, "is in use for").split()[-1]
    Feeder(lab, moved.url, "two", "--once", "--cursor", cursor).ends()
    moved.check(changes(lab)[-1:], "at a new address")
    # A start counts only for a new name, so this skips nothing.
    Feeder(lab, sink.url, "one", "--once", "--since", changes(lab)[-1]["timestamp"]).ends()
    expect(sink.has(last), "--since has moved a saved cursor")

    Feeder(lab, sink.url, "new", TALLYDB_WEBHOOK_SECRET="").ends(2, "TALLYDB_WEBHOOK_SECRET")
    Feeder(lab, sink.url, "new", "--since", "2200-01-01T00:00:00Z").ends(2, "since")
    Feeder(lab, sink.url, "new", token="monitor").ends(6)
    Feeder(lab, sink.url, "new/name").ends(2, "name")
    for wrong in [sink.url.replace("//", "//user:hush@"), sink.url.replace("http", "ftp")]:
        expect("hush" not in Feeder(lab, wrong, "new").ends(2, "--to"), "a refusal has shown a secret")
    expect(not saved(lab, "new"), "a refused command has left a name")


def refused_event(lab: Lab) -> None:
    sink, unwanted = Receiver(), pay(lab, 5)
    pay(lab, 5)
    sink.answer = lambda events: 422 if any(event.get("id") == unwanted for event in events) else 200
    for _ in range(2):
        (id,) = re.findall(r"with --skip (\S+)", Feeder(lab, sink.url, "picky").ends(1, "422"))
        sink.check(changes(lab)[:-6], "up to a refused event")
    Feeder(lab, sink.url, "picky", "--once", "--skip", id).ends(0, f"skipped the event {id}")
    sink.check([it for it in changes(lab) if it.get("id") != unwanted], "past a refused event")


with Lab("--nodes", 3, "--memory-mib", 256, "--secure") as lab:
    lab.open([1, 2], allow_negative=True)
    for part in [outages, takeover, other_uses, refused_event]:
        part(lab)
holds("a webhook got each event in order, and no name was misused")
