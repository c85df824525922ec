# Bug 338: the documents contradict each other in 20 places

Found by: the tester who listed the promises (a model), on release 05fafd51.

## Cause

A feature's exception went on its own page, and the page with the general rule was left as it was.

## How it showed, and the fix

| The pages disagreed on | What is true | Mended |
|---|---|---|
| Three old snapshots | They look like a blackout, so the cluster serves without its later commits | The runbook said that it never serves. It now warns |
| The rest of an ordered batch | Beyond eight, they can be `outcome_unknown` | ledger.proto |
| A refusal of a retry | The promise is about one call | promises.md, the Go library's page |
| The idempotency key | The id, under every debited account | http.md |
| Shared timestamps | Only within one commit | sql.md |
| Who reads the feed and users' keys | Not a `monitor`, and a tenant only its own | change-feed.md, transactions.md, the changelog |
| A tenant's digest | It is `forbidden` | digest.md |
| Captures and overdrafts | `over` passes a hold, an admin can force, and a limit can be lowered below a debt | promises.md, the README |
| A closed day | For undated transfers, it rests on the clocks | business-dates.md, promises.md, the README |
| A cursor of the old history | It is refused | See [bug 279](bug-279-full-page-cursor.md) |
| The cause of a conflict | It can be a snapshot older than the retention window | transactions.md |
| The upgrade of large books | The stop is short, but books of 0.1.0 are scanned afterwards | The runbook |
| A stream's deadline | See bug 332 | |
| What a stream carries | Changes to accounts too | streaming.md |
| A problem's codes | Four more | ledger.proto |
| A failed archive | A decline whose reason is there is `outcome_unknown` | promises.md, archive.md |
| A secure cluster with no directory | The root token still reaches the books | promises.md, monitoring.md |
| When a range needs all five | Only after reboots | promises.md, the runbook |
| A page's `timestamp` | Its accounts have it | names.md |
| `done` in the action log, and `tags` in the feed | Forced writes and closed periods are `done`. The feed has tags | actions.proto, change-feed.md |

No behaviour changed.

## Test

`the_feeds_guide_names_every_field_of_a_change` fails on the old page. `a_tenants_auditor_sees_its_span_and_a_monitor_sees_no_money` now asks for the digest too.
The rest is prose, which no test judges.

## Cost

None.
