# Bug 277: a stream that was open before a restore read and wrote the restored books

Found by: a tester of the client libraries (a model).

## How it showed

A library connected to a blank cluster, and named its history. A backup was then restored there, and the library's reads and writes succeeded.

## Cause

The history was compared only as the stream opened. After that, each kind of request had to remember the check, and writes and strong reads did not.

## Fix

The check is now in `Session::submit`, which every read and write passes (`crates/io/client/src/session/expectation.rs`). Once a session has found its history on a cluster that is not blank, that is one flag. Until then, each request first asks its own range.
On a blank cluster a try lasts no longer than a restore keeps it shut, so no request waits its way into the restored books.

A library's first stream cannot send back the history that it has yet to learn. So a node holds every stream to the history that its reply names.

## Test

`whoever_read_a_blank_cluster_is_refused_once_it_is_restored`, in `crates/tallydb/tests/ports/backup/gaps.rs`.

## Cost

While a cluster is blank, a request that expects a history takes one more round trip.
