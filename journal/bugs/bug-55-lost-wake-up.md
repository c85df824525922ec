# Bug 55: a lost wake-up leaked the permits for checking writes

Found by: the audit of 4ba760e.

## How it showed

A client that paused for 1.5 s found its session open and dead. After an auditor's sessions had gone, captures and changes to
accounts stayed `overloaded` until the node was restarted.

## Cause

Several tasks waited for room in one session, and only one was woken. Each of the others kept its share of the node's 16,384 permits.

## Fix

Every waiter is woken, by a read or by the end of the session. And a checked write no longer waits for its client at all, so no
client can keep a permit.

## Test

`every_caller_that_waits_for_room_is_woken` in `crates/io/server/src/sessions.rs`, and
`a_write_that_was_taken_does_not_wait_for_its_client_to_read` in `crates/tallydb/tests/ports/slow_clients.rs`.

## Cost

None.

## Attempts to break it

The reproduction was run again, and holds. The waits of a session were read for another that could miss its wake-up, and none was found.

On a real node, ten connections that read nothing opened 80 sessions, each with 256 checked writes behind large look-ups. Half of the sessions were reset, and the rest
stayed open. Another client's 200 changes were then all answered, and none was refused for want of a permit.
