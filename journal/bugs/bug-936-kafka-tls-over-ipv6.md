# Bug 936: `kafka+tls://` never connected to an IPv6 address

Found by: a tester of clients and connectors (a model). 7d3d3572 has it.

Every try failed with "invalid dns name", which counted as an outage, so nothing arrived.

**Cause.** rskafka took the name for the certificate from the address, up to its first colon.

**Fix.** The sink makes its own connections, and keeps a host apart from its port, also for the addresses that brokers advertise. It costs nothing.

**Test.** `tests/faults/events/tls_over_ipv6.py`. The tester's script took a refusal too, and this one demands the events.
