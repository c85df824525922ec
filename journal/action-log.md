# Who did what

**Decision.** Each action is one row that names its caller. The server adds the row to the action's transaction if there is one, and otherwise writes it first. Letting an account go below zero needs a role of its own.

**Status.** Built. The tests are `crates/tallydb/tests/ports/actions.rs`. The simulator does not reach it, since callers exist only in the server.

**Prior art.** Write-ahead logging, applied to an audit trail. CockroachDB's `system.eventlog` is written in the transaction of the change that it describes.

## The problem

Somebody who tried the product as an auditor froze an account and set a credit limit of $10,000, and could find no trace of who had done either.
Operators' orders left a line in one node's log file, which is neither replicated nor searchable. And any application's token could open an account that may go
negative, and so create money.

## Where the entry goes

These were reasoned about, and only the last was built.

| Option | Verdict |
|---|---|
| A log file on each node | Lost with the node, and not atomic with anything |
| The caller's name in the change's record | Atomic and small. But listing the changes would mean scanning every transfer's record, and a retry by another caller would look like another request |
| Rows keyed by the server's clock | Quick to page through. But a row can commit long after its key was made, so a reader who follows the log would miss it |
| **Rows keyed by account, listed by commit timestamp** | The engine already answers "versions written between two timestamps", and a scan waits for the safe time, so a page is complete. One account's entries are one span |

The price is that a scan returns rows in order of key. The client keeps the oldest, and lowers the scan's timestamp as soon as its page is full. So the
first page of a very long log still makes the nodes go over much of it. A change to an account now also touches a second range.

Transfers do not slow a page, since their keys lie elsewhere. On one node, a page took 0.09 s after 17 million of them, and about 0.2 s after 14 million with an archive. Under that load it took at most 0.7 s.
With 2 million actions, made in order of account, it took 0.1 s. Other orders were not timed.

Entries about the cluster could not go with the others. A restore needs ranges that nothing was ever written to, and a secure cluster needs a token before anybody can
restore into it. So they lie beside the tokens, in the directory's range.

## Who writes the name

The Rust client builds its own transactions, so a name inside one would be the client's word. The server validates the transaction as it came, with no entry, and then adds the
entry itself. The gateway's calls pass through the same function. That function also checks the right to grant credit, since the permission table knows only routes, and here
the body decides. A plain transfer pays one more test of its memo's first byte.

A router sends copies of one order to several nodes. They share its serial number, which is the row's key, so they make one entry. A client chooses that number, so a key that
is taken by another action does not count as logged. An admin who repeats an identical order under an old number gets no second entry. A backup's key is the minute
instead, because an auditor may ask for one, and the directory's range never splits.

## Opening an account

An opening is a lone write, with no record. Making the unlimited ones transactions would have made their entries atomic, but every reader of records would have had a new kind to
know. They are logged first instead.

A credit limit creates money just as `allow_negative` does, so both need the new role. Requiring an admin would have been less code, but then a service that opens
credit accounts would hold the keys to the cluster.
