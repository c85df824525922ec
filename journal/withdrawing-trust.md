# Withdrawing trust

**Decision.** Whatever a certificate or a token has vouched for asks again at each use, and tokens end by the directory's clock. **Status:** in use.

## The problem

A certificate was checked at the handshake, and a SQL session's token at its scans. Once certificates could change with no restart, nothing ended what an old one had let in
([950](bugs/bug-950-old-authority-stays-in.md), [953](bugs/bug-953-revoked-sql-sessions.md)). And each node counted tokens' ends by a clock that it might itself have put in quarantine ([951](bugs/bug-951-tokens-by-a-wrong-clock.md)).

## Options

They were compared by reading, and none was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Where a link is checked | In the stream, at each read and write, so that peers, operators, the Rust client and SQL share one rule | In `Path::check`, which the hello and an operator's order do not pass through |
| Which links end | Those whose far end would fail a handshake now | All, at each change of the files, which would break every link three times in a change of authority |
| A certificate that expires while connected | The link ends, and peers report the expiry for the node that can no longer do so | Leaving it open, as [bug 458](bugs/bug-458-expired-certificate.md) chose. A stolen key would then never run out |
| Whose clock ends a certificate | The machine's wall clock, as in the handshake | The cluster's time, which itself rests on certificates. One wrong step could cut a node off from the servers that would mend it |
| A time server's keys | The client's expiry is in the key's id, and the version of the authorities goes into its secret. No datagram changes its form | A table of keys, which a server would have to bound |
| Whose clock ends a token | The directory's, read with the tokens and carried on by uptime. The node's own reading counts only within those bounds | The node's own unless it is in quarantine. That was the first plan, but a node that has just started, or has no range, is not yet in quarantine however wrong it is |
| A clock that is ahead of the directory's, when that has been silent for 3 s | `unavailable`, for a token that ends between the two | Believing either. A hypervisor can stop uptime, and sources can lie |
| How SQL learns of a lapse | One idle routing session for each token, which needs the right to audit, and which the node ends | A scan each second, whose `unavailable` cannot be told from a node that has not judged the token |
| How SQL learns of new authorities | A socket of their own | The socket that brings connections, which a full process does not read. The files on disk, which the node may have refused |
| A connection whose token has ended | It becomes a stranger once it is idle | Closing it, which would fail a proxy's next request for another token |

## Cost

- A cluster whose certificates all expire now stops. Before, it ran on for clients that were already connected. So it does, as ε grows, if most time servers' certificates expire.
- A link that was made with an earlier certificate is dialled again when that one expires, or loses its authority.
- Each read and write on a link reads the wall clock. Each node asks the directory for the time once a second. Every client makes a full handshake.

## What remains

A machine whose wall clock is behind takes an expired certificate for that much longer. The libraries for Go, Java, Python and TypeScript read their authorities once.
