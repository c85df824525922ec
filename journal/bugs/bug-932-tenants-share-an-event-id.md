# Bug 932: two different events had one `event_id`

Found by: a tester of clients and connectors (a model). 7d3d3572 has it.

One payment debited the platform and an account of each of two tenants. Each tenant's name delivered its own excerpt, and both had the same id. A receiver that dropped repeats lost the second tenant's debit.

**Cause.** An id hashed what names the change, and nothing of how much of it is shown. That was so for excerpts of holds, captures, adjustments and voids too, and for an entry whose details a tenant does not get.

**Fix.** An id now says which tenant reads the event, if the event is later than a moment that the books store. [The design](../event-ids.md) says why, and what becomes of earlier events.

**Cost.** One row of format 14. Until it exists, a tenant's process reads it once for each page that has events. A receiver that gets an event from both a tenant and an unconfined token now sees two.

**Tests.** `an_excerpt_has_an_id_of_its_own_only_after_the_switch`, `a_tenants_entry_has_one_id_with_or_without_its_transfer`, `tests/faults/events/tenants_ids.py` and `tests/faults/events/ids_across_upgrade.py`.
