# Bug 204: one memo stopped every search of metadata

Found by: using TallyDB as a wallet's ledger, from TypeScript.

## How it showed

`JSON.stringify` writes a string that was cut inside an emoji with `\ud83c`. That was accepted. From then on every `metadata::jsonb` that met the row failed, even behind the guide's guard, and the row could not be changed.

## Cause

Metadata is kept as it was sent, and we checked it with a parser that only skips over a value. JSON's grammar allows more than its readers do.

| Was accepted | Who cannot read it |
|---|---|
| Half of a surrogate pair | SQL; and a strict parser, which loses the whole page of the feed |
| `\u0000` | SQL |
| `1e400`, or a number of thousands of digits | SQL, and parsers that use doubles or bound their integers |
| Thousands of levels | SQL, and every parser that recurses or counts |
| One name twice in an object | Nobody fails, but parsers disagree about which value counts |
| `{"memo": "cut`, over gRPC | SQL, behind the guard `LIKE '{%'` |

## Fix

**New metadata is refused** if it has any of these, in `ledger/src/metadata.rs`. A write with such metadata is sent as a look-up of its id. So a retry of an old write gets its first outcome, and only a new one is `invalid`.
That is one place for every interface, and costs a plain transfer nothing.

**Stored metadata is mended where it is shown as JSON:** over HTTP, by the command line, and in SQL's column. gRPC and the libraries give text, and give it as it was sent. So do the archive's files.

SQL also refused numbers beyond 10<sup>300</sup>, some of which are doubles. In JSON it now takes what PostgreSQL does.

## Considered and rejected

- **Checking in `with_metadata`.** Records are decoded through it, so old rows would have become unreadable, and their retries `invalid`.
- **Mending new metadata silently.** The sender has a bug, and can still fix it.
- **A lenient cast in SQL,** which would leave the column exact. It would have to know which text came from `metadata`, through every subquery, or else answer where PostgreSQL fails.
- **Refusing all text that is not JSON.** The guides allow prose. For the same reason a lone number is never refused: about one code of eight hexadecimal digits in 130 reads as a huge number, like `550e8400`.
- **Refusing a NUL in an id or a reference.** No reader stops at one, and SQL's guide says how it is shown. A program whose ids are raw bytes would have lost one payment in sixteen.

## What is left

A routing client that builds its transactions by hand can still store such metadata. The readers mend it all the same.

## Tests

`crates/tallydb/tests/ports/metadata.rs`, and a property test that a strict parser takes whatever is shown.

## Attempts to break it

Release 0.1.0 stored ten kinds of awkward metadata, among them 1,500 levels and 3,000 digits, and bad metadata on a hold, an account and a batch. After the upgrade every retry got its first outcome, the guarded search
and a scan of every table worked, and the feed and statements were valid JSON. Half of a surrogate pair was refused in a new id, reference, hold, batch and account's metadata.
