# Changing the ids of events that have been released

**Decision.** A row is written once, when the books are first open in format 14. Its own timestamp is the *id switch*. A tenant's event has an id of that tenant's own if it is later than that.

**Status.** In use. The other options were only reasoned about.

## The problem

Two tenants' excerpts of one payment had one id ([bug 932](bugs/bug-932-tenants-share-an-event-id.md)). But 7d3d3572 has given ids out, and a receiver acts twice on an event whose id changes. So an id must be a function of the event and of its history, whichever process, name or cluster delivers it.

## Where the moment lies

| Option | |
|---|---|
| The process's release | A successor repeats a second's events, under other ids |
| The name's row | A replay under another name would differ |
| The directory, beside the format | No backup has it. A new cluster is at format 14 from its start, and would give a restored backup's events new ids |
| A row whose value is the moment, written later | A restore to between the two has the events, and lacks the row |
| **A row whose timestamp is the moment** | Any copy that has a later event has the row. Nothing needs to know of restores, standbys or recoveries |

A recovery can keep commits from after its cut and lose the row. Those lie in its gap, where the operator has been told to forget the ids. An import makes new events, in books with a switch of their own.

## Who writes it

Only nodes, and only once the directory says that format 14 is active. By then no command of 7d3d3572 can connect. Blank books must stay so, or nothing could be restored into them.
So a node writes it before it first lets requests into books that have something, and otherwise when it hears of the finalization. `upgrade finalize` waits for that.

A late write never gives an event two ids. It only leaves the old ids to more events, so a gate waits for it for 3 s at most.

## Who reads it

A tenant's process makes a strong read, whose timestamp must reach its page's last event. If the row is absent, it can only be written later. So a process that runs across the finalization agrees with every replay.

The first plan was to ask the directory for the format, and to read the row only at 14. But a deposed leader of the directory answers that question, and may be wrong. A node of format 13 refuses to read the row, and that counts as absence only if the directory agrees.

## What is hashed

The tenant's first account, in every event that it reads. A span can grow at its end, and the same event then shows more.

| Option | |
|---|---|
| The span | Every id changes when it grows |
| The legs that are shown, and whether an entry has its transfer | The first choice, and wrong. The ids of events that touch the added accounts change ([bug 1300](bugs/bug-1300-ids-change-with-a-span.md)) |
| The first account, if the event is partial | An excerpt whose payer is the tenant can become whole, and a bare entry can get its transfer |
| The first account, if the payer is below the span | A paying tenant's excerpt has the id of the whole, which is bug 932 again |
| The first account, if any span could see it in part | That takes in a payment from 100 to 101, but not one back. No receiver could use such a rule |
| **The first account, always** | An event that a tenant and an unconfined token both see whole has two ids |

That cost cannot be avoided without a history of spans. An excerpt must differ from the whole, and must keep its id when it becomes whole.
