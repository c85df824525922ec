# Bug 295: any token that may write could store 4 MiB in a memo

Found by: a tester of roles and tenants (a model).

## How it showed

A hand-made hold had four million accounts in a list that only a reversal should have. Each capture copied the list. `tallydb restore` could not send such a record and never ended, and one look-up
of the hold took a node of 512 MiB to 1,460 MiB.

## Cause

Validation rebuilt a transaction from the client's own memo, and compared the bytes. A field that nothing worked out again was equal to itself.

## Fix

`Transfer::check_sent` builds the transfer anew, by the functions that a request goes through, from patterns that name every field. It also refuses tallies with no date, a closing with an amount or labels of its own,
and metadata that a request may not have. A stored list of that kind is dropped as it is read, so captures no longer copy it. A routing message may have 8 MiB, so that such records can be restored.

The first version left empty extras behind, so such a hold was unequal to its capture's quote of it, and the capture was answered `id_conflict`. Restoring a padded hold and capturing it showed that.

## Test

`a_memo_with_what_no_request_can_give_is_refused_in_every_kind_of_write` and `a_padded_memo_is_read_without_its_padding`, in `crates/core/ledger/src/transfer/extras.rs`.

## Cost

A routing client's transfer with extras is built once more, and its metadata is checked. That was not measured. A look-up of a hold still loaded the padded captures that were stored already, all at once, which was [bug 412](bug-412-stored-padded-captures.md).
