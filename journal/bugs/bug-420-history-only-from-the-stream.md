# Bug 420: the libraries learned the history only from their stream

Found by: a tester of the libraries and SQL (a model).

## How it showed

A node had its 128 streams open. A new client's audits and feed worked, but its `history` stayed empty. The cluster was replaced by a restore that lacked a payment which the client had seen. Its audit and transfer then succeeded there, with no `history_changed`, in all five drivers.

With two of three addresses dead, `history` was still empty after the feed's first page in 12 to 22 of 30 clients of Java, Python and TypeScript. A consumer would store that cursor with no history.

## Cause

Each library read `tallydb-history` only from the stream's headers. Unary answers have it too.

## Fix

A library also learns the history from a successful unary answer, before its caller has that answer. It does not keep the mere start of an id, which a node gives while it does not know its history.

The control of `dead`, with one live address, had failed too, in 1 of 30 clients of three drivers: the page can beat the stream with no fault at all.

Two leads were not staged. A page from a node that does not know its history still leaves the client with none. A stream that was already being opened is not checked against a history learned meanwhile.

## Test

`tests/faults/clients/history_from_unary.py`, with and without `dead`.

## Cost

A library reads one header of each unary answer, which was not timed. A client that has only audited or followed the feed now gets `history_changed` after a restore, as the documents say.

## The two leads

Both were real, and `clients/tests/strangers.py` stages them with stand-in nodes.

- **Only the start of an id.** A library now keeps that, sends it back, and replaces it only with an id that begins so. Its `history` gives the same text, since a stored start still holds a later run to the cluster, and nothing would not.
- **A request that left before any history was known.** Each reply's history is now compared with the one that is held. A stream of another is closed before anything is sent on it. A unary answer of another counts as lost, so its retry has the header, and a write stays in doubt.

One hole was left: a very first call that is a batch too large for the stream. That is [bug 485](bug-485-first-batch-in-two-clusters.md).
