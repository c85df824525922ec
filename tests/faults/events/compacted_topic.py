"""A compacted topic gets no event, even if it becomes so later. Brokers that will not say whether it is get a warning.

With --control, the topics have the policy `delete`, and must get every event with no warning.
"""

from lab import Lab, holds, undecided, until
from sinks import DEADLINE, SMALL, Feeder, Kafka, changes, eventually, expect, pay_many
from steps import CONTROL

RULES = """
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
allow.everyone.if.no.acl.found=true
"""


def has_all(topic: str) -> bool:
    return len({event["event_id"] for _, event in kafka.records(topic)}) == len(changes(lab))


with Kafka(settings=RULES) as kafka, Lab(*SMALL) as lab:
    lab.open(range(1, 21), allow_negative=True)
    pay_many(lab, "first", 100)
    for topic, policy in [("compact", "compact"), ("both", "delete,compact")]:
        to = kafka.create(topic, 1, f"cleanup.policy={'delete' if CONTROL else policy}")
        feeder = Feeder(lab, to, "to-" + topic[:3], "--once")
        if CONTROL:
            expect("compact" not in feeder.ends().replace(to, "") and has_all(topic), feeder.said())
        else:
            feeder.ends(2, "is a compacted topic")
            expect(not kafka.records(topic), "a compacted topic has got events")
    if CONTROL:
        holds("topics that keep their records get them all")

    to = kafka.create("changed", 1)
    with Feeder(lab, to, "changed") as feeder:
        eventually(lambda: has_all("changed"), "the events never arrived")
        kafka.run("Topics", kafka.brokers, "set", "changed", "cleanup.policy", "compact")
        rounds = iter(range(100_000))

        def has_stopped() -> bool:
            pay_many(lab, f"later{next(rounds)}-", 1)
            return feeder.process.poll() is not None

        until(has_stopped, DEADLINE)
        feeder.ends(2, "is a compacted topic")
    kafka.run("Topics", kafka.brokers, "set", "changed", "cleanup.policy", "delete")
    if not until(lambda: Feeder(lab, to, "changed", "--once").process.wait() == 0, DEADLINE):
        undecided("the broker has kept the policy")
    expect(has_all("changed"), "the cursor had passed events that the topic did not get")

    to = kafka.create("hidden", 1)
    kafka.run("Topics", kafka.brokers, "hide-settings", "hidden")
    expect(has_all("changed"), "the broker is gone")  # By now it has the rules.
    Feeder(lab, to, "hidden", "--once").ends(0, "will not say whether the topic is compacted")
    expect(has_all("hidden"), "a topic whose settings are hidden lacks events")
holds("no event goes to a topic that is known to be compacted")
