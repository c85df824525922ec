# Bug 92: refusals were logged without limit

## How it showed

An auditor had 3,000 refusals logged in 1.1 s, where ten a second are promised.

## Cause

Each routing session logged its first refusal, and a client may open any number of sessions. Each port also had a limit of its own.

## Fix

Both ports and all sessions share one limit.

## Test

In `crates/tallydb/tests/ports/slow_clients.rs`: `sessions_share_one_limit_on_logging_refusals`.

## Cost

A session's first refusal may go unlogged.

## Attempts to break it

The reproduction was run again, and holds. Nothing else was tried.
