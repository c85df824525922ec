# Bug 412: a hold with many padded captures, which an earlier release stored, takes a node beyond its memory

Found by: a fixer (a model), who ran what [bug 295](bug-295-padded-memo.md)'s entry had left. It is open.

## How it showed

On 05fafd51, a hand-made hold with 4 MiB of padding got 80 captures. After the upgrade, one look-up of it was answered, and took a node of 256 MiB from 88 to 437. With 20 captures, a node of 512 MiB peaked at 191.

## Cause

A look-up asks for all of a hold's captures at once. Those that are made now fit in about 4 MiB together, but each of these has the padding.

## What was tried

Asking in rounds of 4 or 16 MiB, sized by the last round's records, kept the peak at 153 and 162 MiB. But the look-up was then `unavailable`, on a debug build and a crowded machine, probably because decoding
the padding then counts towards its deadline. A hold that cannot be read is worse, so that was taken out. The next thing to try is those rounds, with a decoder that skips the padding.

## Test

`tests/faults/access/padded_memo.py memory --stored`, which is expected to fail. With `restore --stored` it shows that such records are backed up and restored.
