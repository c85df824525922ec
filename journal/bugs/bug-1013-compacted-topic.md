# Bug 1013: `feed --to` delivered to a compacted topic without a word

Found by: a tester of the manual's caveats (a model). 7d3d3572 has it.

A record's key is its account, so a compacted topic keeps only each account's last event. The command exited with 0 and its cursor moved on, and a consumer found 101 of 300 payments.

**Cause.** The sink asked only for the topic's partitions. Its library had no `DescribeConfigs`, so the manual had a caveat in place of a check.

**Fix.** The sink now speaks through `kafka-protocol` ([why](../events.md#the-kafka-client)). It asks for `cleanup.policy` before any batch, unless it has asked within a second, since the setting can change. A policy with `compact` ends the command with exit code 2.
Brokers that refuse the question, or do not know it, get one warning. An answer that Kafka calls retriable is an outage, and is not taken for either.

**Cost.** One small request a second while events flow.

**What remains.** A topic that is made compacted later loses events that it had acknowledged. The message says to deliver them again under a new name. An idle process notices at its next event.

**Tests.** `tests/faults/events/compacted_topic.py`, and `a_topic_is_taken_to_keep_its_records_only_if_the_brokers_say_so`.
