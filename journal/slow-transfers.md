# Why one transfer was slow

**Decision.** A slow transfer leaves a line at the gateway, which knows the request's id and its whole time. Nothing about tracing travels between nodes.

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

## Deadlines

A gRPC deadline becomes the router's, and is not a timer around the call. Only the router knows whether a write that ran out of time can still take effect, so only it can say `unavailable` and not
`outcome_unknown`. It gives up a little early, so that the client hears which. A deadline never lengthens `request_timeout`, which bounds how long a stopping node waits.
