# Bug 227: a closed connection kept its peer's claim to an id

Found by: the first test of [closing idle connections](../large-clusters.md#idle-connections). No release had it.

## How it showed

A node went on believing that it had a connection with a peer whose connections had all closed. By the code, a duplicate process that was older than a minute would therefore never have stopped itself,
since it does that only once no peer accepts it. Its peers still refused it, so no answer was at risk.

## Cause

A claim lasts for as long as some connection refers to it. Since 1ae61a4c, a peer's queue of frames kept a closure that tells the lab's delay, and that closure held the last connection's claim.

## Fix

The queue drops the closure when the connection ends. It costs nothing.

## Test

`an_idle_connection_is_closed_with_no_alarm_and_made_again_for_the_next_frame`, which failed with "the connection is still open".
