# Bug 631: `recover verify` recommended a flag that `feed` refuses

Found by: a tester of the manual (a model). No release had it.

When a recovered cluster stayed shut, the verdict said to run `tallydb feed --salvage --once --after CUT`. The help of `feed` also said to resume with `--after`.
That flag had been withdrawn in favour of cursors and `--since`. The page had been changed, since a test runs its commands, and those two texts had not.

Both now name the flags that work. `tests/runbook/test.sh` runs the command that the verdict prints.
