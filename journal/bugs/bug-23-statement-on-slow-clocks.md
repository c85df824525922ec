# On slow clocks, a finished period's statement gained entries

Found by: the audit of 4ba760e.

## How it showed

With all clocks 5 s slow, a statement up to a moment that had truly passed was answered, and had another entry when it was read
again.

## Cause

A `through` over 1.5 s ahead became the present, and nothing in the answer said so.

## Fix

Up to ten minutes ahead, the bound is read or refused, as a balance is. Further ahead it still means the present, as for the end
of this month. The page then has the `through` that it was read with,
and the command line says so.

## Test

`on_slow_clocks_a_period_that_has_ended_is_not_cut_short` and `a_page_says_where_a_period_that_ends_far_ahead_was_cut`.

## Cost

A new field in `Statement`. A `through` between 1.5 s and ten minutes ahead is refused, where it used to mean the present. If all
clocks are over ten minutes slow, only the page's `through` shows that the period was cut. The libraries hide the pages, and
report that as `clock_uncertain`.

## Tried and failed

Every page first had a `through`. Two reads of an unchanged statement with no bound then differed, which two tests noticed.

## Attempts to break it

On real nodes, in both orders, a `through` that was 1 s ahead was waited for. One that was 3, 60 or 590 s ahead was refused. One that was
700 s or a day ahead gave the present, and said so.

On a node whose machine was 20 minutes slow, all four libraries cut short, in silence, a period that had ended. Each now fails with
`clock_uncertain` if a page was cut and its own clock has passed `through`. That was checked for each on the same node. Each has a
test of it, such as `test_a_period_that_has_ended_is_not_cut_short_by_slow_clocks`.

Under kills, pauses, splits and merges, 1,600 statements were read during a load, in both orders, with pages as small as one entry and a `through` up to 0.3 s ahead.
Each had exactly the entries that a replay of all commits gave it.
