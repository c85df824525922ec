# Bug 89: a statement of recent days, and the action log, needed the archive

Found by: the audit of 4ba760e.

## How it showed

With the archive down, a statement with `after` set to a moment ago got 503. So did `GET /v1/actions`.

## Cause

Only the client applied `after`, so a page with fewer entries than its limit read on into archived history. The action log was a scan of versions, which cannot know that each of its rows has only one.

## Fix

A new request, `HistoryAfter`, takes the bound to the engine, which also stops if the row's last evicted version is at or below it. When the archive fails, the action log scans rows, which stay on the nodes.

## Test

`a_recent_statement_and_the_action_log_need_no_archive`, and `archived_history_gives_the_same_answers_or_says_what_is_wrong` for the actions themselves.

## Cost

A statement with `after` and no entries makes one more read, to learn whether the account exists.

## Attempts to break it

On three real nodes with the archive down, `after` was set exactly at the last archived entry. Statements were asked for in both orders, with details, `through`, a cursor and a small limit, and of a dormant
account and an unknown one. All were right, and the action log answered. Only the statement that reached into archived entries got 503.
