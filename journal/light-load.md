# A light load on one core

**Decision.** While the threads that every request passes through take less than a core together, they are confined to one. A time slot stays at 1.5 ms.

**Status.** In use, in `server/src/packing.rs` and `node/src/cadence.rs`. The goal of 2 cores is missed: five nodes took 2.6 on a quiet machine, and a later build took 3.1 in one run on a busy one.

**Prior art.** Task packing in schedulers, which is usually done to save energy.

## The problem

Five nodes at 5,000 transfers a second took 3.5 cores, where the goal was 2, with a median commit of at most 12 ms. Each node's threads were woken 9,600 times a second, and over a quarter of all samples were in
three functions of the kernel that end a context switch, a wake-up or the setting of a timer. That is about 25 µs for each wake-up.

[The last attempt](one-rule-for-batching.md#under-a-light-load) concluded that there had to be fewer wake-ups. But what is dear on a virtual machine is to wake a *core*, and Linux gives each thread an idle one.

## Packing

The first trial needed no code: `taskset`, on the nodes of one running lab. The machine was shared, the build had no LTO, and each row is one run of 5 s on a million accounts.

| Each node's threads may use | Cores | Wake-ups a second, on each node | Commit p50, p99 in ms |
|---|---|---|---|
| 16 cores | 3.9 | 9,700 | 12.3, 18.3 |
| Two | 3.0, not counting a flush | 9,300 | 11.7, 27.8 |
| **One** | 2.6 | 9,500 | 11.2, 15.8 |

So the same wake-ups cost a third less, and the latency is *better*, since fewer frames miss their slot.

A node cannot stay on one core, so a thread watches the others' running time, 50 times a second. It spreads them out once they take nine tenths of the core, or once anything leaves the core idle for under 15% of 100 ms.
The pause before the next try doubles after a short stay. The watching costs about 1% of the packed node's CPU.

What it costs:

- A sudden load has one core for up to 40 ms.
- Other work that lands on that core delays the node for up to 100 ms, where Linux would have moved it. Two nodes on one machine sometimes choose the same core, and both leave again. At 100 a second, one run on the shared machine had a p99 of 41 ms during a flush.
  Whether packing or the shared disk caused that was not found.
- Threads and programs inherit their parent's cores. So spreading frees every thread on that core, and whatever starts a program goes through `packing::unpacked`.

At 100,000 a second, giving each node three or two cores of its own took 77 and 74 µs a transfer, against 78 and 87. That is too little to build for.

## The timetable

With the threads packed, on 32 quiet cores, with LTO and 5 million accounts. Each figure is one run of 5 s, all but the first row's from two labs whose settings were changed as they ran. Flushes are left out, and every answer was checked.

| Slot; between proposals, ms | Cores | Commit p50 | Commit p99 | Read p99 |
|---|---|---|---|---|
| 1.5; 3, not packed, and with no [magazines](magazines.md) | 3.5, 3.7, 3.3 | 11.8, 12.3, 11.7 | 16.2, 16.6, 15.9 | 25, 27, 25 |
| **1.5; 3** | 2.6, 2.7 | 11.1, 11.3 | 14.4, 15.2 | 21, 23 |
| 1.5; 4.5 | 2.2 | 11.3 | 15.0 | 26 |
| 1.5; 6 | 2.3, 2.2 | 11.7, 11.8 | 16.2, 17.4 | 23, 23 |
| 1.4; 5.6 | 2.3 | 11.3 | 16.6 | 25 |
| 1.7; 3.4 | 2.2 | 11.2 | 13.6 | 23 |
| 1.7; 5.1 | 2.2, 2.3 | 12.0, 12.0 | 15.4, 16.1 | 30, 30 |
| 1.5; 3, and only three of the five nodes sync in each round | 2.6 | 11.2 | 15.0 | 23 |
| 1.5; 6, likewise | 2.2 | 13.3 | 18.6 | 31 |

A commit takes five slots or six, and its commit wait is 8 ms. With slots of 1.5 ms, the quicker half waited for a sixth anyway. So a longer slot costs the median nothing.
With 1.75 ms, and sessions on a thread of their own, one run on the shared machine took 2.1 cores at a median of 11.6 ms.

**But it was not kept,** because it costs transfers that wait for others. The scenarios in `sim/tests/crowds.rs` allow a contended account's bystanders 20 ms. In `tally-sim traffic`, over several rates from 6,000 to 10,500 a second, in ms:

| Slot | `wide`: the slowest bystander | Its hostile transfers' p99 | `ping-pong`: the slowest bystander | Scenarios that fail |
|---|---|---|---|---|
| **1.5** | 17 to 18 | 31 to 33 | 16 to 18 | None |
| 1.65 | 16 to 18 | 33 to 35 | 16 to 20 | One |
| 1.75 | 17 to 21 | 34 to 36 | | One |

At first all scenarios passed with 1.75, by luck. To have that trade, change `TIME_SLOT`. To have both, a cell would need to agree on shorter slots while any of its rows is contended, which is untried.

Under a heavy load a node now takes at most two turns in a slot. At 200,000 a second, turns at least 750 µs apart took the threads that commits wait for from 61.7 to 55.3 µs, and the median from 14.9 to 15.8 ms.

## What failed, or was not built

- **Only three of five nodes syncing,** by turns. I expected to save two fifths of the log's CPU, and saved next to nothing, for a reason that I did not find. It also leaves a round no slack for a slow disk.
  [light-load.patch](patches/light-load.patch) has it, with the other settings of the table.
- **The node's thread doing its own reads and writes of sockets.** Packing gets most of that gain with none of the code: what is left of a hand-over is a context switch.
- **Delaying a lab's frames at the receiver,** which would save a timer in each slot. It would make only the lab cheaper, and cheaper than a real network.
- **Letting an entry that nobody waits for ride with the next.** By arithmetic that is a sixth of the entries, and about 4% of the CPU.

What is left is the same in each slot, however little there is to do: a timer, four packets that each wake another node's core, and caches that the host has emptied meanwhile. At 1,875 a second five packed nodes still took 1.9 cores.
