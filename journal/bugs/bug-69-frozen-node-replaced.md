# Bug 69: a frozen node's replacement never heard from some peers

Found by: the audit of 4ba760e.

## How it showed

On an idle cluster, the replacement of a frozen process never became ready.

## Cause

A connection noticed that its process had lost the node's id only when it read something. Nodes with lower ids went on
writing to the frozen process, whose kernel took the data.

## Fix

A connection checks that before it writes, too.

## Test

`a_connection_to_a_silent_process_ends_once_another_has_its_id`.

## Cost

A lock that nobody else wants, for each write.

## Attempts to break it

On five idle real nodes, the first, the middle and the last id were each frozen and replaced twice in a row. Every replacement was ready in under six seconds.
Both frozen processes were then woken under load. They exited, and no balance was wrong.
