# Bug 468: an audit by prefix and business date timed out on a large class

**How it showed.** On a healthy cluster, the month's total of 110,000 wallets was `unavailable` after 25 s. No answer was wrong.

**Cause.** The audit read each account by itself, and a read by date takes four or more requests, one of them a scan.

**Fix.** A large class is now summed by [the trial balance's join](../trial-balance.md).

**Cost.** That join reads every account, also those of other classes. So a prefix that few names have still reads only its own.

**Tests.** `tests/faults/ledger/class_total_by_date.py`, and `crates/tallydb/tests/ports/trial_balance.rs`.
