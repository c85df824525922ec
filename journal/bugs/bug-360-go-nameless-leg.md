# Bug 360: in Go, a leg with an empty name paid account 0

Found by: a tester of the fixes to answers (a model), by reading. 05fafd51 had it.

## How it showed

`Leg{Name: name, Amount: 5}` with an empty `name` committed on a real node, where account 0 was open. The other libraries say `invalid`.

## Cause

In Go that leg is the same value as `Leg{Account: 0, Amount: 5}`.

## Fix

A leg with neither a number nor a name is `invalid`, unless it has `AccountZero`. Legs in answers have that set, so they can be sent again.

A pointer or a constructor for the name would have stopped every program that uses names from compiling. This stops only those that use account 0.

The same report had an audit with an empty `Prefix`, which sums every account where HTTP sums those with a name. That stays, and the field's comment now says so. `AuditQuery{}` must mean the whole ledger, and
a program whose prefix is empty by mistake gets a total that it did not want either way. Every other optional field in Go is also left out by its zero value.

## Test

The scenario "what is empty is not taken for what was left out", in `clients/tests/scenarios.yaml`, which failed without the fix, and `TestAccountZeroIsSentOnlyIfItIsMeant`.

## Cost

A Go program that uses account 0 must set `AccountZero`.
