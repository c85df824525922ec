# Bug 1130: one auditor could move another's cursor, and its sink then missed events

Found by: a tester of input (a model), by reading. It was then staged with the plain command. 7d3d3572 has it.

A second auditor ran `feed --to` with the first one's address and name, and with a proxy of its own in `HTTP_PROXY`. The proxy got a payment, the cursor passed it, and the sink never did. Nothing was logged. The Rust client can save any later cursor, with no sink at all.

**Cause.** Whoever could read the feed could write any name of its namespace. So a token that only reads could lose another's events.

**Fix.** The node that takes a name's first save writes the token's name into the row. A token that only reads can then swap only a row that has its own name. The check is on the value that the swap expects, so it needs no read, and a swap that lies fails.
Tokens that may write the books can still stand in for each other, since they can do worse than that already.

**Cost.** An auditor whose token is replaced by one of another name needs a new cursor's name, and the refusal gives the cursor to start it at. That holds after a restore too. The row's new part is of format 14, so an older name is open until its process first runs after the finalization, which claims it within a second.

**Tests.** `a_token_that_only_reads_moves_no_name_but_its_own`, and `tests/faults/events/others_cursor.py`.
