# Bug 128: a newer directory without a leader keeps callers from the revived one

## How it showed

In one of 300 random recoveries with extra crashes and orders to decommission, a node that was up never reported, and `status` said to start it. The
survivors had revived the directory while three voters of a newer one were down, against the runbook. Those three then returned. The accounts were served.

## Cause

Three voters that have restarted need a fourth, and the other two were on the revived branch. The revived directory does not resume while most voters of a
newer one have their replicas. So neither gives way. A route cache prefers the newer descriptor, which is probably what keeps a caller from the
directory that serves; that was not traced.

## Still open

No fix was tried. Start every node that has its disk before using `--trust-disk`, as the runbook says.

## Test

`known_issue_128_a_client_that_knows_a_newer_directory_with_no_leader_reaches_the_revived_one`, in `crates/testing/sim/tests/survivors.rs`. It shows
a client that is kept away. A new client is not.
