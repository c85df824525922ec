# A time source that steps

**Decision.** The tracker counts a step when its sources leave the intersection of all that they said before. The node hears of it before it uses the reading, and quarantines its clock until a majority of its peers have agreed with it for as long as a promise can last.

**Status.** Built. Checked by the black-box scenarios `clock-step*`, on one machine.

**Prior art.** Interval intersection is from Marzullo and Owicki, "Maintaining the Time in a Distributed System" (1983). Spanner evicts a machine whose clock leaves its drift bound. CockroachDB stops a node that sees a forward jump, or is too far from most of its peers.

## The problem

The tracker followed its sources wherever they went, and only the comparison with peers caught a lie, a beat or two later. By then the
node had stamped with it. With steps of 0.3 s, 3 s and an hour, each way, on one leader under load (`clock-step`, seed 1, one run each):

| | Operations | Violations of real-time order | Groups not linearizable | Reads answered `invalid` or otherwise malformed |
|---|---|---|---|---|
| 71188b4 | 213,062 | 272 | 6 of 12 | 27 |
| With the quarantine | 268,611 | 0 | 0 | 0 |

## What to compare a new interval with

The last interval is the obvious choice, but a step can hide behind a wide one: ε opens to 400 ms, and closes again 300 ms away.
A server that has long been dead can widen the vote in the same way while the others step one by one. So the tracker keeps the
intersection of every interval since the last step, widened only by the drift bound. Honest sources keep true time inside it, so skew
within the bound, stalls and jumps of ε never count, which the tracker's property test asserts. The price is that an oscillator
beyond its 200 ppm, which safety already assumed away, now shows as a step from time to time.

## Who ends the quarantine

These were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| Ignore the sources, and run on the old interval | Wrong after a suspension, where the old interval is the lie. It would also cancel the lab's fault |
| Wait until the sources overlap the old interval again | Never ends if the new time is true. And the old interval widens, so it would admit a lie of 0.3 s after 25 minutes |
| Stop the process | A restart forgets the old interval, and comes up on the lie |
| Only peers that did not step may vouch | Keeps a majority from dragging the cluster along, but needs an operator when all step, and one stalled node could block the rest |
| A majority of all peers, stepped or not | Chosen. One rule covers every case, and it replaces the flag that said "outvoted" |

- **The wait is as long as a promise can last,** 3.2 s. After a step forwards, leases that still run would look expired.
- **Agreement is counted in unbroken beats.** An echo that waited out a pause overlaps almost any interval, so one round proves nothing.
- **Silent peers count against,** or a zone that is cut off would vouch for itself.
- **After a step backwards the clock must pass the last time that it served at.** Leases would keep the order anyway, but clients would be told
  `unavailable`, and no alert would name the clock.

## A node that starts on a wrong clock

It has no earlier interval, so only peers can tell. Until a majority has agreed with it once, its clock has no vote of its own, and it
takes no support for a lease from a peer that contradicts it. Making every start wait for a majority would have slowed honest restarts.

I first thought that ending the quarantine was enough. But a node assumes from its first reading what an earlier run may have promised and stamped,
so one that started an hour fast would stay out for an hour. If it has stamped nothing, it now makes those assumptions again from the corrected clock.

## Whose mistake a timestamp is

A node cannot see who picked a read's timestamp, so the client turns "too far in the future" into `clock_uncertain` wherever the cluster
picked it. A user may also send back a timestamp that a fast node gave out. So a node answers `invalid` only if the timestamp is
far ahead of its peers' clocks as well, and of every clock that it has ever seen in service. That was not enough: 4 of 300 simulator seeds with lying
clocks still got `invalid`, from nodes whose own clock was slow. So the node also needs a majority to agree with its clock, and
it waits 0.7 s, until that agreement is newer than the request. A majority that has never seen the timestamp's clock still says `invalid`.

At first the node skipped that wait beyond an hour, to keep "a statement through the end of the month" quick. But a machine can be suspended for longer than
any such limit. So the node always waits, and the client asks the leaseholder's clock before it reads such a statement.

## What is not caught

- A lie that stays inside the intersection, or grows more slowly than the drift bound, until most peers contradict it.
- A lie that most peers' intervals overlap. Two such clocks can contradict each other: `lying-clock` does that.
- A machine that was suspended with its monotonic clock serves on the old time until its next answer from a time server, normally within 200 ms.
- A majority that steps together is followed. If that was forwards and is then taken back, the cluster waits until the lie has come true.
