# Bug 472: the console's lesser faults

Found by: a tester of the console (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| The table of ranges ate 4 clicks of 25, and any selection or focus | It was rebuilt every second, and so were the zones, the events and the banner | They are updated in place. That alone would move a link from under the pointer, so rows also keep their order while they are in use. Their figures never freeze |
| A tooltip stayed stale | It was written only when the pointer moved | It is written with each overview too |
| No event told of a total outage, and the heat map painted over its last 8 s | Only overviews that succeeded were recorded | A failure is an event, and the next frame ends a gap |
| A double click ran two audits | Nothing stopped it | A second click is ignored, and so is a question that is already being asked |
| No list ranked the nodes by load | | A table of nodes |
| A statement had no past moment and no credit limit, and refused a number with spaces | | It has both, and drops spaces and commas |
| A statement could not go on after a failed page | The error replaced the button | The button stays |
| Some errors were the API's raw text | | The statement and the audit word them by their `code` and `field` |

## Tests

Four more in `crates/io/server/console/test/console.test.js`.

## Cost

None that was measured.
