# Bug 456: a slow reader of a stream lost its connection

**How it showed.** A stream sent one read to a message, and did not read its answers. The manual says that flow control then makes its sends wait. It got GOAWAY `too_many_data_frames`, and every call on that connection was left in doubt.

**Cause.** h2 0.4.21 keeps a record for each DATA frame that has not been read. It charges a frame 256 bytes less its length, against half of the connection's window. Messages of 13 bytes use that up when they have filled a 37th of the window.
A burst after a pause does the same, from a stream or from many single calls, since h2 reads all that the socket has before any service runs.

| Option | Why not, or at what cost |
|---|---|
| Raise h2's budget | Hyper 1.13 does not expose it. And a window full of such frames would take about 20 times its size in memory |
| Widen the connection's window, and narrow each stream's | That window is the bound on a connection's memory |
| Read ahead through hyper | Hyper gives the window back as it reads, so the client sends more, and the end only comes later |
| Join frames below hyper | Frames that trickle in have nothing to be joined to |
| **Serve the gRPC port on h2 itself** | We own the pings, the shutdown and the sending of answers |

**Fix.** `crates/io/server/src/port/http2.rs` reads the socket in turns of a 64th of the window, which cannot use up the budget. After each turn it takes every unread frame from h2, and packs them into pieces of 16 KiB.
The window goes back only when the service reads. A service that keeps up reads h2's frames directly, with no copy.

**Cost.** One copy of what is unread at the end of a turn, and two more allocations for each call. A piece's buffer can be up to twice its contents. The top rate was not measured.
On debug builds, three nodes served the standard mix at 3,000 transfers a second for 12 s, three times each by turns. Their sessions' threads used 2.9, 3.6 and 3.9 CPU seconds before, and 2.9, 3.2 and 3.6 after. The machine was overloaded, and only the earlier build had SQL.
The HTTP port stays on hyper. It has no streams of requests, and offers only HTTP/1.1 under TLS.

**`too_many_internal_resets`.** h2 also ends a connection after 1,024 frames for streams that it has forgotten. A call that is refused before its message has come is reset, and h2 remembers that for 5 s, for up to twice the limit on streams.
So a client would need over 32,768 such refusals in 5 s on one connection, or messages that come 5 s after their refusals. That is by reading. The limit stays, since it bounds the resets that wait for a client that does not read.

**Tests.** The case that showed it lost its connection after 19,541 messages. Its sends now wait after 477,521, and the stream ends well.
`a_stream_of_small_messages_whose_answers_are_not_read_keeps_its_connection`, `frames_of_any_size_wait_for_their_reader_and_take_one_window` and `a_burst_of_calls_with_small_messages_keeps_its_connection`.
