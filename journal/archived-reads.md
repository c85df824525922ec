# Reading one account from the archive

**Decision.** A statement, a past balance or a look-up decodes only its own account's rows of a row group, and only the columns that it needs. A filter of each page's accounts
saves the pages that have none of them. A statement fetches from several files at once. A node with no thread free says `overloaded`.

**Status.** In use. The files are unchanged.

**Prior art.** Late materialisation in column stores; a Bloom filter for each block, as in LSM trees; read-ahead that doubles, as in Linux.

## The problem

At 1,000 statements a second on nodes of 512 MiB, most reads failed, and blamed the archive. The suspect was the pool of eight threads. It was not the cause: the threads were short of the
processor, and not waiting for the store.

To repeat it: five nodes of 512 MiB with `--archive-after 10s` and a directory as the archive, 3 million transfers among 200,000 accounts over 120 s, and a wait until all is archived.
That made 780 files. Then a trace asks for 20 entries of a random account, 1,000 times a second for 20 s. A quiet account has fewer than 20, so its statement visits all of its range's 25 or so files.

## What the profile showed

1. **Each visit decoded a whole row group:** 27 columns, into rows, sorted, and packed into a page, of which the statement wanted one or two entries or none. The cache had room for 250 such pages.
2. **Release builds did not optimise the Parquet library.** `.cargo/config.toml` listed it among DataFusion's file formats, "which no query can reach". The profile gave it away, with iterators' closures as symbols of their own.
3. **The library makes two Zstandard contexts for each column that it reads.** Once 1 and 2 were mended, that was 28% of all samples. Making a context asks the processor for its features, which a virtual machine has to emulate.

By reading, a large file's parsed footer also took megabytes, so few fitted in the cache. It now keeps 8 bytes for each column of a row group.

| Of 20,000 statements | Failed, on a machine with a load of 60 to 100 | Failed; p50, p99 in ms, on 16 cores set aside |
|---|---|---|
| Before | 17,481 | 11,052; 2,044, 4,325 |
| One account's rows, filters, small footers, several files at once | 13,409 | |
| And the library optimised | 10,476 | |
| And one context for each thread | 3,073 | 0; 14, 80 |

Each is one run, of a build without LTO. The archive's threads have a low priority, so the first column says little but the order.

A statement still takes about 5 ms of processor time, and most of the part outside the kernel is Zstandard: a column is one compressed page, so one id costs all the ids of its row group.

## Not tried

- **Smaller pages within a row group, with Parquet's offset index.** That would cut the decompression, for larger files. A replica repairs a file by making the same bytes again, so it needs both encoders.
- **Filters in the footer.** They would save the first fetch of each page too, at the same price.
- **A cache of compressed row groups.** A node's share has room for a few hundred, of an archive that has millions.

## Threads, and who is blamed

A store that takes 20 ms for a request needs many requests under way. So reads of one row have 48 threads of their own, apart from scans, and each file that does not finish a statement doubles how many it fetches at once, up to 16.
A busy account's statement ends in its first file, and fetches nothing more. None of this was timed against a slow store.

A read used to wait 2 s for a thread, which is when its caller sends another copy. So a queue that had formed fed itself. It now waits 1 s, and its refusal is final.
See [bug 186](bugs/bug-186-feed-over-many-archived-ranges.md).
