# 34. Exit code 4, "nothing changed", followed a change

Found by: the audit of 4ba760e.

## How it showed

`transfer batch` exited with 4 after its first transfer had committed. `node drain` did so after it had drained the node.

## Cause

A command exited with its first error, or with the error of the listing that follows an order.

## Fix

Several writes exit with 5 if any is in doubt, or if some took effect and others can be tried again. That covers `account open`
too, and so does a restore that the cluster cuts short. An order that was carried out exits with 0 even if its listing fails.

## Test

`several_writes_exit_with_4_only_if_none_of_them_can_have_taken_effect`, and `tests/faults/exit_codes.py`. The listing after an
order and the restore have no test of their own.

## Cost

With `--json`, `ranges` or `nodes` can be `null` after an order.

## Attempts to break it

Four loops ran `transfer batch` and `account open`, with two writes each, while three of five real nodes were killed three times. Of 779 commands, 17 exited with 4, and none
of those had changed anything. All 755 that exited with 0 had made both writes. The other seven exited with 5.

Some sixty commands were run on one healthy node with extreme amounts, ids, times and timeouts, with conflicts inside a batch, and with a full or closed output. None had a false exit code.
