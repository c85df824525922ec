# 30. TypeScript gave a receipt for a payment with no id

Found by: the audit of 4ba760e.

## How it showed

Two payments with `id: undefined` both got receipts, and only one was paid. `reference: null` took the reference `"null"`,
and `allowNegative: "false"` opened an account that may go below zero.

## Cause

The library left all checks to protobuf's encoder, which makes a string or a boolean of any value.

## Fix

TypeScript checks every string, flag, list and object before it encodes them, and takes `null` for absent. The other libraries
had siblings. Python took `None` for account 0, as the payer of a capture too, and any value for a flag. TypeScript and Java
wrote half of a surrogate pair as another character, so two ids could become one. All of these are now `invalid`.

## Test

`clients/typescript/test.js`, and `test_none_is_neither_account_0_nor_a_flag` in Python. Java's check is in `clients/tests/drivers/java/src/main/java/Checks.java`.

## Cost

Java decodes a request once more if it has a `?` byte in it.

## Attempts to break it

Java's check was run against a real node, with lone and reversed surrogates in transfers, batches, holds, voids and look-ups. All were
`invalid`, and ids with a `?` or a whole pair went through.

Later, some twenty odd values were given to each of 28 arguments in Python and 19 in TypeScript, against a real node. More were let through:

- Python paid account 1 for `True`, took `{}`, `""` or an empty iterator for a capture's legs and so captured the whole hold, and took bytes for text or for a list of accounts.
- TypeScript took a `Map`, or a promise that was not awaited, for options with nothing in them, and so captured the whole hold. It also ignored a capture's `amount`, which only HTTP has.

Each is now `invalid`. The tests are `test_what_python_would_convert_is_still_of_the_wrong_type`, and four more calls in `test.js`. Go and Java were read again, and their compilers rule these out.

Those checks were tried against a real node, with 374 calls in Python and 357 in TypeScript. No amount, account or moment of the wrong type passed. Python still took an empty `bytearray`, `memoryview` or `range`
for a capture's legs, and a `dict` or a `memoryview` for a list of accounts. TypeScript ignored a misspelt option, such as `leg`. Such a capture took the whole hold: see [bug 160](bug-160-mistaken-capture-takes-all.md).
