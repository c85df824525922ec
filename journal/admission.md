# One admission control

**Decision.** Calls wait in one place, inside the node, with a lane for each class of call and a bulkhead for each account. What has waited for a second is refused.

**Status.** In use. It replaces the three queues of [the-tail.md](the-tail.md).

**Prior art.** CoDel and FQ-CoDel (RFC 8290); stochastic fair queuing (McKenney, 1990); bulkheads (Nygard, "Release It!", 2007).
