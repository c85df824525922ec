# Bug 203: a business date in another unit was booked in 1970

Found by: using the ledger as an accountant would.

## How it showed

`"effective_at": "20261231"` committed, and so did a count of milliseconds. Both were read as nanoseconds, and stayed in January 1970 for good, since a retry keeps the first date.

## Cause

A moment to read is refused if it is before the books began. A business date may rightly be earlier than that, so it had no such check.

## Fix

A new business date must be from 1971 on. Seconds, milliseconds, microseconds and dates that are written as digits all lie in 1970 when they are read as nanoseconds, and the error says which it looks like.
A transfer with such a date is sent as a look-up of its id, as one with [unreadable metadata](bug-204-unreadable-metadata.md) is, and is refused only if it is new. A node checks a routing client's request again. Stored records are read as before.

- **Guessing the unit** was rejected. `20261231093000` is both a date and a count of milliseconds, and a wrong guess is kept for good.
- **Allowing 1970 when it is written out** was rejected too. JavaScript's `new Date(seconds)` is a well-formed time in January 1970, and gRPC cannot tell how a date was written.

A time with no zone, and a day where a moment is needed, were refused already, and now say why. A leap second was booked on the next day, and now stays in its own. Python and TypeScript say what a moment must be
when they are given something else.

A duration has no such trap that can be detected: 900 is as likely in milliseconds as in seconds. A hold's receipt [shows its expiry](bug-207-hidden-holds.md), and an expiry that is sent as a timestamp is over the limit of 366 days.

## Test

`a_business_date_is_read_as_it_was_meant_or_refused_with_the_cause`, and a step in the libraries' scenarios.

## Cost

No business date can be in 1970.

## Attempts to break it

Twenty-nine ways of writing a date went to a transfer and to an atomic batch, and five wrong units to twelve parameters that take a moment. All were read rightly or refused, but for .NET's ticks, which are a valid count of nanoseconds in 1990.

One attempt succeeded. The check was first made when a transfer was built, so after an upgrade the unchanged retry of a transfer that 0.1.0 had *committed* was `invalid`. Its sender could conclude that nothing was paid.
The look-up above mends that, and the test has both kinds of retry.
