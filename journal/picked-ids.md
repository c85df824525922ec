# Picked ids that outlive a disaster

**Decision.** The id that is picked for a name is a SHA-256 of the name and its namespace. After a restore or a recovery that may have lost commits, none is picked
for a tenant until an admin runs `tallydb recover finish`.

**Status.** Current. It replaces the random ids of [account-names.md](account-names.md).

**Prior art.** Name-based UUIDs, and open addressing with rehashing. The options below were reasoned about, and only the chosen ones were built.

## The problem

[Bug 1010](bugs/bug-1010-reopened-under-another-number.md): applications keep the id that an opening answers, and pay by it. If both are lost and sent again, the name must get the same id.
The new cluster knows nothing of what was lost, so the id can only come from the request.

## What goes into the hash

| Option | |
|---|---|
| The name and its namespace | Chosen. It needs nothing that can be lost, and holds through an export, and in books that are begun again |
| Those, and the moment at which the books began | Every tenant is shown that moment, so it hides nothing from them, and an import changes it |
| Those, and a secret in the books | It would hide names. But blank books must have no row, so the secret would come with the first write, or with the upgrade, and a disaster could lose it too |

An unconfined caller's first choice is one of 2<sup>52</sup>, so a new name meets one of a billion others about once in 4.5 million. It then takes the hash of the next round.
A tenant reads ever longer runs of its span, as before, and each starts at a hash. So its id depends on which ids are taken, and so on the order of the openings.

A hash with no secret lets whoever sees an id confirm a guess at its name. Tenants were shown the accounts at which all ranges begin, and ranges are split at real accounts.
That was not foreseen in the first design. All accounts outside a tenant's span are now opaque to it, as others' names were already.

## Why a hash is not enough

Earlier releases picked at random, and 12 names in a span of 16 collide. In a tenant's span a wrong id is likely to be another customer's, so the payment commits. Among 2<sup>52</sup> it is nobody's.
So only tenants are refused, and only for names that no account has. An opening with an `id` goes through.

| How a gateway knows | |
|---|---|
| A flag in each gap | It is written together with the opening of the books. But gaps are in every descriptor and manifest, whose encodings are released |
| A row that the lossy command writes | The books take no write until they are open, so clients could come first, and a command that dies leaves them unguarded |
| A row in the directory | It can be written first, but no backup has it, so a planned switch in the middle of sending again would forget it |
| A row that says which gap is over | Chosen. A new gap refuses by itself, also after a second disaster, and every failure errs towards refusing |

So it is the harmless cases that must write the row. A restore or a promotion from a final backup, and the verification of a recovery in which no range was exposed, do so if it was over in the parent.
[The nodes do so](bugs/bug-1264-upgrade-shuts-out-new-customers.md) for the gaps from before an upgrade in place.

The row is new in format 14. The check asks the directory for the format, since a node that has just started takes it to be 13. It does so only while the row does not match.

The refusal is `invalid`, of the field `id`, and not `unavailable`. The libraries would retry that until their deadline, and an application that is sending again has something better to do.

## What remains

- An unconfined caller's opening whose id an earlier release had picked gets another, unless it is sent with its `id`. Payments to the old id are then declined for good. They reach nobody else.
- An operator who finishes too early takes the guard away. A tenant that gives a new name an `id` of its own choice is not stopped either.
- A standby that an earlier release founded, and that is promoted before it is finalized, refuses nothing. Recovered and new clusters begin at format 14.
- Three harmless cases refuse until `recover finish`: a move by copies, which no plan can tell from a loss; a command that dies between opening the books and writing the row;
  and a lossless recovery of books of format 13 that had a gap already.
- A tenant is still shown the id of an outside payer that shares a payment with it, and so can confirm a guess at that account's name.
- `recover finish` is not in the action log.
