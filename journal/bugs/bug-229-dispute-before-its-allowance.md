# Bug 229: a dispute's capture was declined as `unknown_account`

**Status.** Fixed.

**How it showed.** In 3 of 190 runs of the simulator with `--cards`, the history checker found a decline for `unknown_account` of an account that existed. The 24 seeds that
the tests run had all passed.

**Cause.** A hold that reverses reserves part of its original's allowance, and the allowance's row is made by its first use. The client hears that the hold has committed a round of
replication before that row does. A capture, void or adjustment that came in between found no row, and that refusal was recorded for good. An account's row had the same race with a reservation that had
not settled, and waited. But an account's row always exists.

**Fix.** An operation on a reservation waits at a row that does not exist too, while an intent there would add one.

**Cost.** None.

**Test.** `a_dispute_is_voided_before_its_allowance_has_settled`.
