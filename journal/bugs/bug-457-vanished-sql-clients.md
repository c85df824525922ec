# Bug 457: 100 vanished SQL clients locked everyone out

Found by: two testers (models), of operations and of other databases' bug reports.

## How it showed

100 clients went away without closing their connections, as when laptops sleep. Every later login got `53300`, the root token's too, and still did ten minutes later.

## Cause

The SQL port sends nothing to an idle client, so nothing could find it gone. The sockets had no keepalive. `idle_session_timeout` was accepted and ignored.

## Options

| | |
|---|---|
| A limit on idle time, as on the HTTP port | Pools and people keep idle sessions, and a block may last as long as its user likes |
| Keepalive with the system's settings, as in PostgreSQL | By default it takes over two hours |
| `TCP_USER_TIMEOUT` | It would also end a live client that stops reading for a while, such as psql behind a pager |
| **Keepalive after `client_timeout`, or sooner if the system says so** | Chosen |

## Fix

That, with three probes. `idle_session_timeout` and `idle_in_transaction_session_timeout` are obeyed, with PostgreSQL's codes.

A client that vanishes with data on its way gets no keepalive probes. It keeps its place until the kernel stops resending, which `net.ipv4.tcp_retries2` decides.

## Tests

`the_kernel_probes_a_silent_client_within_the_clients_timeout` and `an_idle_session_ends_at_the_timeout_that_it_chose`.

## Cost

One packet each way for each silent session, every `client_timeout`.
