# Bug 335: a damaged feed and a missing token exited with 1

Found by: a tester who used the product as its documents say (a model). 05fafd51 had it.

## How it showed

`digest --expect` gave 1 for a line that was not UTF-8, and not 3. `--ca` with no token gave 1, and not 6. A missing file, a `--dir` with no lab and a token with no `--ca` gave 1, and not 2.

## Cause

`digest` read text, and the other errors had no type.

## Fix

`digest` hashes bytes, and the errors have types.

A secure cluster that was given neither `--ca` nor a token at first still gave 4. The client saw only a broken connection, as it does when a node dies in mid-call, and that must stay "try again".
Now a client with no credentials that cannot connect sends each address five bytes. If one answers with a TLS alert, the code is 6. No other failure is blamed on TLS any more.

## Test

`bad_input_and_a_missing_token_have_their_exit_codes`, and `a_command_without_credentials_is_told_of_tls`, which failed without the second fix.

## Cost

One more connection to each address, when a client in the clear fails to connect.
