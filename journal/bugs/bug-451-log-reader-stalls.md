# Bug 451: a node hangs if nothing reads its standard error

**How it showed.** The reader of one node's log stopped, and the pipe filled. At its next log line the node stopped answering, even `/healthz`, and did not exit. An orderly stop of another node then stopped a cluster of three.

**Cause.** Each thread wrote its own log lines, and blocked. So did the report of a panic, ahead of the exit, and the last message of a start that failed.

| Option | Why not |
|---|---|
| Make the descriptor non-blocking | The flag belongs to the open file, which the shell and the SQL process share. It does nothing for a file on a stalled disk |
| `tracing-appender` | From its documentation, it flushes only when a guard is dropped, and a node ends by `_exit` from any thread |
| Exit once the pipe is full | A log is not worth a node, and all nodes may share one collector |

**Fix.** `tally_system::stderr` queues 1 MiB for a thread of its own, and drops and counts the rest. Panics and a service's last message go the same way. An exit waits a second at most for the queue.
A command's own error is still written directly, since `2>&1 | less` must not lose it.

**Cost.** A node that is killed with SIGKILL can lose lines that it had only just logged.

**Tests.** `a_node_serves_and_stops_though_nothing_reads_its_log`, `a_node_that_cannot_start_exits_though_nothing_reads_why` and `a_reader_that_stops_holds_up_no_writer_and_later_gets_whole_lines_in_order`.
