# Why one transfer was slow

**Decision.** A slow transfer leaves a line at the gateway, which knows the request's id and its whole time, and another at the leaseholder, which knows its stages. Nothing about tracing travels between nodes.

**Prior art.** PostgreSQL's `log_min_duration_statement`; Envoy's `x-request-id`; the W3C's trace context.

## The problem

One commit in 17 was timed, into histograms. Those say why commits are slow in general. Somebody who had one slow payment had nothing to search for.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Export spans by OpenTelemetry | Needs a collector, and a sampler that decides before the transfer turns out to be slow |
| Send the request's id with each call | Every transfer pays in bytes, and a transfer has a unique name already: its payer and its id |
| Return the stages in each reply | One line would have it all. But the Rust client has no gateway, and a request that timed out has no reply |
| **Lines that share the payer and the id** | No message changes |

## Which commits are timed

A commit's times are taken when its outcome is decided, before anybody knows that its sync or its commit wait will be slow. So timing only those that look slow by then would miss
the two commonest causes, and timing all would add work for each on the node's busiest thread. A range times its first hundred commits of each second, beside the sample. That is all of
them at a light load, and at a heavy one a stall hits so many that the sample has some. The node keeps each second's slowest 16, and the server applies the limit, so the core has no setting.

The wait in the admission queue is not among a commit's own stages, since a call does not carry it to its range. So a Rust client's transfer that is slow for that reason alone leaves no line.

## Deadlines

A gRPC deadline becomes the router's, and is not a timer around the call. Only the router knows whether a write that ran out of time can still take effect, so only it can say `unavailable` and not
`outcome_unknown`. It gives up a little early, so that the client hears which. A deadline never lengthens `request_timeout`, which bounds how long a stopping node waits.
