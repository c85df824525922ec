# Bug 391: after a blackout, one damaged small file stopped the cluster

Found by: the fixer of [bug 382](bug-382-unopenable-store-in-blackout.md) (a model), as what that left open.

## How it showed

Five nodes lost power. One came back with junk in `decommissioned`, in `drains`, in `recovery`, or in its engine's `FORMAT` and `FORMAT.copy`. It exited at each start, and the other four served nothing.
One damaged disk is within the fault model, and a wholly empty one would have done.

## Cause

[Bug 251](bug-251-recover-misses-boot-tokens.md) made every damaged note an error, which is right for `recover`, where an operator is at hand. And a folder with no sound marker was taken for another release's, unless the marker was all zeros.

## Fix

| Damaged | The node now |
|---|---|
| `decommissioned` or `drains` | Mends it from a copy. If that is damaged too, it logs so and goes on without, as a node on an old or an empty disk does |
| `recovery` | Cannot tell whether a plan is half applied, so its store counts as one that cannot be opened. That is set aside once its ranges can spare it |
| Both markers | Takes that for damage. A log is salvaged, and an engine cannot be opened |
| `FORMAT` alone, so that it names another format | Mends it from a copy that names this release's format and has the same length. Before, only one bit could differ |

The last narrows a refusal of [bug 108](bug-108-bad-sector-at-a-start.md). Another release is still kept out twice: it marks `identity` first, under a checksum, and a change of format begins with the copy.

To set the store aside for a lost note was weighed. It gains nothing, since an empty node has no note either.

## Test

`damaged_small_files_keep_no_node_down_after_a_blackout`, `a_store_with_no_sound_marker_is_damaged_and_not_of_another_format`, `a_marker_whose_number_has_turned_into_any_other_byte_is_repaired_from_its_copy`
and `damaged_store_in_blackout.py files` failed without the fix. Also `a_start_mends_a_note_or_its_copy_and_goes_on_without_both`.
`every_flipped_bit_in_a_note_is_noticed` now takes each note's copy away first.

## Cost

Each of those notes is written twice, and again at each start unless it is empty. A node that has lost both copies of its denylist refuses nobody until its first peer's hello.

A node still stops for a page that passes its checksum and does not decode. The fault model assumes that checksums catch damage, so such bytes are what some program wrote.
That program has probably run on every node, and [bug 199](bug-199-another-format-taken-for-damage.md) shows what comes of giving anything up then.
