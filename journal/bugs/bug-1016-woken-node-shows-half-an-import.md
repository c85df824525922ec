# Bug 1016: a node that had been paused showed half an import

Found by: a tester of suspected faults (a model).

## How it showed

A node was paused before an import, and woke 5 s after its peers had begun to refuse. It answered the requests that were waiting, with a balance of 100 for 107, and 404 for a paid reference.

## Cause

A node that had last found no row let reads through, however old that knowledge was. So did one that could not read the row within a second.

## Fix

Such a read is answered only if the row is still missing after it has been served. If the row cannot be read, neither can the books. See [the design](../import-gate.md), which also closes two siblings: reads of a moment
that is still ahead, and moments that were picked during the import and used after it.

## Cost

Reads of a cluster that no client has written to take longer, and need the row's range. So do those of a new node, until it has read the row or has [a peer's word](bug-802-new-node-needs-the-last-range.md).

## Tests

`readers_see_nothing_of_an_export_or_all_of_it`, and `tests/faults/imports/woken_node_shows_half_an_import.py`.
