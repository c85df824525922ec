# Bug 337: smaller faults of the console

Found by: a tester of the console (a model), in Chromium. 05fafd51 had them.

| How it showed | Cause | Fix |
|---|---|---|
| The audit refused a moment with an offset, and "Now" | The page had a parser of its own | A whole RFC 3339 time goes to the API as it is |
| "A minute ago" was refused as in the future | It went by the browser's clock | It goes by the directory's |
| `#statement/%` threw, and left the last answer showing | A bad escape was not caught | The view refuses the text |
| "Transfers" counted declines | It counted every outcome that was given out | It leaves refusals out. It is now called "Commits", since it has writes of every kind |
| An idle cluster had "Hot account 0" | Nodes keep scanning empty books from account 0. Our first guess was a key too short to name an account, which also passed for account 0 | A range with no data has no hot account, and the key must name one |
| A double click on Stop started the traffic again | The button woke as soon as the traffic had ended | It rests for 1.5 s after any press |
| Stall erased a fault that `lab clock` had set | It replaced every fault, and then reset the clocks | It changes only ε, and puts that back |

A retry or a look-up of a committed write still counts in the chart, which the guide says. The count is taken where replies leave, and those look alike.

## Test

In `crates/io/server/console/test/console.test.js`, these failed without the fix: "an audit takes every moment that the API does, whatever the browser's clock says",
"declines are not charted as commits" and "a visitor starts traffic and watches the three failures". `only_a_key_that_names_an_account_makes_it_hot` is in `crates/io/server/src/console/overview.rs`.

## Cost

None that was measured.
