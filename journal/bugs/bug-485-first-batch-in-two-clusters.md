# Bug 485: a library's first large batch was paid in two clusters

Found by: a tester of the fix for [bug 420](bug-420-history-only-from-the-stream.md) (a model), which had left this hole.

## How it showed

A client's two addresses led to two clusters, and its first call was a batch of over 768 KiB. The first cluster committed it, but its answers were lost.
The library tried the other address, and returned that cluster's receipts. Both clusters had the transfers, with all five drivers. A batch that fitted the stream was in only one.

## Cause

Nothing goes on a stream until its headers have named the history. A large batch is a unary call, which left at once, and so did its retry, with no history to hold it.

## Options

| Option | Verdict |
|---|---|
| Wait for the stream | A client whose nodes have no room for another stream could send no large batch |
| Never retry a write that left with no history | A first batch would fail whenever its first address is down |
| Learn the history by a small read first | Chosen |

## Fix

While a library knows no history, a try at a unary write is the probe's read instead, and counts as not sent. The next try has the header. Unary reads need nothing, since an answer of another history is dropped.

## Cost

A client whose first call is a large batch makes one more read, and pauses for up to 10 ms.

## Test

`holds_a_large_first_batch_to_one_cluster` in `clients/tests/strangers.py`. The stand-in of `ordered_tries.py` now names a history, as every node does.
