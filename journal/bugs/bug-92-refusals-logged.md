# Bug 92: refusals were logged without limit

Found by: the audit of 4ba760e.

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

The reproduction was run again, and holds. Five hundred connections with garbage on each of the four ports logged five lines in all.

**Operators' tasks were logged for each session,** where once for each connection is promised. An auditor had 500 lines logged in 1.4 s, by asking for one checksum in each of
500 sessions. The connection now keeps that record: `the_sessions_of_one_connection_log_a_task_once` in `costly_calls.rs`.
