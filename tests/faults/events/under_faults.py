"""Three brokers and a webhook get every event in order, while nodes, brokers and the delivering processes all fail."""

import json
import random
import signal
import time
from contextlib import ExitStack

from lab import Lab, holds
from sinks import Feeder, Kafka, Receiver, changes, expect
from upsets import payer, repeating, statement, upset

ACCOUNTS = list(range(1, 41))
rng = random.Random(1)

with Kafka(3) as kafka, Lab("--memory-mib", 256) as lab, ExitStack() as started:
    lab.open(ACCOUNTS, allow_negative=True)
    for node, account in enumerate([10, 20, 30], 2):
        lab.place(account, node)
    sink = Receiver()
    sink.answer = lambda _: rng.choice([200] * 20 + [0, 500, 503])
    uses = [(kafka.create("changes", 6), "changes"), (kafka.create("entries", 6), "entries", "--entries")]
    uses.append((sink.url, "hook"))
    feeders = [[started.enter_context(Feeder(lab, *use))] for use in uses]
    reached: dict[str, list[int]] = {}

    def upset_a_process() -> None:
        """Kills or pauses one, and starts its successor. A paused one then runs on, until it notices."""
        time.sleep(rng.uniform(1, 3))
        which = rng.randrange(len(uses))
        old = feeders[which][-1].process
        old.send_signal(rng.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM]))
        feeders[which].append(started.enter_context(Feeder(lab, *uses[which])))
        time.sleep(rng.uniform(0, 2))
        old.send_signal(signal.SIGCONT)

    def upset_a_broker() -> None:
        time.sleep(15)
        id = rng.randrange(3)
        kafka.kill(id)
        time.sleep(3)
        kafka.start(id)

    def watch_cursors() -> None:
        listed = lab.cli("cursor list", "--json")
        for it in [] if listed.returncode else json.loads(listed.stdout)["cursors"]:
            reached.setdefault(it["name"], []).append(int(it["through"]))

    with repeating(payer(lab, ACCOUNTS), upset_a_process, upset_a_broker, watch_cursors):
        faults = upset(lab, ACCOUNTS)

    expect(len(reached) == len(uses) and all(it == sorted(it) for it in reached.values()), "a cursor went back")
    for feeder in (feeder for own in feeders for feeder in own):
        code = feeder.process.poll()
        is_sound = code in [None, 0, -signal.SIGKILL, -signal.SIGTERM] or "taken over" in feeder.said()
        expect(is_sound, f"a process gave up with {code}: {feeder.said()[-600:]}")
    started.close()
    wanted, entries = changes(lab), changes(lab, "--entries")
    for use in uses:
        Feeder(lab, *use, "--through", wanted[-1]["timestamp"]).ends()
    for account in ACCOUNTS:
        own = [(it["id"], it["balance"]) for it in entries if it["account"] == str(account)]
        expect(own[::-1] == [(it["id"], it["balance"]) for it in statement(lab, account)], f"account {account} differs")
    sink.check(wanted, "the webhook")
    records = kafka.check("changes", wanted, "changes"), kafka.check("entries", entries, "entries")
holds(f"{len(wanted)} changes in {records} records, through {faults} faults and {sum(map(len, feeders))} processes")
