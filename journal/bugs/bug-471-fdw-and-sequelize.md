# Bug 471: `postgres_fdw` and Sequelize could not connect

Found by: two testers (models), of a wallet network and of other databases' bug reports.

## How it showed

Each failed on the statements with which it sets a session up.

## Cause and fix

| Client | Cause | Fix |
|---|---|---|
| `postgres_fdw` | It sets `search_path = pg_catalog`, which was refused because `current_schema` always said `public` | `current_schema` follows the path. The tables are still found without their schema, where PostgreSQL would give an error |
| Sequelize | It sets its zone as `INTERVAL '+00:00' HOUR TO MINUTE` | Whole hours are obeyed, under PostgreSQL's name for such a zone |
| Sequelize | Its query of the types has a `WITH` named `ranges`, which was taken for the table | A name in the outermost `WITH` hides a table's |

The last needs care, since a query of the catalog is answered loosely. `WITH accounts AS (SELECT * FROM accounts)` still reads the books, so names are hidden only outside the `WITH` itself.

## Tests

`postgres_fdw_imports_the_tables_and_joins_them_to_its_own`, from a real PostgreSQL, `a_query_of_the_catalog_may_give_a_tables_name_to_its_own`, and more settings in `crates/tallydb/tests/ports/sql/logins.py`.

## Cost

None.
