# Bug 500: a start that repaired the log left damage behind

It cost a node its log, and gave no wrong answer. It came with [the log of our own](../own-log.md), so no release has it.

## How it showed

A lone node's mirrors were zeroed, and a start logged their repair. Then its first copies were zeroed. The next start found that the log had lost its end, and the node never served again. 2fc6029d survives this.

## Cause

A start reads both copies of the open segment only. So the repair left the zeros in the mirrors of closed segments, and in the free files, one of which became the next segment.

## Fix

A start that finds any damage also reads both copies of every other segment, and removes the free files. Reading both copies at every start would slow one that has nothing to repair.

## Cost

Such a start reads the log again, and its free files must be made again.

Damage that is only in a free file, or only in a closed segment's mirror, still goes unseen. So does what is left of it if a repair is cut short. It costs something only if the other copy is then damaged in the same place.

## Tests

`a_start_that_repairs_one_copy_leaves_none_of_its_damage_behind`, and `tests/faults/recoveries/one_copy_then_the_other.py`.
