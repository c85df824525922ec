# Errors that help an operator

**Decision.** When the directory does not answer, the tools have one node ping all the others, and print what it found with what to do. Figures that cannot be refreshed are hidden.

**Status.** Built. The tests are `crates/tallydb/tests/ports/outages.rs` and the console's.

**Prior art.** `etcdctl endpoint status` and CockroachDB's problem ranges page both ask nodes directly, so that they work without a quorum.

## The problem

Somebody who tried the product killed two nodes of five and froze a third. `status`, `node list` and `range list` each printed one line, that no leaseholder could
serve the request. The console faded, but still showed 995 transfers a second. Everything that they knew came from the directory, which is the first thing to go.
The same person forgot `init`, and no log, error or page had that word in it.

## Who asks the nodes

| Option | Verdict |
|---|---|
| The command asks each node | The console cannot, since a page may call only its own node. And an operator's laptop may reach nodes that cannot reach each other |
| Any replica of the directory shows its last list | That list is what was stale |
| **One node pings the others** | One implementation for both. Its view is one side of a partition, so the answer names the witness |

The words are in one file, `server/src/advice.rs`. They never tell anybody to delete or to `init` without the condition that the cluster has never served, because a node cannot
tell a new cluster from an emptied disk whose peers are down.

## Left as it was

- **`init` on a replacement node still succeeds,** with a warning. It could ask the other seeds whether the cluster is running, but three founders of five may rightly be serving before the fourth is prepared.
- **`init` still refuses a directory that was only started too early.** It could look inside, but it is the one command that could pass an empty store for a founder's.
- **Legs that leave out `currency` are in dollars,** and so are declined for good on an account in euros. A decline is an outcome, and changing which outcomes are kept would weaken retries.
- **The ids `.` and `..`** are legal, though some HTTP libraries cannot put them in a path. gRPC can read them.
