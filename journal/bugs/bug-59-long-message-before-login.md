# A client with no token could end everybody's SQL

Found by: the audit of 4ba760e.

## How it showed

Three strangers each began a query of 1 GB in place of a password, and the SQL process ran out of memory.

## Cause

The port gathered a whole message of any kind before it saw that this was no password.

## Fix

The first byte must be a password's, and such a message may have 10 kB.

## Test

`a_stranger_cannot_have_a_long_message_read`.

## Cost

None.

## Attempts to break it

A message of 1 GB was begun as the startup message, as a cancel request, and after a request for TLS or GSS. Each connection was closed.
