# Bug 224: ordinary habits of S3 stopped backups and the archive

Found by: reading `object_store`'s source against S3's documents, and a mock store with those habits.

## How it showed

| The store | Release 0.1.0 |
|---|---|
| Answers 503 for three seconds | The backup failed after 2.5 s, and deleted what it had written |
| Has Object Lock, which `archive.md` advises | Every upload was refused, for lack of a checksum header |
| Has no `DeleteObjects`, or refuses deletions | The archive stuck at its first file |
| Takes over 30 s for an upload | No upload ever ended |
| Is named by `AWS_ENDPOINT_URL_S3=http://…` | "builder error" |

## Cause

We took the library's defaults, and tested only on moto, which has none of these habits. The default retry policy says 180 s, but also ten tries, and those
were spent in about two seconds. The library gives a request 30 s, so the archive's own limit of 120 s never applied. And publishing a file counted the deletion of its staged copy as part of the job.

## Fix

A backup or a restore retries a request for ten minutes. The library signs a request once, and S3 honours a signature for 15. The archive keeps the short policy, since it has its own retries and counts its failures.
Uploads carry a SHA-256, a request may take 120 s, and no deletion can fail or hold up any work.

Ten minutes of silence would be a poor answer to a mistyped endpoint. So the command first sends one request with a second of retries, and fails if nothing answers at all. A 503 is an answer.

## Test

`tests/faults/store_habits.py`. Each of the five habits broke it on 0.1.0. `backup_under_faults.py` adds faults of the nodes and of the command, and `backup_private_places.py` stores that the nodes see otherwise.

## Cost

A store that rejects the checksum header needs `AWS_REQUEST_CHECKSUM_CALCULATION=when_required`, as it does for Amazon's own tools. A store that deletes nothing keeps each archived file twice.
No real S3 was tried.
