# Bugs 458 and 463: certificates were read only at a start

**How they showed.** With an expired certificate nobody could connect to a node, but `/readyz` and `status` passed, and the log was silent (458).
The SQL process read the files whenever it started, so files that waited for a restart broke SQL at once (463). Every renewal took a restart, and a change of authority three.

**Fix.** An `Identity` is shared, and a thread compares its three files every two seconds. Each new connection asks it for TLS settings. Expiry fails `/readyz`, is logged, and goes to the directory as a hazard.
The node hands its own identity to the SQL process with each connection, in a file in memory.

| Choice | Instead of | Why |
|---|---|---|
| Polling | SIGHUP or inotify | Nothing signals a pod when its secret changes, and a directory that is swapped loses its watch |
| New files must trust the certificate in use, and the old authorities the new one | Taking any sound set | Files used to wait for a restart, one zone at a time. Now a mistake would reach every node at once, and show only as connections broke |
| An identity with each SQL connection | A new SQL process at each renewal | The old one would keep its sessions, so two would share one folder for spills, and a cancel would reach the wrong one |
| An expired node keeps its leases | Shedding them | Certificates that were issued together expire together, and open connections still worked. Since [bug 1150](bug-950-old-authority-stays-in.md) they end |

**Tests.** `new_files_are_taken_only_if_they_are_sound_and_leave_no_step_out`, `an_expired_certificate_shows_until_a_new_one_is_taken_without_a_restart` and `sql_serves_with_the_certificates_that_its_node_has_and_not_with_those_it_refused`.
