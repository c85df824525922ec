# Bug 112: a very long chain of operators ends the SQL process

## How it showed

While trying to break [bug 60](bug-60-endless-planning.md)'s fix: a statement with 50,000 chained `AND` ended the SQL process, and so that node's other SQL sessions. The
next connection starts another process. The node itself goes on, and no answer is wrong.

## Cause

The parser builds a chain in a loop, so its limit on nesting does not see it. What then walks the tree recurses, and overflows its stack.

## Still open

No fix was tried. The depth could be bounded from the tokens, before anything is parsed.

## Test

`known_issue_112_a_long_chain_of_operators_ends_no_session` is expected to fail.
