# Bug 211: the books were open to other users and to web pages

Found by: setting a cluster up from the runbook.

## How it showed

- Under the usual umask, a backup's files had mode 0644. So did a `data_dir` outside the systemd unit, an archive in a directory, and a lab. Metadata could be found in them with `grep`.
- A node without tokens answered 200 to `POST /v1/accounts` with `text/plain` and a foreign `Origin`, which any web page can send without a preflight.
  It also answered a read with a foreign `Host`, which a page can get by DNS rebinding. Both were seen with curl, and not in a browser.

## Cause

We relied on the unit's `UMask` for the first, and took "listens on loopback" to mean "only this user's programs" for the second.

## Fix

- The binary sets its own umask to 077, for every command but `cert`. A node also takes the group's and others' permissions off its data directory, which covers the files that 0.1.0 left there.
- Both client ports of a node without tokens check `Host` and `Origin`, before any route is chosen (`server/src/access/origins.rs`). `allowed_hosts` adds names.

## Considered and rejected

- **A mode at each place that creates a file.** There are about twenty, and RocksDB, raft-engine and DataFusion create more. The next one would be forgotten.
  An operator who wants a group to read an archive can give its folder a default ACL, which overrides the umask.
- **Tightening an existing folder of backups.** The user names that folder, and it may be shared for other reasons.
- **Requiring `application/json`.** It forces a preflight, but breaks `curl -d`, and does nothing about rebinding.
- **Checking `Host` on gRPC calls.** Libraries put there whatever they dialled, such as a balancer's name. No browser speaks HTTP/2 without TLS, so only HTTP/1 needs the check on that port.
- **The same checks on a secure node.** A browser adds no bearer token by itself, and the certificate defeats rebinding.

## Cost

A client of an insecure node that uses a name which the node does not know gets 403, with the remedy. The check parses one header for each request, and was not timed.

## Tests

`crates/tallydb/tests/ports/neighbours.rs`, and the unit tests of `origins.rs`.

## Attempts to break it

Eight routes on both client ports answered 403 to a foreign `Host`, and to an `Origin` that was foreign, `null` or another local port. Under a umask of 022, nothing in a new lab or a backup was open to others.
An upgrade closed the data directories of 0.1.0.
