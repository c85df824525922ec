# Bug 1300: after a tenant's span grew, repeated events had new ids

Found by: a tester of the newest fixes (a model). No release has it. The fix of [bug 932](bug-932-tenants-share-an-event-id.md) brought it in.

A tenant of 100-149 got a token for 100-199, and went on from its cursor. The last events came again, and those that touched the added accounts had other ids. A receiver that dropped repeats booked them twice.

**Cause.** An id hashed the accounts of the legs that were shown, and whether an entry had its transfer. Both change with the span's end.

**Fix.** After the id switch, every id that a tenant gets hashes its first account, and nothing of what is shown. [The design](../event-ids.md#what-is-hashed) has the other options.

**Cost.** An event that a tenant sees whole no longer has the id that an unconfined token gets. A repeat may show more than the first arrival did, as in 7d3d3572.

**Tests.** `a_change_keeps_its_id_when_a_wider_span_shows_more_of_it`, `a_tenants_entry_has_one_id_with_or_without_its_transfer` and `tests/faults/events/wider_span_repeats.py`.
