# Sharing the check among the load machines

## The problem

On forty machines, the check took 159 and 187 s for 22 and 55 s of load, and opening 60 million accounts took 215 s. Both ran on the first load machine, while fifty machines stood idle.
Five minutes at 600,000 transfers a second are a billion answers, and about 23 GB of history. That machine had to take in all of it, spill twice as much, and replay it on one core, with every account in one hash table.

## Options

Only the last was built. The others were dropped by reasoning.

| Option | Why not |
|---|---|
| Check a sample of the accounts | A lost transfer on any other account would pass |
| Check during the load | It takes the cores that send, and a transfer in doubt is settled only at the end |
| Give each machine a slice of time | Each needs all the books at its slice's start, so the memory is not shared. It also needs a second model, to compute those books |
| Shard by account, with messages between shards | General, but holds, sweeps and batches would need a distributed model, and the checker must be simpler than what it checks |
| **Shard by account where each answer concerns one account at a time, and otherwise keep one shard** | |

## The design

It is a MapReduce over the three stages that there were (`crates/testing/checker/src/stages.rs`). One machine runs the same code, with no connections.

1. A first pass over each file counts accounts and mentions, and sees whether the history is *plain*.
2. Each machine surveys its own file. Mentions go to the machine that has their id, and steps to the one that has their account's shard.
3. Each id is judged. A commit's legs go to their shards, and a decline to the shard of the account that it blames.
4. Each core replays one shard at a time, the longest first, with the unchanged model.

Two things span shards. An audit's count is summed over them at the end. Real-time order needs, at each write, the latest start of anything ordered before it, in any shard.
Only the prefix maxima of the starts can ever be that, so those are merged over all machines before the replay, and each shard walks that list beside its own steps.

A history with holds, batches, references, the feed, or a decline that blames no account has one shard, on the first machine. Its other stages are still shared.

The host and the guests used to run different code. Now all run one function, and meet at each step. So opening the accounts and reading them, before and after, is shared too.
The accounts are dealt out by mint, 65,536 at a time, so the funding transfers have the same legs and ids as on one machine.

## As strict as before

Every story in `crates/testing/checker/tests/anomalies.rs` is now checked twice, in memory and on three machines, and the counts and the violations must be equal.
`planted_errors_are_found_alike_by_any_number_of_machines` spoils a long history in 60 random ways, on one to five machines. With the shared list of starts left out, that test and three of the stories fail.
`a_shared_check_finds_money_that_moves_behind_its_back` does it with real processes.

## What it costs

On a machine that was starved by other work, with eight threads, so only CPU and memory mean anything. One run each.

| History | | CPU, s | Memory, MiB |
|---|---|---|---|
| A lab's: 10 million events, a million accounts | 2fc6029d | 12.6 | 905 |
| | Sharded | 16.5 | 679 |
| Made up: 28 million events, 3 million accounts | 2fc6029d | 39.8 | 2,658 |
| | Sharded | 50.8 | 762 |

So it takes 30% more CPU, for the first pass, the list of starts and the split legs. The lab's history had 23 bytes for an event, and 39 more were spilled.

## What it gains

On 32 cores with one disk, 71cbed04 against 2fc6029d. The first history is from each of [three runs](where-the-time-goes.md) at 150,000 a second. The second was made up by
`crates/testing/checker/examples/long_history.rs`, with the standard mix's shape, and each check of it ran once.

| History | Checked by | Seconds | CPU, s | Memory, MiB |
|---|---|---|---|---|
| 5 million transfers with their reads, on 5 million accounts; 745 MiB | 2fc6029d | 9.8, 9.2, 7.2 | 33, 32, 31 | 2,867, 2,861, 2,920 |
| | Shards | 2.6, 2.6, 2.8 | 51, 50, 50 | 3,909, 3,337, 3,707 |
| 100 million with their reads, on 60 million accounts; 16 GiB | 2fc6029d | Stopped after 200 | | |
| | Shards | 66 | 953 | 7,510 |
| | Four groups of 8 threads, joined by TCP | 84 | | 5,030 in all |

Memory now goes with the number of threads, so on 32 cores a short history takes more than it did, and more CPU too. The four groups ran in the example, which has the system's allocator.

Each group had 142 million events, where each of ten load machines would have 102 million after five minutes at 600,000 a second.
But the merchant's shard would have 54 million credits, against 30 million here. So by extrapolation that check takes 60 s if the time goes with the events, and 150 s if all of it is the merchant's.
The stages were not timed apart, and the groups shared one disk. Each machine would also send about 4 GB.

## What is left

- The merchant's shard has 30% of all credits, and one core replays it. That core is the limit once there are many machines.
- It has not run on separate machines. Nearly all that is spilled crosses the network once.
- A machine that vanishes without closing its connections leaves the others waiting.
- Every load machine funds 32 batches at a time. Whether ten of them overload a cluster was not tried.

## The trial

`benchmarks/trial` replaces the commands that were typed for each trial. Borrowed machines may have no remote shell, only a way to run one command on all of them. So each phase is a command that every host runs with its own index, and hosts send one another no commands.
They learn the cluster's name from node 1's metrics, and time their faults from when the founders begin to commit. In the rehearsals, in network namespaces, the faults began 0.3 to 0.9 s late. The summary gives the times at which they really did.
The driver's ssh mode has not been run.
