# Bug 461: spaces in a list of addresses turn failover off

**How it showed.** `TALLYDB_ADDRESS="a:7401, b:7401"` worked until the first node stopped.

**Cause.** Nothing looked at an address until it was dialled, and one answer from a list is enough. The same held for `seeds` and `time_servers`, where a majority is enough.

**Fix.** The command and the Rust client drop spaces around an address, and refuse one that is malformed. A node refuses a seed, a time server or an advertised address that is not `host:port`.

**Tests.** `spaces_around_addresses_are_dropped_and_a_malformed_one_is_refused` and `only_a_host_and_a_port_make_an_address`.
