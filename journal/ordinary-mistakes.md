# Mistakes that looked like success

**Decision.** Legs are kept in a canonical order, a moment before the books began is invalid, and a route takes only the query parameters that it documents.

**Status.** Built, and tested on real processes.

**Prior art.** Canonicalising a request before comparing it under its idempotency key, as RFC 8785 does for JSON; strict parsing, as RFC 9413 argues for.

Each of these was found by using the interface as a newcomer would. The options that lost were reasoned about, and not built or measured.

## The order of legs

The payer was the account of the first leg. A retry that built its legs from a hash map could list two debits the other way
round, name another payer, and be paid again. With the credits swapped it got `id_conflict`.

- *Warn, and sort in client libraries.* Anyone who writes plain HTTP is still caught.
- *Make ids unique in the whole ledger.* The record would leave the payer's range, and most transfers would touch one range more.
- *Sort in `Transfer::new`* (chosen): debits and then credits, each by account. The payer is still the first leg, so nothing below
  the ledger changed. Holds and general transactions are built from a `Transfer`, and a server reads a routing client's
  memo with `Transfer::from_memo`, which refuses any other order.

The price is that a look-up does not give the legs back in the order that they were sent. A decline used to keep the index of
a leg, which would now mean nothing to the sender, so it names the account.

## When the books began

An audit at a timestamp in milliseconds is an audit of January 1970. It found no accounts, and said `balanced`.

- *A fixed date.* It catches wrong units, but not a wrong year, or the wrong cluster.
- *The first account's opening.* Finding it takes a scan of every account.
- *A row that nodes write when they start.* An account can be opened before the row is written.
- *The first tenure of the founding range* (chosen). Its `Open` entry carries a clock reading, which the range's state keeps and splits
  hand on. No commit can come earlier, and none pays for it. A backup's manifest carries it, and a restore puts it back.

The reading is only as good as the first leaseholder's clock. At first, if that was fast, later commits could be stamped below it. The change feed
starts at the beginning, and so missed them. The reading is now a floor, like any timestamp in the log.

The check is in the client, which the gateway, the command line and SQL all use. A read that finds an account has proved its moment,
so only an empty answer is checked, and a follower read of a real account still needs no leaseholder. The answer is cached, but only
to accept a moment: a restore moves the beginning back. A statement's `after`, SQL's `as_of` and reads of users' keys over gRPC are always checked.

## Query parameters

`?as_of=` was ignored, and gave today's balance. A typed extractor for each handler would leave out the handlers that take no
parameters, and each new one. So one layer checks every route against the OpenAPI document.
