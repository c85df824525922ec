# A sealed export, which goes once into an empty cluster

**Decision.** `tallydb export` prints the whole books between a first line and a seal. `import` takes other books only in that form, and only into a cluster that is empty or has that very export.
The import of a later export, and of a plain feed, is withdrawn.

**Status.** In use.

## The problem

`import` took any lines in the feed's form, into any books. A file without the old outcomes let retries run again ([bug 273](bugs/bug-273-retry-after-import.md)), and a hold could run out between two files
([bug 378](bugs/bug-378-hold-expires-between-imports.md)). Each patch guessed at what an earlier file had done, and bred another bug ([260](bugs/bug-260-import-later-export.md), [410](bugs/bug-410-late-expiry-declines-a-hold.md)).
Three more files went in with no warning: a plain feed followed by an export's tail, an export without its `record` lines, and the export of books with users' keys, which lost those keys.

## The seal

| Option | Verdict |
|---|---|
| A last line that says only `end`, as before | It shows a cut at the end, and nothing else |
| A count of lines, which would let a line be mended | The first design. Two exports with the same count can be spliced at any line, and a swap or an edit passes too |
| A count and the SHA-256 of all lines | Chosen. The count only improves the message. Whoever must mend a line can seal the file again with `sha256sum`, and then knows what they do |

Lines are hashed without their endings and outer spaces, so a file that Windows or a terminal has handled still passes. One that `jq` has written again does not, which is right: it may have rounded a number.
An export that fails has no seal. If it fails before its first line, a pipe gives `import` an empty file, which used to be a success, so an empty file is now refused.

## Which export is the same one

The first design stored the history and the moment. But a pipe keeps no file, so `export | import` could never have been run again after an interruption. So the export names no moment, and the books
store a hash of its contents. That is a sum of the lines' hashes, since a scan gives records in an order that depends on what has been archived. Books that have changed give another export, and need another empty cluster.

## What is empty

The first design asked whether the history is blank. But a token, or a backup's entry in the action log, ends that, so no secure cluster could have taken an export. `import` now looks for any account, any record and any of users' keys.
It then writes one row by compare-and-swap (`ledger/src/imported/origin.rs`), which decides between two imports that have both found the books empty, and reads the row last.

The import's last write marks the row as finished. Until then the books give no export, which would pass a part off as a whole, and take no file of the user's, which could spend what later lines need.
Afterwards the same export writes nothing, unless the mark lies in a recovery's gap.

At first clients were not shut out meanwhile, since that seemed to need a state in every range. It does not: [the same row does it](bugs/bug-496-retry-during-import.md).

## Users' keys

They are refused, and so are books whose keys have all been deleted, since the retry of an old commit would write its key again. A commit that had a transfer is found only by the scan of records at the end, so such an export fails late.

## Files of the user's own

They may still be many, but a hold's lines must be in one. A file that repeats an earlier file's hold and goes on with it is refused before any write, if that hold has run out or was given less than 30 days. So the answer does not
depend on how soon the second file comes. The look-up of other files' holds, their revival and the notice about plain feeds are deleted. The wait of bug 410 was deleted too, and had to come back.

## Cost

An import reads an export a third time, and hashes each line twice. That was not measured. A stored type is new.

## Tests

Those in `crates/tallydb/tests/ports/moving_in/exports.rs` and `lives.rs`.
