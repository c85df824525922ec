# A time parameter ignored the session's zone

Found by: the audit of 4ba760e.

## How it showed

In New York, the parameter `2026-12-04 00:00:00` became 19:00 of the day before.

## Cause

`arrow-pg` read the text, in UTC.

## Fix

A `timestamptz` in text goes through the same cast as a literal.

## Test

`psycopg_works`, in the part of `auditor.py` that sets a zone.

## Cost

A parameter must have one of the forms that a literal may have.

## Attempts to break it

About 1,750 parameters of times, intervals and numbers were compared in three zones: as text and in binary, with and without a type, in arrays, and
at changes of the clocks. One sibling was wrong. A `timestamp` in text had its seventh decimal cut off, where PostgreSQL rounds. It now goes through the
cast of a literal too, and `auditor.py` checks it.

Another 240 parameters of dates and times, in two zones, then found no wrong answer.
