# An atomic batch blamed the wrong transfer

Found by: the audit of 4ba760e.

## How it showed

With a balance of 50, a batch that paid 1,000 and then 1 gave `insufficient_funds` to the second. Refunds and overflows were laid
to the wrong transfer too. A fee followed by an order that was paid long ago gave `insufficient_funds`, and not `reference_taken`.

## Cause

The transfer to blame for each row was chosen before the batch was sent. Of several rows' refusals, the first to arrive was kept.

## Fix

A row's refusal names the first step that fails, and each transfer's record says which steps are its own. A batch's refunds are
steps too (`SpendEach`). The coordinator chooses among all the refusals: a taken reference, then an allowance, and then the
earliest transfer. The checker no longer lets any transfer of a batch take the blame for an overflow.

## Test

`the_first_transfer_that_lacks_the_money_is_at_fault`, `the_first_refund_that_exceeds_its_original_is_at_fault`,
`the_credit_that_overflows_is_at_fault` and `a_taken_reference_is_the_reason_wherever_it_is_in_the_batch`.

## Cost

The record of a transfer in a batch has 2 to 4 more bytes for each leg. A batch that will be declined waits for its account's
intents, if they decide which step fails first.

## Attempts to break it

On three real nodes, each killed in turn, 603 atomic batches of up to five transfers competed for the money of three accounts. For each of the 121
declines, the balances at its timestamp were worked out from the statements. The transfer that was blamed was always the first that lacked the money.
