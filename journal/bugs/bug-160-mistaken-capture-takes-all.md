# Bug 160: a mistake in a call to a library captured the whole hold

Found by: a tester, on real processes.

## How it showed

TypeScript's `captureHold(payer, hold, { leg: [...] })` or `{ amout: 5n }` moved all of the hold. So did Python's `capture_hold` with an empty
`bytearray`, `memoryview` or `range` for its legs.

## Cause

A capture with no legs takes everything, and the checks of [bug 30](bug-30-values-of-the-wrong-type.md) listed what to refuse: in TypeScript the option `amount`, and in Python `str` and `bytes`.
TypeScript ignored unknown fields everywhere else too. A misspelt `reverses` made a refund with no limit, and a misspelt `currency` meant USD.

## Fix

Both now list what they accept. In TypeScript an unknown field is `invalid` in any call's options, a transfer, a leg, a new account and the client's settings.
A transfer's key may have more fields, since both of its own are required and an entry is such a key. In Python only an empty list or tuple stands for no legs,
and the legs of a transfer or a hold must be a sequence too. Python itself refuses an unknown keyword, and the compilers of Go and Java refuse both mistakes.

An empty list of legs still means the whole hold, as `null` does in TypeScript. A `dict` is still an iterable of accounts.

## Test

"an unknown field or option is invalid before anything is sent" in `clients/typescript/test.js`, and `test_nothing_else_that_is_empty_passes_for_no_legs` in Python.

## Cost

A TypeScript program can no longer pass an object that has fields of its own as a transfer or a leg, or one object of options to calls that take different ones. The tests' driver did the latter.
The check goes through each object's fields, which was not timed.

## Attempts to break it

On real nodes, 20 mistaken captures were tried in TypeScript, and 21 in Python. A transfer, a hold or legs that a library has returned can still be sent again, and an entry or a change still serves as `reverses`.
A whole account, change or capture is now `invalid` as an argument, since it has more fields. Python refused all 21.

At first TypeScript saw only enumerable fields. So options of a class whose `amount` is a getter captured the whole hold, though the check that this fix replaced had refused them.
It now looks at every property but methods, on the object and its prototypes: "a class's getters are fields, and its methods are not". So an instance with a getter that the call does not know is `invalid` too.
An argument too many is still ignored, and so is a method with an unknown name.

With that change, 21 kinds of options were tried on a real node. An `amount` was `invalid` as a getter, inherited, not enumerable, or from another realm, and right `legs` were obeyed as a getter, frozen or from another realm.
Two still captured the whole hold: a method named `amount`, and a `Proxy` that answers for `amount` but lists no properties.
