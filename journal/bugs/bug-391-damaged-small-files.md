# Bug 391: after a blackout, one damaged small file stopped the cluster

Found by: the fixer of [bug 382](bug-382-unopenable-store-in-blackout.md) (a model), as what that left open.

## How it showed

Five nodes lost power. One came back with junk in `decommissioned`, in `drains`, in `recovery`, or in its engine's `FORMAT` and `FORMAT.copy`. It exited at each start, and the other four served nothing.
One damaged disk is within the fault model, and a wholly empty one would have done.

## Cause

[Bug 251](bug-251-recover-misses-boot-tokens.md) made every damaged note an error, and each was kept only once. And a folder with no sound marker was taken for another release's, unless the marker was all zeros.

## Fix

| Damaged | The node now |
|---|---|
| `decommissioned` or `drains` | Mends it from a copy. If that is damaged too, it stays down, names the file, and overwrites nothing |
| `recovery` | Cannot tell whether a plan is half applied, so its store counts as one that cannot be opened. That is set aside once its ranges can spare it |
| Both markers | Takes that for damage. A log is salvaged, and an engine cannot be opened |
| `FORMAT` alone, so that it names another format | Mends it from a copy that names this release's format and has the same length. Before, only one bit could differ |

The last narrows a refusal of [bug 108](bug-108-bad-sector-at-a-start.md). Another release is still kept out twice: it marks `identity` first, under a checksum, and a change of format begins with the copy.

At first a node went on without a note whose copy was damaged too. That took "I could not tell" for "there is none", and would have let a decommissioned node in until the first peer's hello. It was taken out.

## Test

`damaged_small_files_keep_no_node_down_after_a_blackout`, `a_store_with_no_sound_marker_is_damaged_and_not_of_another_format`, `a_marker_whose_number_has_turned_into_any_other_byte_is_repaired_from_its_copy`
and `damaged_store_in_blackout.py files` failed without the fix. Also `a_start_mends_a_note_or_its_copy_and_fails_without_both`.
`every_flipped_bit_in_a_note_is_noticed` now takes each note's copy away first.

## Cost

Each of those notes is written twice, and again at each start unless it is empty. A node that has lost both copies of a note still stays down until an operator deletes it, and after a blackout the others wait. That refusal is meant. A note of 05fafd51 has no copy until this release's first start.

A node still stops for a page that passes its checksum and does not decode. The fault model assumes that checksums catch damage, so such bytes are what some program wrote.
That program has probably run on every node, and [bug 199](bug-199-another-format-taken-for-damage.md) shows what comes of giving anything up then.
