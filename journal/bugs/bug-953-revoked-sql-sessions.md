# Bugs 953 and 1153: a revoked token's sessions and connections kept their room

**Found by** a tester of operators' tools (a model). 1153 was found by reading (a model).

**How it showed.** 15 s after a revocation, the token's 100 SQL sessions still ran queries that read no table, and another auditor got "too many connections" (953).

**Cause.** A session's token was judged only by scans, and while rows went out. That check, which the login used too, passed if the cluster was `unavailable`.
Likewise a connection to the HTTP or gRPC port stayed charged to its first token for good, and so could not be evicted (1153).

**Fix.** The SQL process holds one routing session for each token, which needs the right to audit. A login needs that session, and its end closes the token's SQL sessions, whatever they are doing. The check between rows is gone.
An idle connection whose token has ended becomes a stranger again.

**Cost.** One more connection to the node for each token in use. SQL sessions also end, with `57P03`, once their node has not vouched for them for 5 s, as when it is past `token_grace`.

**Tests.** `a_secure_node_wants_tls_and_a_live_token_that_may_audit`, `the_idle_connections_of_a_token_that_has_ended_give_their_room_back` and `tests/faults/trust/revoked_sql_sessions.py`.
