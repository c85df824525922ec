# Limits

**Decision.** An account's limits, its day's count and the roles that guard them lie in the account's own row, and the row's escrow test enforces them. No transfer, memo or
message changes. **Status:** built. **Prior art:** O'Neil's escrow, for a bound on either side; Cala's velocity limits; TigerBeetle's recipe for rate limits, which uses a second account.
The rejected options were only reasoned about.

## The problem

A licensed wallet needs a greatest balance and a daily limit. A trial built a rolling limit from holds in a made-up currency, which took two commits and another account, and which a plain transfer ignored.
A freeze stopped credits too, and any application could undo an admin's.

## How each limit meets each write

"Room" is what `min_balance` and `daily_debits` leave. Both bound what is debited *or held*, as the credit limit does.

| Write | Least balance, and daily limit | Greatest balance | Block on debits |
|---|---|---|---|
| A transfer | Each debit needs room. It counts on the day of its commit | Each credit must fit | Declined |
| A hold, or an increase | Needs room, and takes it up on every day until it ends | Not tested: a hold reserves nothing at its payee | Declined |
| A decrease, an extension, a void, an expiry | Never declined. What is freed is room again | | Not declined |
| A capture | Has room, even if the limit came after its hold. It counts on its own day. An excess needs room | Tested now, as a payee's freeze is | Declined, as by a freeze |
| A sweep | Is measured to fit | Declined if what was measured does not fit | Declined |
| A closing with a sweep | Declined unless all of it fits. Otherwise an application could close its way round an admin's limit | The same | Declined, unless there is nothing to move |
| A reversal, or a dispute | As a transfer or a hold. It gives its original's payer no room back | As a transfer | Declined |
| A batch, or an account in several legs | Each leg in turn. Debits count gross | Each leg in turn | Declined at the first debit |
| `force` | Passes, and counts | Passes | Passes |
| A general transaction | As its transfer | The same | The same |
| An export's import | Limits are set last, with the day's count | The same | The same |
| The import of a user's file | As any client's writes, from the line that sets them | The same | The same |

A hold could have counted once, on the day that it was placed, as card networks do. Then a day's entries could sum to any multiple of the limit, by captures of earlier days' holds.
Or a capture could have been tested, and then a hold would promise nothing. Counting what is held against every day keeps both: no day's debits exceed the limit, and no capture lacks room.

## Where the limits live

| Option | |
|---|---|
| A flag in the row's value makes a plain leg fail, and the gateway then adds an allowance row for the day | It needs nothing new of the core. But each of the seven kinds of write needs a second form, with its memo, its validation and its retry. The first try must leave no record. And a limited account costs two rounds and two rows |
| In the row, judged with its minimum | Chosen. Every way in ends at `row::judge`, so no kind of write can forget a limit |

A cached row and its key fill two cache lines exactly, so `Row` could not have one more pointer. The restraints share that of the reservations. Every fast path and every encoding that already asked
"has it reservations?" is thereby right for limits too. An account without limits pays one more addition for each intent, and two tests of a null pointer.

## The day's count

The row keeps the sum of its last day's debits, and when that day ends. Nothing resets it: from that timestamp on it counts as zero, as a lapsed hold does.

A debit can be admitted before midnight and commit after it. The usual cure is a deadline, which costs a round. Instead, every intent that has not settled counts against whichever day is being judged.
A refusal counts only what has settled, and in between the write waits, as one that may or may not be funded does. So both answers stay true at any commit timestamp.

Debits from before the limit was set are not counted. An account without limits keeps no count, and reading a busy account's day from its history, while it goes on paying, has no bound.

## When a day ends

The row must know that, but the calendar is a row in another range, with some 470 changes of offset for New York, and each version repeats its row.

| Option | |
|---|---|
| The node loads the calendar | Every debit of a limited account would depend on another range after a restart |
| The row has the next few years' changes | Somebody must renew them, on a path that first runs years after the release |
| The row has two yearly rules | Chosen. They are inferred from the stored changes and checked against all of them, and any that they do not give are listed. New York takes under 32 bytes. A zone that follows no such rule, such as Morocco's, has a long list in each version |

A test compares the result with the calendar, for every zone.

## Who may lift

Each limit and the freeze has a *guard* in the row: the highest role that set or repeated it, and whether any such token was unconfined. The server stamps the caller on the operation, where it adds the action log's entry. So that
is no part of the memo, and a retry by another token is the same request. Reading the guard first, in the gateway, would lose a race with an admin's freeze.

The row refuses as a conflict, which leaves no record. A recorded refusal would have used up the id, and an admin's retry of the same request would have been told "forbidden".

## Imports

An import commits years of history in one day, which no daily limit would let through. So an export's limits are set in a second pass over the file. Each brings the guards and the count that its account had when the export was made.
