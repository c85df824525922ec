# Bug 146: a login's options could lose `tallydb.as_of`, or its time of day

Found by: an attempt to break the fix of bug 138.

## How it showed

With `PGOPTIONS='-c tallydb.as_of=2027-01-05 19:00:00'`, the session showed the books at midnight. With `-c tallydb.as_of 5` or `-c tallydb.as_of= 5` it showed the present.
PostgreSQL refuses all three. And `-c timezone=Asia/Tokyo` left the session in UTC, so days began at another time.

## Cause

The options were split at spaces, and any word without `=` was dropped. The zone was dropped with the one that drivers send unasked.

## Fix

Such a word refuses the login. A setting in `options` is the user's own choice, so it is obeyed or refused as `SET` would. As in PostgreSQL, `-` in its name stands for `_`.

## Test

`parameters_and_settings_agree_with_postgres_or_are_errors`, under `OPTIONS`.

## Cost

A login fails if its `options` have another of PostgreSQL's switches, such as `-e`, or a zone or an encoding that is not supported.

## Attempts to break it

25 strings of options were given to a real node and to PostgreSQL 15, and 11 with `tallydb.as_of` to the node alone. A zone outlasted `RESET` and `DISCARD ALL`, and a moment outlasted `DISCARD ALL`.
But a backslash escaped only a space, where PostgreSQL lets it escape any character. So `-c application_name=a\\ --tallydb.as_of=...` showed the present, and `-c time\zone=Asia/Tokyo` stayed in UTC.

The options are now split as PostgreSQL splits them: only at ASCII white space, and a backslash escapes any character. A `name=value` with neither `-c` nor `--` before it, or a `-c` with nothing after it,
now refuses the login, as it does there. `OPTIONS` has seven more cases.

A real node without that change disagreed with PostgreSQL 15 on all seven. The new splitting was read, and a copy of it in Python was compared with PostgreSQL on 3,000 random strings.
Where both took a string, they gave the same moment and zone. Only the copy refused a bare `--` at the end, and only PostgreSQL refused a lone backslash there, or an empty name.

A real node with the new splitting agreed with PostgreSQL 15 on all of `OPTIONS`. Of 1,310 random strings, none that both took gave another moment or zone. 430 were refused only by the node, and 15 only by PostgreSQL.
An unknown name outside `tallydb.` is still ignored, as it is by `SET` ([bug 138](bug-138-ignored-settings.md)), so a misspelt `time_zone` leaves the session in UTC.
