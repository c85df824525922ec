# Bug 454: one silent name server keeps a restarted node out

**How it showed.** With the first of two name servers silent, a restarted node had not rejoined after 60 s, and `status` could not connect. curl could, after 5 s.

**Cause.** The resolver waits 5 s for the first server. The limits on dialling, 1 s for a node and 3 s for a client, included the look-up. The clock had no limit, but looked its server up again after each lost datagram, and so lost 5 s.

**Options.** Only moving the look-up outside the limits would have added 5 s to every redial, and left a cluster unable to mend a connection while all name servers are down. A resolver in Rust would not read `nsswitch.conf`.

**Fix.** `tally_system::resolver` runs one look-up at a time for each name, outside any limit, and keeps the last answer. A caller waits 250 ms for a fresh one, and then uses the old.
An old address can lead elsewhere, but peers and clients already check the node and the cluster at the other end.

**S3.** `object_store` allowed 5 s for a connection, with its look-up, so backups, restores and archiving could never connect. Our default is now 20 s. Its version 0.13 takes no resolver of ours.
A `backup` behind a silent name server had not reached its store after 40 s, and now does after 5. No test in the repository repeats that.
A read of the archive waits only 2 s, and so is still `unavailable` while the first name server is silent and no connection to the store is open. That is by reading.

**Tests.** `a_slow_first_answer_is_waited_for_and_outlives_a_caller_that_gave_up` and `the_last_answer_serves_while_name_servers_are_silent_or_fail`.
