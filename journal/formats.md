# Formats: pinned, and converted as they are read

**Decision.** Each stored value that may change begins with a two-byte format tag. One with no tag is of format 9, and is converted whenever it is read. Disks and backups of the release are kept
as fixtures, and every stored and sent type has generated specimens in golden files. **Status:** in use. **Prior art:** golden files and upgrade fixtures are common practice; `serde-reflection` also
drives `Deserialize` to learn a type's shape.

## The problem

The encoding is positional, and no test held stored bytes. So one format number twice covered several encodings ([169](bugs/bug-169-one-format-two-encodings.md), [199](bugs/bug-199-another-format-taken-for-damage.md)).
And the work on lost disks was about to change a range's state, its commands, the store's records and the directory's rows, all of which 0.1.0 had stored.

## Converting

The plan was a pass at the first start, which rewrites the store. It was dropped before it was written, on reading where the old bytes lie:

| Where | Why a rewrite is hard |
|---|---|
| States and the engine's record | It is not: one batch |
| The log's record | A second store, so a crash can come between the two |
| Unapplied log entries | An append cuts off all later entries, so a range's whole log must be replaced in one batch. An `Absorb` fills several entries, and would fill another number of them |
| The directory's rows | They lie in pages, in intents and in the bodies of entries, and replicas compare their checksums |

So the last two would have needed a reader for old bytes anyway. With a reader for all four there is no pass, no state between two formats, and nothing to make safe against a crash.
It is also what rolling upgrades will need: each thing that is decoded alone says its format.

Format 9 left no room for a tag. But all of these values begin with a varint, and the encoder never writes one with a needless last byte. So `8a 00`, which is 10 written that way, begins no old value.
A leading zero would have done for a state, whose range is never 0, but not for a founder's record or a `Redo`. The cost is two bytes in each log entry.

One trap: the directory writes its rows by compare-and-set, and named the old value by encoding it again. A converted row would never have matched. It now keeps each row's bytes.

**The conversion never refuses.** The design had a disk refuse the upgrade if it had a revived range or too few voters. But then some nodes convert and others do not, and neither binary can run the cluster, unless
every disk is checked first, by a step that an operator can skip. Instead each odd state becomes one that runs, or that `recover` can take, so going forward always works.

## Fixtures

Eight, of 11 to 180 KB each. Three things were not obvious:

- **Dates.** A hold lasts a year at most, and a cluster whose clocks are behind its data waits. A lab's clocks may be ahead of the machine's, so the fixtures were made in 2070, and the test resumes them a minute after they stopped.
- **The answers** are those that the release gave when it was started again on the same files. So nobody wrote an expected value, even for undecided transactions.
- **A fixture may not hold what its name says.** The first one of merges was killed by the clock. Decoding it showed eight `Subsume`s and no `Absorb`; a second try with longer pauses had no merge at all.
  It is now killed when the third merge has ended, and each node has four to seven subsumed states, an offered one and an unapplied `Absorb`. Each disk of `killed` has about 690 unapplied `Redo`s, and each of `revived` two `Resume`s.

## Specimens

Values written by hand would have needed access to about 170 types, many of them private, and nothing would notice a variant that was left out. A `Deserializer` that invents values needs one line for each top-level type, covers every variant by
construction, and could be applied to 1053b3a0 unchanged, which is how format 9's files were made.

Bytes alone do not catch two fields of one type that change places, since the old bytes still decode. So each specimen is also kept as JSON, with its names, and the old bytes must still give the old JSON.

Not covered: encodings that are written by hand, which are pages, locks, plain memos and the reservations of a `Row`. Only the fixtures hold those.
