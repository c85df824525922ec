# Bug 455: a burst of time-outs closes a gRPC connection

**How it showed.** A node paused for 0.3 s, and 100 reads timed out meanwhile. It then sent GOAWAY `too_many_resets`, and ten transfers on that connection lost their answers.

**Cause.** h2 allows 20 streams that were reset before they were accepted, as a guard against rapid resets.

**Fix.** The port allows as many of those as it allows open streams, 16,384. A client could already make the node hold that many.

**Test.** `calls_that_are_cancelled_before_they_are_read_do_not_end_their_connection`.
