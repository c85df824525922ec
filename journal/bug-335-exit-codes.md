# Bug 335: a damaged feed and a missing token exited with 1

Found by: a tester who used the product as its documents say (a model). 05fafd51 had it.

## How it showed

`digest --expect` gave 1 for a line that was not UTF-8, and not 3. `--ca` with no token gave 1, and not 6. A missing file, a `--dir` with no lab and a token with no `--ca` gave 1, and not 2.

## Cause

`digest` read text, and the other errors had no type.

## Fix

`digest` hashes bytes, and the errors have types. A secure cluster that is given neither `--ca` nor a token still gives 4, with a message that names both. The client sees only a broken connection, as it does when a node dies in mid-call, and that must stay "try again".

## Test

`bad_input_and_a_missing_token_have_their_exit_codes`.

## Cost

None.
