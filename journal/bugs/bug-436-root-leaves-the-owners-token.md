# Bug 436: a start as root left the service user's boot token

Found by: a tester of membership and recovery (a model).

## How it showed

Three nodes were stopped, their volumes were imaged, and they were started by hand as root. After 20 payments the volumes were rolled back, with no reboot.
`recover plan` said that every range had all its commits, and a start served none of the 20. 05fafd51 does the same.

## Cause

The fix of [bug 351](bug-351-stale-boot-token.md) deletes a node's other tokens. But it took a token for the node's only in a directory that the process could use itself, and so one of its own user's.
Root kept its token elsewhere, and the owner's still matched the image.

## Fix

Any token on a memory file system with the node's cluster and id is a rival, whoever owns it. A token is still *believed* only in a private directory of the process's user.
Since such a file may now be anybody's, only its first 8 KiB are read.

Refusing to start on another user's data dir, as `recover` does, was rejected on paper. The root of a volume may rightly be another user's, as in containers.

## Test

`tests/faults/recoveries/rollback_unnoticed.py root`, which needs root, failed without the fix.

## Cost

A node that runs as root also deletes the token of another user's cluster of the same name, whose next start then counts as a reboot.
The reverse stays as bug 351 left it: the service user cannot delete a token of root's, which only a later process of root's would believe.
