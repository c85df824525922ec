# Bug 208: a chronyd with no sources gave a tiny ε

Found by: setting a cluster up from the runbook, with a real `chronyd` on each host.

## How it showed

- With its sources cut off, chrony went on saying `Normal`, and its bound grew by 1.3 ppm. The time server passed that bound on as fresh, though the promises allow an oscillator 200 ppm.
  In the test below, ε was 14 µs after five seconds of silence, where 1 ms is honest.
- With `local stratum 10`, a chronyd that had never had a source gave an ε of under 1 µs.
- Once the hosts had IPv6 addresses too, a restarted node never got the time: it tried only a server's first address, and the unit listens on `0.0.0.0`.

The first two let two time servers disagree by more than their bounds, and so can misorder commits.

## Cause

We took chrony's root distance for a bound at every moment. It is one when chrony has just measured. After that it grows by chrony's own estimate of the oscillator, plus `maxclockerror`, which is 1 ppm by default.
We also took `Normal` to mean that there is a source. In chrony's `reference.c`, the `local` directive reports `Normal`, with a root delay and dispersion of zero, whenever there is none.

## Fix

- The bound is widened by 200 ppm of the time since chrony's reference time. Chrony moves that time back by up to a second, at random, which only widens it more.
- The reference id of `local` counts as no answer.
- A node tries each of a server's addresses in turn, and fetches its key from the address that it is trying.

## Considered and rejected

- **`maxclockerror 200` in the example file.** It gives the same bound, but only to those who use our file.
- **Refusing a report that is older than some limit.** Chrony's polls are up to 1,024 s apart by default, so any limit is wrong for someone. A wide bound is honest, and the limit on ε does the refusing.
- **Refusing the id `MANU` too.** That was written first. The source shows that it appears only in chrony's log: a time that was set by hand is reported as unsynchronised, or as `local`.
- **Refusing a high stratum,** to catch a source that is itself `local`. Any stratum can be configured, so it would prove nothing. Such a source is a clock that lies.

## Cost

By arithmetic, ε gains 0.2 ms for each second between chrony's polls, and up to 0.2 ms more. The example file polled every 4 to 16 s, which would have cost up to 3.4 ms, and now polls every 1 to 2 s.
Debian's default file backs off to 1,024 s, which gives about 200 ms.

## Tests

In `crates/io/clock`, with a real chronyd: `a_chrony_that_only_repeats_the_machines_clock_gives_no_time` and `the_bound_widens_by_the_full_drift_once_chrony_has_lost_its_source`. Both failed without the fix.
`a_server_is_found_behind_addresses_that_are_silent_or_refuse` covers the addresses, but not the resolver.

## Attempts to break it

Seven nodes each followed a real chronyd. Those with no source, with `local orphan`, or with a time set by hand got no time. Where the source was killed (with or without `local` to fall back on) or deleted,
or chronyd itself was killed, ε grew from under 0.5 ms to between 5.1 and 5.4 ms in 25 s, which is 200 ppm.
