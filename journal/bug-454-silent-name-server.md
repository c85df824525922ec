# Bug 454: one silent name server keeps a restarted node out

**How it showed.** With the first of two name servers silent, a restarted node had not rejoined after 60 s, and `status` could not connect. curl could, after 5 s.

**Cause.** The resolver waits 5 s for the first server. The limits on dialling, 1 s for a node and 3 s for a client, included the look-up. The clock had no limit, but looked its server up again after each lost datagram, and so lost 5 s.

**Options.** Only moving the look-up outside the limits would have added 5 s to every redial, and left a cluster unable to mend a connection while all name servers are down. A resolver in Rust would not read `nsswitch.conf`.

**Fix.** `tally_system::resolver` runs one look-up at a time for each name, outside any limit, and keeps the last answer. A caller waits 250 ms for a fresh one, and then uses the old.
An old address can lead elsewhere, but peers and clients already check the node and the cluster at the other end.

**Tests.** `a_slow_first_answer_is_waited_for_and_outlives_a_caller_that_gave_up` and `the_last_answer_serves_while_name_servers_are_silent_or_fail`.
