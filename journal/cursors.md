# A cursor carries its history

**Decision.** Every cursor is opaque text that holds a timestamp, its history and the kind of list that gave it. A time goes in `since`, under the rule of `at`. The feed's and the action log's `after` is refused.

**Status.** Built. It closes [bug 279](bugs/bug-279-full-page-cursor.md) and [bug 394](bugs/bug-394-plain-time-has-a-mark.md), and replaces the marks of [histories.md](histories.md#getting-a-consumer-through-the-gap). The other options below were only reasoned about.

**Prior art.** PostgreSQL's timeline in a log position, Kafka's leader epoch beside an offset, and MongoDB's resume tokens.

## The problem

A cursor was a bare timestamp, and a restored cluster shares timestamps with a parent that runs on. We hid the cluster in the timestamp's low digits, and then in its low bits. Each patch bred a bug:
pages over their limit (357), stale short pages (354), plain times refused (394), and wrong advice to a sibling's consumer (379). No mark fits between adjacent nanoseconds, so 279 could not be closed that way.
The action log, statements, tags and open holds had no mark at all, and took any cursor of the parent's from beyond the opening.

Our first design had turned an opaque cursor down because it "breaks every program". That was the wrong guess: the break costs a consumer one edit, and the marks cost five bugs.

## What a cursor holds

| Part | Why |
|---|---|
| The timestamp | The place |
| A 64-bit hash of the cluster's name, and when the books began | The history's id, at a fixed size |
| Whether the cluster was blank | A restore there changes the id, and that reader has been given nothing of the books |
| Its oldest ancestor and its parent, each with the shared moment | A sibling can then say how far to go back. The whole lineage would be exact for distant cousins too, but has no bound. With these two the advice is always safe, and at worst too early |
| The kind of list | The action log's cursor would otherwise make the feed skip changes |
| A checksum | A cursor that was cut short or mistyped would otherwise be another place |

A cluster knows an ancestor only by the six digits that its gap stores. So one relative in a million passes for an ancestor, if its books began at the same nanosecond, as a sibling's did. Storing more needs a new stored type, and would not help the gaps that exist.

A blank cursor keeps its timestamp, and does not simply mean "the beginning". Blankness is a fact about one range. A range that nobody has written to says so while others hold changes, and a cursor that meant the beginning would repeat those for ever.

## Old programs must fail loudly

| Old program | What would go wrong | What happens |
|---|---|---|
| Sends `after` | If it were taken as `since`, the program would lose the marks' protection in silence | `invalid`, with the step |
| Sends gRPC field 1 | An unknown field is ignored, so the feed would start from the beginning | The field stays, and is refused |
| Reads a list's numeric `next`, field 2 | With the field gone, the first page would pass for the last | Field 2 is now the flag `continues`, which reads as 1. The program sends that back in field 3, and is refused |
| Is an old node, under a new library | It ignores `cursor`, and sends none | The library fails on a page that lacks one |

Over HTTP, `next` was text already, so a program that only passes it on is unchanged.

## The command

The feed's lines are what a digest hashes, so they cannot gain a field. `--print-cursors` adds a line of a new kind after each page. A file that the command rewrites was the other option, but it cannot be stored in one transaction with what the consumer made of the page.

## What went

The two kinds of mark, the pager's hunt for them, the windows that ended at one, the restore's second pass over the backup, the clock's rounding, and the extra reads by which lists vouched for their own cursors in a gap.

## What is left

A restore to a page's last change takes that page's cursor only if the page was full. Otherwise the cursor lies a little later, and its consumer is told to undo nothing and go on.

A restored cluster's action log also has what was done to that cluster while it was blank. A reader with a blank cursor gets those entries again, and one with the parent's cursor [is sent back to them](bugs/bug-494-parents-cursor-skips-actions.md).
