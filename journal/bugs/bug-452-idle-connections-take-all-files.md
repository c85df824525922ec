# Bug 452: idle connections end a node as if its disk had failed

**How it showed.** Under a hard limit of 1,024 open files, 1,100 idle connections left the log no file to open, and the node exited.

**Cause.** `max_connections`, the pending handshakes of the peer port and of a time server, and RocksDB's open tables were each bounded, but not by that limit.

**Options.** Refusing to start unless the limit covers all four would have stopped every node under 40,000 files, which most shells have. Treating `EMFILE` as passing would have needed a retry at every place that opens a file, inside RocksDB too.

**Fix.** `tally_system::open_files` gives each of them a share of the limit. A node refuses to start below 1,024, and logs it if the share lowers `max_connections`.

**What is left.** Other nodes' connections have no share, since refusing one is as bad as running out. The manual says what they need.

**Tests.** `idle_connections_leave_the_store_its_files` and `a_node_refuses_a_limit_on_open_files_that_is_too_low`.
