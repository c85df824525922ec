# Bug 1032: after a finalization, an old command said to try again

Found by: a tester of growth and upgrades (a model).

## How it showed

Every command of the release before exited with 4, so a script that retries on 4 never ended. Its message was gRPC's raw status. A `feed` that was running exited with 2, and blamed `cursor`.

## Cause

Any failure to connect counted as transient, but for those of TLS and tokens. A refused release reached a running client as `invalid`, and each caller then named its own likeliest field.

## Fix

`ConnectError::is_passing` says whether another try can help, from the list that also words the message. A refused release and a malformed address exit with 2. One node's refusal counts for more than another's silence.
No caller blames a field for a refused release.

## Cost

None. Commands that are installed already cannot be mended, so this shows only at the next upgrade.

## Tests

`only_silence_is_worth_another_try_at_connecting`, and `calls_fail_for_good_once_no_node_is_of_a_format_that_the_client_knows`.
