# Bug 496: during an import, the retry of an old decline moved money

Found by: a tester of imports (a model). No release had it in this form, though every earlier `import` let clients in.

## How it showed

A client reached the new cluster while an export of over 16,000 lines was going in, against the manual's advice. It sent again a transfer that the old cluster had declined, and that was paid.
The import then stopped at that transfer's record, and the cluster gave no export. Nothing was paid twice.

## Cause

Clients were not shut out, and an export's records follow its changes.

## Options

| | |
|---|---|
| Send the records first | It looked free, since a small export seemed to do so. But even there a record waits for the openings, captures and voids of its accounts. Why a capture came too late is read from how its hold had ended by the record's timestamp, so an earlier record would give every later retry a wrong reason |
| Send first only the records that are not about holds | It takes another pass over the file, and a declined capture could still be paid |
| Shut each range, as a restore does | The import's writes are ordinary transactions, so every call and every prepare would have to say whose it is. A backup would not carry the state either |
| Have each node poll the import's row, and the import wait for them all | A node that is paused or cut off wakes with its gate open, and a write may already be on its way |
| Use the migration's row, which is also the books' first write | A token ends the books' blankness, so that row can be written in a cluster that is still empty |
| **Have the import's row say who came first** | Chosen |

## Fix

Before its first write for a client, a node gives the books to clients, by a compare-and-swap of the row that an import also begins with (`client/src/import_gate.rs`). So there is no race at the start: either the import has
the row, and no client's write has been let through, or clients have it, and the import is refused before it writes. A node's gate opens once it has read that the books are the clients', or that the import is finished and no recovery's gap
casts doubt on that. Neither is ever undone, so from then on a request costs one look at a flag. The gate stands beside the migration's, where every gateway's request and every routing client's call passes (`client/src/session/gates.rs`).

The import's sessions name themselves in a header, which counts only with an admin's token.

Look-ups are refused too, since "not found" could make a client pay again under a new id. For those a node goes by what it last read, up to a quarter of a second ago, so that a blank cluster's reads cost no more than before.
What a look-up can see in that moment is no worse than the empty books just before it. Scans pass, so that the part can be audited, followed and backed up.

## Cost

A node that has just started reads one more row before its first write, from any replica. The first write to books that have no such row also writes it. A write that leaves nothing, such as an ordered batch that stops at once,
now also makes a cluster unfit for an import.

## Tests

Those in `crates/tallydb/tests/ports/moving_in/shut_out.rs`, and `tests/faults/imports/retry_during_import.py`.
