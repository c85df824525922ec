# Bug 260: importing a later export dropped a hold's extension

Found by: a tester of backups and imports (a model). 05fafd51 had it.

## How it showed

A hold was extended from 2 days to 14 between two exports. After both imports it expired 12 days early.

## Cause

A distant expiry went with the hold's first line. In the second import that line was a retry, which keeps the first expiry.

## Fix

The line that gave the hold its last expiry now compares that with the hold's, and adjusts it if they differ (`tallydb/src/import/expiry.rs`). The hold's last line would be too late, since an account may be frozen by then.
The adjustment's id comes from the line's record and the expiry, so an older file does not undo a newer one. If it cannot be made, the import stops. Lives are counted by the cluster's clock, since the comparison would otherwise fail on a machine whose clock is off.

## Test

`a_later_export_brings_a_holds_new_expiry_once`.

## Cost

One more read for each hold that stays open. A change of expiry by a few seconds is not noticed.

## Still open

If one line's expiry is mended and then mended back, the third import changes nothing, and says that all is in. It cannot tell that file from an older export that is run again.
