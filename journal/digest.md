# The digest of history

**Decision.** An audit's digest is LtHash over the lines that `tallydb feed` prints. Each range hashes its own commits when it is asked, and nothing is stored.

**Status.** In use.

**Prior art.** Bellare and Micciancio's incremental hashing; LtHash, by Lewi and others. The library is the one that Solana's validators use to hash their accounts.

## The problem

An auditor who kept a digest last year wants to know that nothing before it has changed, without trusting the cluster. A hash chain needs one order that every commit waits for, which a sharded ledger does not have.

## The choices

All were made on paper.

| Question | Chosen | Not chosen |
|---|---|---|
| Which hash | LtHash: 2 KiB from BLAKE3 for each element, added in lanes | A sum of curve points has a state of 32 bytes, but needs a hash to the curve for each element. A sum or XOR of 256-bit hashes can be forged |
| Of what | The feed's JSON line | The stored record would let the engine do it alone, but an auditor would have to rebuild our memos. A canonical binary form would be a second definition of a change, and a field left out of it could be altered freely |
| When | On demand | A running digest in each range would cost every transfer a hash, cannot be divided at a split, and cannot answer for a past moment |

The engine knows no schema. So it answers with commits, and the server's thread hashes them before they leave it.

## What it costs

The line of a stored change can now never change, not even its order of fields. A test pins the digest of a disk of 0.1.0.
Once, the manual's Python also hashed what 0.1.0 itself printed for 15 changes, of every kind. An audit of that disk after the upgrade gave the same digest.

Each digest reads all history. One that went on from a stored state would be quick, but would vouch for what the nodes once had, and not for what they have.

A multiset has no order. Timestamps are in the lines, so only the order inside one atomic batch is not covered.
