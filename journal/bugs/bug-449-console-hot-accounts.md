# Bug 449: the console showed a tenant other tenants' hot accounts

Found by: a tester of the console (a model), in Chromium.

## How it showed

A token for the accounts 8000002 to 8000004 was shown "Hot account 8000009", which was another tenant's.

## Cause

The console listed the ranges through an unconfined client, and hid keys by a rule of its own. The API's rule, `Tenant::redact`, also clears `hottest`. The console's did not.

## Fix

The overview is made through a client that is confined to the caller's tenant, by the call that `/v1/ranges` makes. Each tenant has its own cached overview.

The console's other routes and fields were read for more of the kind:

- A `monitor` may read no account, and was shown hot accounts too. It no longer is.
- A tenant was shown ranges that lie wholly among others' keys, which `/v1/ranges` leaves out.
- The statement's page suggested another tenant's account, from the start of a busy range. It now suggests one only to those who may read all.
- The nodes' figures are those of `/metrics`. The advice and the notes of a lab's buttons name only nodes and ranges. Statements and audits use the API.

## Test

`the_console_shows_a_tenant_the_ranges_that_the_api_does_and_no_hot_account`.

## Cost

A node surveys the cluster for each tenant that has a console open on it, where it did so once for all of them.
