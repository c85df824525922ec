# Bugs 954 and 1154: a renewed certificate could lack the host that is dialled

**Found by** a tester of operators' tools (a model). 1154 was found by reading (a model).

**How it showed.** After a renewal with a wrong `--host`, a node logged `took new certificates`. No client could connect to it, and `status` passed (954).

**Cause.** New files were checked only for the name of their subject. So were a time server's, whose nodes could then fetch no key (1154).

**Fix.** A node refuses files that drop a host which it advertises to clients. A time server is not told by which name it is dialled, so it refuses to drop any.
A node whose certificate lacks its gRPC host, as after a start with such files, reports a hazard.

**Cost.** To take a host from a time server's certificate needs a restart.

**Tests.** `new_files_must_keep_the_hosts_that_are_dialled` and `tests/faults/trust/renewal_for_other_hosts.py`.
