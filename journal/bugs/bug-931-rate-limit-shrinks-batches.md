# Bug 931: a webhook with a rate limit ended up getting one event in each request

Found by: a tester of clients and connectors (a model). 7d3d3572 has it.

A receiver took one request a second, of any size, and answered others with 429. Thirty seconds after a minute of 50 payments a second, about 100 of 3,020 events had arrived.

**Cause.** From the third failure on, each failure halved the batch. Under a rate limit every batch fails three times, so batches shrank faster than they grew.

**Fix.** The status cannot tell the size from the time: a limiter may count events, and may answer with 500 or hang up. So "never halve after 429" would have stalled other receivers for good.
The sender now experiments. After each pause it sends the whole batch, and if that fails, a smaller one at once. Batches stay small only if that is taken. A size that fails and later succeeds lets batches double.
After a `Retry-After` the smaller batch waits too, and then proves nothing, so only that one batch is small.

**Cost.** A sink that is down gets two requests for each pause, and not one.

**Tests.** `a_limit_on_the_rate_of_requests_leaves_batches_large`, and `tests/faults/events/rate_limit.py`.
