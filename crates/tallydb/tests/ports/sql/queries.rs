//! A query gives PostgreSQL's answer or an error, and no query holds up another.

use super::*;

#[test]
fn every_expression_agrees_with_postgres_or_is_an_error() {
    let cluster = Cluster::start(1).with_extremes();
    for (id, amount) in [("Rent-1", 7), ("rent-2", 250), ("odd", 333), ("too-much", 5000)] {
        cluster.post("/v1/transfers", transfer(id, 2, 300, amount));
    }
    let order = json!({"order": "A-1", "items": [{"cents": 12}]});
    for (id, metadata) in [("json", order), ("prose", json!("a \"tip\",\nwith thanks"))] {
        let mut described = transfer(id, 2, 300, 12);
        described["metadata"] = metadata;
        cluster.post("/v1/transfers", described).ok();
    }
    let corpus = concat!(env!("CARGO_MANIFEST_DIR"), "/../io/sql/tests/corpus.sql");
    let arguments = [format!("{HERE}/compare.py"), dsn(&cluster.node(1)), corpus.into()];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn encodings_and_the_settings_of_a_login_agree_with_postgres_or_are_errors() {
    let cluster = Cluster::empty(1, Options::default());
    let arguments = [format!("{HERE}/logins.py"), dsn(&cluster.node(1))];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn unusual_messages_are_answered_as_postgres_answers_them() {
    let cluster = Cluster::empty(1, Options::default());
    let arguments = [format!("{HERE}/protocol.py"), dsn(&cluster.node(1))];
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn parameters_and_settings_agree_with_postgres_or_are_errors() {
    let cluster = Cluster::empty(1, Options::default());
    let arguments = [format!("{HERE}/sessions.py"), dsn(&cluster.node(1))];
    let mut python = Command::new("/usr/bin/python3");
    run(python.arg("-B").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

/// `make compare-queries` sets `SQL_SEEDS` to another first seed, and a larger number of them.
#[test]
fn whole_queries_agree_with_postgres_or_are_errors() {
    let cluster = Cluster::empty(1, Options::default());
    // More seeds gain rarer queries: one in 20,000 showed journal/bugs/bug-115-string-agg-reversed.md.
    // Off to keep the tests short. Set it after a change to SQL or DataFusion. See journal/sql.md.
    let (node, seeds) = (cluster.node(1), env::var("SQL_SEEDS").unwrap_or("0 1000".into()));
    let arguments = [format!("{HERE}/random_queries.py"), dsn(&node), node.http.to_string()];
    let mut python = Command::new("/usr/bin/python3");
    let counts = run(python.arg("-B").args(arguments).args(seeds.split(' ')));
    println!("{}", counts.unwrap_or_else(|error| panic!("{error}")));
}

#[test]
fn a_join_that_finds_nothing_for_hours_can_be_stopped() {
    let join = "generate_series(1, 1000000) a JOIN generate_series(1, 8000) b ON a + b < 0";
    let query = format!("SET statement_timeout = '2s'; SELECT count(*) FROM {join}");
    Cluster::start(1).refuses(&query, "57014");
}

#[test]
fn a_join_in_which_every_row_has_the_same_key_can_be_stopped() {
    let tables = "generate_series(1, 1000000) a JOIN generate_series(1, 100000) b";
    let join = format!("{tables} ON a % 1 = b % 1 AND a + b < 0");
    let query = format!("SET statement_timeout = '10s'; SELECT count(*) FROM {join}");
    Cluster::start(1).refuses(&query, "57014");
}

#[test]
fn a_query_that_would_take_years_to_plan_holds_up_nobody() {
    let cluster = Cluster::start(1);
    let nested = |depth| (0..depth).fold("'a'".into(), |it: String, _| format!("upper({it})"));
    assert_eq!(cluster.sql(&format!("SELECT {}", nested(12))), "A");
    cluster.refuses(&format!("SELECT {}", nested(40)), "54000");
    let chained = " BETWEEN false AND true".repeat(45);
    cluster.refuses(&format!("SELECT allow_negative{chained} FROM accounts"), "BETWEEN nested");

    // Each name doubles the plan, and no bound on nesting sees that.
    let double = |n| format!(", w{} AS (SELECT * FROM w{n} UNION ALL SELECT * FROM w{n})", n + 1);
    let doubled: String = (0..40).map(double).collect();
    let endless = format!("WITH w0 AS (SELECT 1){doubled} SELECT * FROM w40");
    cluster.refuses(&format!("SET statement_timeout = '1s'; {endless}"), "57014");
    let stuck = cluster.children();
    eventually(|| (cluster.children() != stuck).then_some(()));
    assert_eq!(eventually(|| psql(&dsn(&cluster.node(1)), "SELECT 1").ok()), "1");
}

#[test]
fn a_statement_too_deep_for_the_stack_is_refused_and_ends_no_session() {
    let (cluster, file) = (Cluster::start(1), tempfile::NamedTempFile::new().unwrap());
    let ask = |statement: &str| {
        fs::write(&file, statement).unwrap();
        let mut psql = Command::new("psql");
        psql.args(["-XAtqw", "-vON_ERROR_STOP=1", &dsn(&cluster.node(1)), "-f"]);
        run(psql.arg(file.path()))
    };
    let chain = |first: &str, link: &str, links| format!("{first}{}", link.repeat(links));
    let numbered = |link: fn(usize) -> String, links| (0..links).map(link).collect::<String>();
    let named = numbered(|n| format!(", w{} AS (SELECT 1 FROM w{n})", n + 1), 10_000);
    let listed = numbered(|n| format!(", accounts a{n}"), 10_000);
    for (statement, refusal) in [
        (chain("SELECT true", " AND true", 100_000), "5,000 operators"),
        (chain("SELECT (true", " AND true", 100_000), "5,000 operators"),
        (chain("SELECT 1", "::int", 100_000), "5,000 operators"),
        (chain("SELECT 1, 2", " UNION SELECT 1, 2", 20_000), "5,000 operators"),
        (chain("SELECT 1", " UNION SELECT 1", 2000), "1,000 SELECTs"),
        (format!("WITH w0 AS (SELECT 1){named} SELECT 1"), "1,000 SELECTs"),
        (format!("SELECT 1 FROM accounts{listed}"), "1,000 SELECTs"),
        (chain("SELECT 1", " EXCEPT SELECT 2", 400), "600 steps"),
        (chain("SELECT 1", " + 1", 1000), "150 deep"),
        (chain("SELECT '{}'::json #> '{a", ",a", 100_000) + "}'", "150 deep"),
        (chain("SELECT 1 FROM accounts GROUP BY CUBE (id", ", id", 100) + ")", "4,096"),
    ] {
        let error = ask(&statement).unwrap_err();
        assert!(error.contains(refusal), "{}: {error}", &statement[..30]);
    }
    for (statement, answer) in [
        (chain("SELECT true", " AND true", 500), "t"),
        (chain("SELECT 1", " UNION SELECT 1", 100), "1"),
        (chain("SELECT 1 IN (0", ", 1::int", 6000) + ")", "t"),
    ] {
        assert_eq!(ask(&statement).unwrap().trim(), answer);
    }
}
