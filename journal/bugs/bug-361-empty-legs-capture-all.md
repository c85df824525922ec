# Bug 361: an empty list of legs captured the whole hold

Found by: a tester of the fixes to answers (a model), by reading the TypeScript library. 05fafd51 had it.

## How it showed

A capture with `legs: []`, as of a parcel that turned out empty, committed for all that was held. HTTP says `invalid`. On a real node all four libraries did it.

## Cause

Protobuf cannot tell an empty list from none. [Bug 160](bug-160-mistaken-capture-takes-all.md) had left this case on purpose.

## Fix

Each library refuses an empty list, in a capture and in an adjustment. Legs are left out by not giving them: `undefined` in TypeScript, nil in Go, the default in Python, and `of` without legs in Java.
The last two use a list that is known by its identity. `None` or `null` would have made another common slip capture everything.

In Go, a nil slice to which nothing was appended is still legs that were left out. Only a required flag could tell those apart, and it would make every existing capture of a whole hold fail.

## Test

The scenario "what is empty is not taken for what was left out", in `clients/tests/scenarios.yaml`. It failed without the fix in Python, TypeScript and Java, and in Go at an earlier step.

## Cost

A program that passes an empty list on purpose must leave it out. Two of the tests' drivers did.
