# Bug 127: `BETWEEN`, `IN` and `CASE` compared all their operands in one type

Found by: an attempt to break the fix of bug 124.

## How it showed

While trying to break [bug 124](bug-124-scopes-and-syntax.md)'s fix, in queries that were written by hand:

| Query | Here | PostgreSQL 15 |
|---|---|---|
| `date '2027-01-01' BETWEEN '2027-01-01 12:00' AND timestamp '2028-01-01'` | false | true |
| `9007199254740992 BETWEEN 9007199254740993 AND 1e19::float8` | true | false |
| `'10' BETWEEN '9' AND 11` | true | false |

`CASE x WHEN`, and `IN` with a column in its list, did the same.

## Cause

`dialect/bind.rs` converted the subject and all the other operands to the widest of their types. PostgreSQL makes separate comparisons, and each
has the type of its own pair. So a literal was read as another type, or an exact number was rounded to a double.

## Fix

Where the pairs' types differ, `BETWEEN` becomes two comparisons, and the other two are refused. An `IN` of constants has one type in PostgreSQL too.

## Test

`crates/io/sql/tests/queries.sql`, under "Operands that PostgreSQL compares pair by pair".

## Cost

Some queries that had the right answer are refused, such as `day IN (other_day, time)` of two dates and a time. With `OR` they are answered.

## Attempts to break it

13,000 random comparisons of mixed numbers, or of mixed times, were made in 17 forms and two zones, and compared with PostgreSQL 15. `BETWEEN` and `CASE` held. Two holes were left in lists:

| Query | Here | PostgreSQL |
|---|---|---|
| `day IN ($1, timestamp '2028-01-01')`, with noon of that day | true: the parameter was a date | false |
| `noon = ANY(ARRAY[date '2027-01-02', '2027-01-01 12:00'])` | true: the literal was a timestamp | false |

Both are now refused, which is tested in `sessions.py` and `queries.sql`. The last 10,000 of the comparisons ran after that, and none was wrong.
