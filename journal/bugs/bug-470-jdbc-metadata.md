# Bug 470: some of JDBC's metadata calls failed

Found by: two testers (models), of operations and of a wallet network.

## How it showed

Five calls failed, though the manual lists JDBC among the tools that work. Calling every method of `DatabaseMetaData`, here and on PostgreSQL, with the drivers 42.5.5 and 42.7.4, found seven more.
With `autosave=always`, the 101st query of a block met an undocumented limit of savepoints.

## Cause and fix

| Calls | Cause | Fix |
|---|---|---|
| The three of foreign keys, `getMaxColumnsInIndex` | `pg_settings` lacked `max_index_keys` | It has every fixed setting |
| The two of privileges | `pg_class` lacked `relacl` | It is there, and null |
| `getFunctions`, `getProcedures` | DataFusion cannot plan them | `pg_proc` is empty, so they need no plan. It had listed 3,330 functions of PostgreSQL's, most of which we refuse |
| `getTypeInfo`, `getUDTs`, `getVersionColumns` | Correlated subqueries, and a function's name compared with its number | Substitutes, as for other tools |
| `getDefaultTransactionIsolation`, in 42.7.4 | It reads a session's setting from `pg_settings` | A substitute |

`autosave` makes a savepoint of one name before each query, and releases none. Equal savepoints in a row are now counted, and not copied.

## Tests

`jdbc_works`, and a conversation in `crates/tallydb/tests/ports/sql/protocol.py`.

## Cost

None.
