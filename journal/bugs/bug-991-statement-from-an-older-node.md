# Bug 991: a library took an older node's answer to another question

Found by: a tester who played a wallet company's month end (a model).

## How it showed

Against a cluster of 2fc6029d, December's statement had November's entries, and opened and closed at 0.

## Cause

A node drops the fields of a request that it does not know, and a library reads an absent field as 0. The differences of `proto/` between the releases showed the siblings:

| Node | What it drops or leaves out | What a caller got |
|---|---|---|
| Before 0.2.0 | `effective_after`, `opening`, `closing`, and an entry's legs and tags | A wrong statement |
| | `group_by_depth` | A trial balance with no classes |
| | A list's `cursor`, if another node gave the first page | The first page's rows again |
| 0.1.0 | The history, `up_to`, `force`, `over`, `sweep_to`, names, tags, an opening's credit limit, `effective_through` and `prefix` | A write without its terms, or the wrong sum |

## Fix

Each library refuses a statement with no currency, a trial balance of some accounts with no groups, and a page that repeats a row of the last. It refuses any reply that names no history, and so opens no stream to 0.1.0.
A batch that is too large for the stream follows a read on each try. [connectors.md](../connectors.md) has the options.

## Cost

One more round trip for each try of a batch of over 768 KiB. The libraries cannot use 0.1.0 at all, nor a proxy that takes `tallydb-history` out of replies.

## Tests

`clients/tests/older_nodes.py`, and `tests/faults/clients/older_cluster.py`.
