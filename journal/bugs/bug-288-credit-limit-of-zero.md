# Bug 288: Go and Java dropped a credit limit of zero

Found by: a tester of the client libraries (a model).

## How it showed

An account had been opened with a limit of 1,000. Opening it with a limit of 0 succeeded, where HTTP, Python and TypeScript give `id_conflict`.

## Cause

Both left a zero out, and a repeat with no limit agrees with any.

## Fix

They always send it. A pointer or a `Long` could tell zero from none, but would stop programs from compiling. An opening with a limit of zero is now a lone write, as one with none is, so these libraries' openings cost what they did.

## Test

The scenario "accounts have names, and are limited, frozen and closed", in `clients/tests/scenarios.yaml`.

## Cost

In Go and Java, a repeated opening must give the limit that the account was opened with.
