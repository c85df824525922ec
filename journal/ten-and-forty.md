# Ten machines and forty: does the rate grow with machines?

**Status.** The question is written, and the machines have not been borrowed yet.

## The question

**Does the rate grow with machines, and what limits it?** On 2fc6029d it hardly grew. Ten machines refused 1% of 500,000 transfers a second, and forty refused 12% of 600,000 while most of their cores idled.
Since then the log, the engine, relays, cold rows and the merchant's credits have all been changed, and none of that has run on separate machines.

One machine cannot answer this. Forty nodes there share 32 cores and one disk, a packet costs almost nothing, and [20,000 transfers a second](holding-still.md) already keep it busy.

| Question, in order of worth | Smallest cluster that answers it | Must |
|---|---|---|
| Does the standard mix hold 600,000 a second on 60 million accounts, at a commit p99 of 50 ms? | 40 machines of 8 cores | For five minutes |
| At what rate are uniform transfers refused? | 10, and then 40 | Forty take three times what ten do |
| How much of a difference is the code's, and how much the hosts'? | The same 40, with 2fc6029d for 30 s | |
| Is direct sending better than relays at this size? | The same 40 | |
| Does a transfer fail when a zone is lost, or returns? | The same 40 | None |
| Do 400 nodes carry 150,000 a second from 5,000 clients? | The same 40, with ten nodes on each | A p99 of 50 ms |

Ten machines come first, because a mistake in the scripts costs a third as much there. Four hundred separate machines cannot be had, and are not tried.

Every run has a set-up and a check, during which the machines idle. So `tallydb bench --ramp` raises the rate steadily within one run, and the timeline shows where refusals begin.

## Guesses, before the runs

- **The merchant's node limits the standard mix, below 600,000 a second.** It takes 180,000 credits a second beside its share of all else, and its main thread hears from every other cell.
- **Uniform transfers grow by less than three times.** Seven in eight of them cross cells on forty machines, against one in two on ten, and each such prepare is relayed.
- **The hosts' stalls decide the p99,** since a commit waits for two cells, and an account that is read waits for all of them.
