//! Clients that set their sessions up in ways of their own.

use super::*;

#[test]
fn postgres_fdw_imports_the_tables_and_joins_them_to_its_own() {
    let cluster = Cluster::start(1);
    let arguments = ["-B".into(), format!("{HERE}/foreign_tables.py"), dsn(&cluster.node(1))];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

/// Sequelize's query of the types is like this.
#[test]
fn a_query_of_the_catalog_may_give_a_tables_name_to_its_own() {
    let cluster = Cluster::start(1);
    let of_types = "WITH ranges AS (SELECT rngtypid FROM pg_range) SELECT count(*) > 0 FROM ranges";
    assert_eq!(cluster.sql(of_types), "t");
    // These read the books all the same, and so must not be answered loosely.
    for query in [
        "WITH accounts AS (SELECT * FROM accounts) SELECT 1 FROM accounts, pg_range",
        "WITH accounts AS (SELECT 1) SELECT 1 FROM public.accounts, pg_range",
    ] {
        cluster.refuses(query, "42P01");
    }
}
