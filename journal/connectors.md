# What connectors take on trust

Bugs [990](bugs/bug-990-fdw-join-loses-rows.md) and [991](bugs/bug-991-statement-from-an-older-node.md) have one shape: a program sends part of a question, and cannot see that it was answered as another.
Nothing here was timed. The choices rest on which answers are right.

## The collation of text

| Option | Outcome |
|---|---|
| Say nothing | The importing database's collation is assumed. The join found 0 of 500 |
| `C.utf8` or `pg_c_utf8`, which match our order and our case | Not built. The first depends on the importer's system, and the second needs PostgreSQL 17. An import fails if its collation is missing |
| `"C"` alone | Not enough. PostgreSQL also sends `ORDER BY lower(x)` and `ILIKE`, and computes the same by ASCII's rules on its side |
| `"C"`, and ASCII's case for everyone | Changes the answers of programs that follow the manual |
| `"C"`, and ASCII's case for `postgres_fdw` | Chosen |

`postgres_fdw` is known by the `search_path` of `pg_catalog` that it always sets. Its `application_name` would be a worse sign, since a server's options can change it.

A NUL is the other place where the order differed from that of the text sent. Refusing such a row would let one odd id shut a whole table, so sorts use the text as it is sent. Filters, `min` and `max` still use the true value, as the manual says.

DuckDB 1.5.5 sorts by itself, and sends comparisons with `COLLATE "C"`. Of 22 queries of order and filters, 21 gave what a local copy gives. For `ORDER BY x NULLS FIRST LIMIT 3` it sends `WHERE x IS NULL`, and so loses rows.
It does the same to a real PostgreSQL, and no server can tell that query from one that is meant.

## Older nodes

The first guess was a version of the API in each reply. It cannot help with what is released: the replies of 2fc6029d and of 0.2.0 have the same headers, so refusing a reply with no version would refuse 0.2.0.
The API has not changed since 0.2.0, so such a header is left to the release that first adds a field to a write.

| Option | Outcome |
|---|---|
| Ask reflection which fields a node knows | One more call on each connection, whose answer need not come from the node behind a balancer |
| Judge each answer by what is in it | Chosen for 05fafd51 and 2fc6029d. All that they drop belongs to reads, but for `effective_day`, whose fallback is right where there are no time zones. They refuse the one call that they lack |
| For 0.1.0, refuse only requests with later fields | A list of some twenty fields in four languages, and the history would still be dropped from every request |
| For 0.1.0, refuse the node | Chosen. Its replies name no history, and a stream's headers come before any request is sent |

A unary write has no such headers first, so a read goes before each try. If the address comes to lead to 0.1.0 between the two, the write is `outcome_unknown`, and may have been made without its terms.
No cluster can mix 0.1.0 with a later release, so that takes an address that leads to two clusters.
