# Bug 1264: an upgrade from before 0.2.0 refused tenants' new names

Found by: a tester of backups (a model), on real processes. It came with the fix of [1010](bug-1010-reopened-under-another-number.md).

## How it showed

Books that 2fc6029d had once restored were upgraded in place. Every tenant's opening by name was then refused, until an admin ran `recover finish`.

## Cause

Only `upgrade finalize` ended the sending again for earlier gaps, and only if it found the format below 14. Such a cluster begins at 14.
By reading, a `finalize` that was killed after its order, or that met a raised fence, left the same, and a second run did not mend it.

## Fix

The command no longer does it. A node leaves the note `earlier-gaps` when it opens a disk from before 0.2.0, or before it pins format 14 in a cluster that is being raised.
While it has the note, it tries to write the row, if every gap had ended when the directory last wrote its format. It holds back its pin for up to 3 s for that, so the row comes before the format that heeds it.

Both conditions are needed:

| Alone | Fails |
|---|---|
| The gap ended before the id switch | A restore of an older backup also makes the switch after its gap, and must refuse |
| The gap ended before the format's row was written | A recovery's directory opens, and writes that row, after its gap |
| The note | A node that was down while an empty cluster was upgraded and then restored into would lift the guard |
| A time in the note | The same, and the cluster's clock need not be the machine's |

## Cost

From before 0.2.0, a tenant can be refused between the first start and the row's write. So it can after a `finalize` in which the row's range took no write for 3 s, until it does.
Books that an earlier release recovered, and that this one verifies before the upgraded nodes have seen them shut, refuse nothing.

## Test

`a_gap_from_before_the_upgrade_needs_no_sending_again` in the fixtures of formats 11 and 13, and `tests/faults/upgrades/upgrade_shuts_out_new_customers.py`, whose parts `restore` and `recover` must still refuse.
