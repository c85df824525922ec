# Accounts' own names

**Decision.** A name is a row of a unique index, made by the transaction that opens its account. Gateways turn names into numbers.

**Status.** Current, but ids are no longer picked at random: see [picked-ids.md](picked-ids.md).

**Prior art.** Unique secondary indexes; Formance's account paths.

## The problem

Accounts had only 64-bit numbers, and every user has ids of their own. So a wallet needed a second database for the mapping, or hashed
its ids, and a collision then answered `exists`. An account with a credit limit and metadata took three calls, and could be seen between them.

## What was chosen

A name is a row of a unique index, `06 | name`, that holds the number. A second row, `07 | account`, holds the name and the first credit limit.
One transaction makes both, with the account's row and its metadata. Gateways turn names into numbers, so the core, the memo and a plain transfer are untouched.

| Question | Chosen | Set aside, and why |
|---|---|---|
| What makes an opening idempotent? | Its conditions: neither row may exist. Its record's id is a nonce, and a loser reads what is there | An id made from the request. All racers would then hear `created`. An id made from the name would keep a refusal for good, and so one clash of numbers would spoil the name |
| Which id is picked? | A random one from 2<sup>52</sup> to 2<sup>53</sup> − 1, tried again if it is taken | A counter is one hot row, and puts all new accounts in one range. A hash of the name still needs the index for collisions. Ids above 2<sup>53</sup> are rounded by JavaScript and pandas |
| A user later asks for a picked id | `id_conflict`. A plain opening that finds its account reads the second row | Reserving the span. Release 0.1.0 let users have any id |
| Is the credit limit compared? | With the *first* limit, and only if the request gives one | Comparing with the present limit would fail a retry after a later change. Not comparing would answer `exists` to a limit that was never set |
| An unknown name in a leg | `invalid` | A decline needs a payer to be recorded under, and the unknown name may be the payer's |
| Does a read by number have the name? | Only with `details=true` | Always: every balance would take a second read, and depend on the index's range being up. The name cannot lie in the account's row, whose value every leg must quote, and by which audits group |
| How does a list scan? | At the leaseholder, as users' keys are scanned | Waiting for the safe time, which takes a few tenths of a second |

None of the alternatives was built, so they have no figures.

## The cache

Only names that were found are kept, so nothing needs invalidating. The doubt was a restore or a recovery, which can take a name back. But a restore goes only into a blank cluster,
which has no names to remember, a recovery stops every node, and a Rust client refuses any cluster but its first.

## The checker

A client that gets no answer does not learn which id was picked for it, and so the checker would meet an account that nobody had opened. The simulator therefore records openings below the client, one
for each id that is tried. The model of names takes the change feed for the truth, since the replay has already held the feed to the commits.
