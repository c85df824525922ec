# Events for other systems

**Decision.** One command delivers the feed to Kafka or to a webhook, at least once. Its cursor is a row in the books, which the newest process takes by a compare-and-swap. Entries are read from the accounts' versions.

**Status.** In use. Options with no figure were only reasoned about.

**Prior art.** CockroachDB's changefeed sinks, which also repeat and never reorder first arrivals; Kafka's committed offsets and its fencing of zombie producers; Standard Webhooks.

## The problem

Every team that tried the feed had to write the same relay: poll, send, retry, and store a cursor somewhere. And a merchant's span of the feed had none of its sales, since a transfer is listed under its payer.

## Who may deliver

| Option | |
|---|---|
| The nodes, as in CockroachDB | They would hold sinks' secrets, and connect to any address that a caller names |
| A lease, which a standby waits for | It needs a heartbeat, and each one is kept for good. It cannot stop a paused process from sending anyway |
| **The newest process takes the name** | No clock. Two supervisors that always restart would take turns, so the loser exits with a code of its own |

Order needs no exclusion at all. A process sends an event only when all earlier ones are acknowledged, to itself or to whoever saved its cursor. So first arrivals are in order with any number of processes, and fencing only ends the repeats.

## Where the cursor lies

| Option | |
|---|---|
| A user's key | An auditor could not save it, an application could overwrite it by mistake, and `export` refuses books with such keys |
| The directory's range, beside the tokens | That range never splits, and keeps every version. No backup has it, so after a restore a name would start over with no word of the lost commits |
| A second prefix whose old versions are collected | It would need no bound on saves. But the engine's layout, backups and restores all know that one prefix |
| **Rows of the books, with their history** | A save costs about what a transfer does, so there is one a second at most, and one a minute with no events |

That makes an auditor a writer, so a node limits its saves. The number of names has no limit but that rate.

The row is a write, and a restore needs a blank cluster. A supervisor that started the command on the new cluster too early would have spoilt it, so a new name waits until the books have something.

**A restored cursor is always valid, and that is the trap.** It is older than the backup, so the cluster takes it. But the old cluster delivered on, and the sink has payments that the books now lack. Nothing in the backup can say how many.
So a name from another history stops once, until the operator gives the cursor that the error offers. That flag is harmless afterwards, and does not fit a second restore. A new name that starts before a gap's end stops in the same way (bug 933).

## Ids

A timestamp and a position within it would be shorter, and would sort. But the position depends on the span, so two spans that share a topic would give two transfers of one batch the same id.
The id therefore hashes what names the change. The hash is cryptographic, since the sender of a batch chooses its transfers' ids. What a tenant sees in part has [an id of its own](event-ids.md).

## Entries

| Option | |
|---|---|
| Split each change into its legs | A payee's process would have to read the whole feed, which a tenant may not. It has no balances |
| Have nodes push versions | A new message, and more work on the nodes' threads |
| **Let pushes say only how far to scan, and scan versions** | A tenant's feed already works so. The frontier, the windows and the pager are the feed's own |

Scanning versions needed the right to audit. An `app` now may scan those of accounts, since the feed already implies every balance.
The transfers behind the entries come from a second feed of the same span, so only outsiders' payments need a look-up.

## The Kafka client

| Crate | |
|---|---|
| `rdkafka` 0.40 | The usual choice. Its TLS and SCRAM need OpenSSL, which `deny.toml` bans, and it compiles a C library |
| `krafka` 0.28 | It has an idempotent producer. But it is 125,000 lines, had twelve minor releases in three months, and needs `webpki-roots`, whose licence `deny.toml` does not list |
| `rskafka` 0.6 | Our first choice, for its 14,000 lines. It cannot ask for a topic's settings (bug 1013), cuts an IPv6 address at its first colon (bug 936), takes a throttled answer for a failure, and has a connection for each partition. It releases seldom |
| **`kafka-protocol` 0.19, with `rsasl`** | Only the messages, generated from Kafka's own definitions. The connections are ours, in about 400 lines. It took 30 s to compile on a busy machine, and its checksum 5 s, and only the events' crate waits for them |

The first choice was a wrong guess. We turned off that library's batching and retries, and bounded each try ourselves, so all that it gave us was framing and a login. What it hid is what we then needed.

There is no idempotent producer, so order rests on one batch at a time for each partition. A record's timestamp is the time of sending. The commit's time is the obvious one, and would have a broker delete old events as soon as they arrive.

## An event that is never taken

A dead-letter topic would be a silent skip to whoever does not read it. So the command stops, and an operator skips by id. To find the event, a refused batch is halved.
The same halving finds a receiver's limit on size, and a batch that a slow receiver can finish. Only 400, 413 and 422 count as being about the events: a wrong secret or route is mended at the receiver, and is waited out.

At first only refusals and time-outs halved a batch. But a receiver may hang up on a large body, or fail with a 500 on one event, and the same batch would then have been sent for ever.
Then any third failure halved it, which a rate limit turned into one event for each request (bug 931). Now a smaller batch is tried at once after a failure, and batches stay small only if that one is taken.
