# Payrolls in doubt stopped every write on a node

Found by: the audit of 4ba760e.

## How it showed

A range with 32 payrolls that waited for a range that was down changed its tenure. Its node then refused writes in all its ranges,
for as long as the outage lasted.

## Cause

Recoveries and claims counted towards the node's limit on open commits, and they last as long as another range is down.

## Fix

They weigh nothing. Their own range's limit on locks bounds them. Callers that wait for them still count, until they are told to
ask again.

## Test

`recoveries_and_claims_do_not_count_as_open_commits`.

## Cost

None.

## Attempts to break it

In the simulator, 40 payrolls of 4,000 payees were sent towards a range that was down, their node lost power, and all were sent again. Other payments in their range
committed, 30 s after the restart and 30 s after the retries: `payrolls_in_doubt_stop_no_other_write_after_a_restart_although_they_are_sent_again`.
