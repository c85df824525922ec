# One active format

**Decision.** The directory stores one active format, and nothing newer is sent or stored until `tallydb upgrade finalize` raises it. Code asks before it makes a new value, and the encoder is stateless.
**Status:** in use. **Prior art:** CockroachDB's cluster version, and Kafka's `metadata.version`.

## The problem

The plan had been that a format changes over two releases: one learns to read it, and the next writes it. No release ever kept to that. All three changes of format stopped every node, with no way back,
since a disk's mark rose as soon as the new release started.

## Where to gate

| Option | Verdict |
|---|---|
| Two releases for each change | It halves the pace of every feature, which is why it was never done |
| An encoder that knows the format, by an argument or a thread-local | Retries are compared by their bytes, so one that crossed the switch would become another request |
| Gate the making of values, and let types only gain variants | Chosen. An old value keeps its bytes for good, and a node that hears late only makes older values |

## Raising it

One step would have been simpler: raise the number once every report names a new release. But a report is a second old, and a node can go back within that second. And a node would get new values from a peer before its own disk was marked.
So the directory first stores a target. Each node marks its disk and its hellos, and reports that, and only then does the target become active. A node that has gone back just then holds the format down, and nothing else.

The reports carry all of this, so there is no new exchange between nodes. A directory with no such row takes the newest format that its reporting nodes all know. That covers a new cluster, a recovered one and the last full stop, with no code in `init` or `recover`.

A node does not store the active format. After a restart it makes old values until its first report is answered, which every gated path must bear anyway.

## Clients

The first design went on serving an old Rust client, and refused it only the replies that it could not read. But a reply holds memos, which the server does not look into, and an old client could misread those. So an old client is refused once the format is pinned.
To keep that from surprising anyone, nodes report their sessions' formats, and `finalize` refuses while an old client is connected. A client of the next release is let in, so clients can be upgraded first.
A client that every node refuses now fails for good. Before, it took them for down, which is why an old `backup --follow` stayed alive and wrote nothing.
The first try at that still timed out: the refusal reached only the router's probes, behind which the calls were waiting.

## Checks

The simulator walks every value that is encoded or measured, and fails at a variant that the active format lacks. A marker type around gated values would have been less code, but would miss the one mistake that matters, which is to forget the gate.
So the lists of variants come from the specimens' generator, and are frozen with the specimens. What is encoded by hand is not checked.

This release has only one format, so a real test needs a second release. A switch that makes one binary play the old release would leave it able to decode what it must not. `tests/upgrade/next-format.patch` instead makes a real successor of any checkout:
every node sends a new request each second, and the directory stores a new kind of row. `make upgrade` builds that, rolls to it, back and forward again under load, and finalizes.

## Cost

A report is five bytes longer, and its answer three. No transfer does anything more. The second build keeps the rolling test out of the gate, and in the nightly run.
