# Tenants

**Decision.** A token can be confined to a span of accounts. One function judges the core's requests by their keys, and a node filters the answers of shared indexes.

**Status.** Current.

**Prior art.** The reference monitor; row-level security in PostgreSQL, whose unique indexes are known to leak across policies.

## The problem

Any `app` token could pay itself from the house account, and read any other. Two shops could not both have an `order-1`.

## Where to check

A check in each handler would not have covered Rust clients, which build their own transactions, nor SQL, which is one. And each new call would have been open until somebody remembered it. All of them end as requests on keys, so that
is where the check is, and an unknown kind of key is forbidden. A gateway learns the tenant from a task-local value. On a secure node, a task that lacks the value reaches no account.

## Names and references

| Option | Why not |
|---|---|
| Unique in the whole ledger | A conflict tells a tenant what others have, and it can take their next order's number |
| A namespace, at the front of the key | SQL could not find a name without knowing every namespace |
| Only a namespace | A program that moves to a confined token would lose its old references, and could pay an order twice |

So the namespace is at the end of the key, and a tenant also sees the common entries that lead into its span. The price is that its list of names passes over others' with the same prefix.

The namespace is the span's first account. With both ends in it, growing a span would have lost every name.

The node moves a reference into the namespace as the commit passes. The first plan had the client do that, and keep the namespace in the memo. That needed the same step in each of six ways to send a transfer.
Now the memo does not know, and the cross-check hashes a reference without its namespace.

## What is left

At first, an unconfined token and a tenant that gave one name, or one reference, at the same moment both succeeded. We thought that a condition on the common row would show another's account in its refusal. That was [bug 262](bugs/bug-262-one-reference-two-namespaces.md).

A range can begin at a name or a tag, and clients need those bounds to route. A page of a tag that has passed about 28,000 of others' postings, or since [bug 263](bugs/bug-263-tenants-second-debit.md) 1,000 with lower payers, ends at one of their timestamps.

## Stored tokens

A role and a span are one enum, whose first variants are the four old roles. So the row of release 0.1.0 decodes as it is, and encodes to the same bytes, which its compare-and-swap needs.

## What the simulator found

A look-up read the tenant's namespace, and then the common one, each as a strong read, and answered with the second's timestamp. A reference that committed in between was said to be free at a moment when it was taken.
Two of the first 60 seeds showed it. The second read is now at the first's timestamp.

The simulated tenant at first retried an unknown outcome until it had an answer. To outwait a clock that has run hours ahead, the nemesis pauses every node for that long, and the retries piled up to 33 GB. It now stops with the other traffic, and settles afterwards.

## What it costs a plain transfer

An unconfined request pays one test of an `Option`. The standard mix through the streaming call, at 20,000 transfers a second for 6 s on three nodes, took 13.6, 22.5 and 18.7 s of the nodes' CPU before tags and tenants, and 15.2, 16.2 and 23.7 s after, in alternate runs.
The machine was shared, so this shows only that any cost is within that noise.
