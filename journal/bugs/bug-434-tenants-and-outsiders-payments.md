# Bug 434: four answers about outsiders' payments contradicted a tenant's manual

Found by: testers of tenants (models), as leads.

## How it showed, and why

| A tenant | Got | Cause |
|---|---|---|
| Looked up an outsider's decline under its own account | `forbidden`, not `not_found` | It followed the pointer to a record that has no excerpt |
| Sent a reversal with a leg outside | `invalid`, not `forbidden` | The legs were compared with the original's before the span was |
| Voided a hold within its span that reverses an outsider's payment | `forbidden` | The void gives back allowances, whose keys lie under the outsider |
| Read in SQL a capture that took only from its second account | The `amount` 0 | The hold's first account stood for the payer |

## Fix

A pointer to a record that is not shown leads to nothing. A reversal's accounts are checked first. A void may release allowances wherever they lie, since it takes nothing, and its hold has no leg outside.
The capture or the adjustment of that hold would reverse the outsider's payment, and stays `forbidden`. An excerpt's amount is that of the first account that the capture itself debits.

## Test

The last four tests of `crates/tallydb/tests/ports/tenants/excerpts.rs`.

## Cost

A tenant's `holds.captured` is still that of the hold's first account, and so need not be the sum of the captures' amounts.
