# Bug 318: `status` succeeded on a recovered cluster that was shut

Found by: a tester of operations (a model), on 05fafd51.

## How it showed

Before `recover verify`, `status` exited with 0 while every read was `unavailable`.

## Cause

It counted only the ranges that a restore had shut.

## Fix

It also fails while any range is unverified, in the words of `/readyz`. The directory's reports lag, which would fail a `status` that follows `recover verify` at once.
So it asks the leaseholders of the ranges that are reported so, until one confirms it.

The console still judges for itself, which is bug 319.

## Test

`status_fails_until_a_recovered_cluster_is_verified`, in `crates/tallydb/src/admin.rs`.

## Cost

None on a cluster that is open.
