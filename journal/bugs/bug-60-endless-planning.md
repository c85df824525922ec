# One short query could stop SQL on a node for good

Found by: the audit of 4ba760e.

## How it showed

After two queries of 40 nested calls, nobody could log in, although their clients had left.

## Cause

Parsing and planning can take exponential time, and ran on the threads that serve sessions, where nothing interrupts them.

## Fix

They run on eight other threads (`planning.rs`), and a session stops waiting on a cancel, a timeout or a closed connection, or
after a minute. If the thread goes on for 30 s more, the process ends and the next connection starts another. Calls and `CASE`
nested over 12 deep are refused before they are parsed.

A chain of `BETWEEN` doubles its work after planning, on the threads that serve sessions, and is refused beyond 8 levels. For any
other such shape, a watchdog ends the process once no thread has been free for two minutes (`process.rs`).

## Test

`a_query_that_would_take_years_to_plan_holds_up_nobody`, and `the_watchdog_notices_when_no_thread_is_free`.

## Cost

A query that gets round the bound on nesting still drops the node's SQL sessions, once.

## Attempts to break it

Twelve nested `coalesce`, 5,000 casts and 3,000 unions each stopped at their `statement_timeout`. A join that finds nothing did not: bug 111.
A chain of 50,000 `AND` overflows the stack. That ends the process and its sessions, and the next connection starts another.
