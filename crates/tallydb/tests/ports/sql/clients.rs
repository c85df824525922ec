//! Clients that set their sessions up in ways of their own.

use super::*;

#[test]
fn postgres_fdw_gives_what_local_copies_of_the_tables_give() {
    let cluster = Cluster::start(1);
    let words = ["card-1", "SEPA-1", "Zoë", "apple", "Éclair", "éclat", "_under", "Apple pie"];
    for (id, word) in (20..).zip(words) {
        cluster.post("/v1/accounts", json!({"id": id, "name": word, "allow_negative": true})).ok();
        let labelled = |id_and_reference: &str| {
            let mut body = transfer(id_and_reference, 20, 1, id as i64 - 19);
            (body["reference"], body["tags"]) = (json!(id_and_reference), json!([word]));
            body
        };
        cluster.post("/v1/transfers", labelled(word)).ok();
        let mut hold = labelled(&format!("{word} held"));
        hold["expires_in_ms"] = json!(3_600_000);
        cluster.post("/v1/holds", hold).ok();
    }
    // It is sent as U+FFFD, and so belongs after `card-1`.
    cluster.post("/v1/transfers", transfer("c\0", 1, 20, 1)).ok();
    let arguments = ["-B".into(), format!("{HERE}/foreign_tables.py"), dsn(&cluster.node(1))];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_column_keeps_the_name_that_it_is_given() {
    let cluster = Cluster::start(1);
    for from in ["accounts", "pg_class"] {
        let query = format!(r#"SELECT min(1) AS "sum(usd)", 2 "count(*)", count(*) FROM {from}"#);
        let copied = cluster.sql(&format!("COPY ({query}) TO STDOUT CSV HEADER"));
        assert_eq!(copied.lines().next(), Some("sum(usd),count(*),count"));
        let query = format!("SELECT count(*)::int, current_schema FROM {from}");
        let copied = cluster.sql(&format!("COPY ({query}) TO STDOUT CSV HEADER"));
        assert_eq!(copied.lines().next(), Some("count,current_schema"));
    }
}

#[test]
fn a_block_may_be_deferrable() {
    let cluster = Cluster::start(1);
    for modes in [
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY DEFERRABLE",
        "START TRANSACTION NOT DEFERRABLE, ISOLATION LEVEL REPEATABLE READ",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION DEFERRABLE",
        "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ DEFERRABLE; COMMIT",
    ] {
        let level = cluster.sql(&format!("{modes}; SHOW transaction_isolation"));
        assert_eq!(level, "repeatable read", "{modes}");
    }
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
