# Bug 314: the console kept one token's answers on screen for the next

Found by: a tester of the console (a model), in Chromium. 05fafd51 had it.

## How it showed

An auditor opened a statement and an audit, and its token was revoked. A monitor's token was given in the dialog, and both answers were still shown.

## Cause

"Sign out" reloaded the page. The path for a refused token only opened the dialog.

## Fix

A refused token is signed out in the same way, so its answers are gone before the dialog opens. Clearing each view by hand was the other choice, and the next view would have been forgotten.
A page that the browser revives from its back-forward cache reloads too, since the tab's token may have changed meanwhile. That part has no test.

## Test

"a token's answers go when it does", in `crates/io/server/console/test/console.test.js`, which failed without the fix.

## Cost

The charts start afresh when a token is refused.
