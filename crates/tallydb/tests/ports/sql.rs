//! The SQL port, through the real psql, psycopg and JDBC, and auditors' other tools.

mod clients;
mod idle;
mod queries;
mod totals;

use std::{
    env, fs,
    process::Command,
    sync::atomic::{AtomicBool, AtomicU64, Ordering},
    thread,
};

use serde_json::json;
use tally_lab::{Node, Options};
use tally_security::Role;
use tally_types::NodeId;

use crate::{Cluster, eventually, transfer};

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/ports/sql");

pub fn dsn(node: &Node) -> String {
    format!("host={} port={} dbname=tallydb user=auditor", node.pg.ip(), node.pg.port())
}

fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().expect("scripts/setup.sh sql installs the clients");
    let text = |bytes| String::from_utf8_lossy(bytes).trim_end().to_owned();
    if output.status.success() { Ok(text(&output.stdout)) } else { Err(text(&output.stderr)) }
}

pub fn psql(dsn: &str, sql: &str) -> Result<String, String> {
    run(Command::new("psql").args(["-XAtqw", "--set=VERBOSITY=verbose", dsn, "-c", sql]))
}

impl Cluster {
    /// Adds two accounts as full as can be, at the very end of the ids, and two that paid them.
    fn with_extremes(self) -> Self {
        for (from, to) in [(10, u64::MAX), (11, u64::MAX - 1)] {
            self.post("/v1/accounts", json!({"id": from, "allow_negative": true})).ok();
            self.post("/v1/accounts", json!({"id": to})).ok();
            self.post("/v1/transfers", transfer("all", from, to, i64::MAX)).ok();
        }
        self.post("/v1/admin/split", json!({"account": 11})).ok();
        self
    }

    #[track_caller]
    pub(crate) fn sql(&self, sql: &str) -> String {
        psql(&dsn(&self.node(1)), sql).unwrap_or_else(|error| panic!("{sql}: {error}"))
    }

    #[track_caller]
    fn refuses(&self, sql: &str, code: &str) {
        let answer = psql(&dsn(&self.node(1)), sql);
        assert!(answer.as_ref().is_err_and(|error| error.contains(code)), "{sql}: {answer:?}");
    }

    /// The processes that node 1 has started.
    fn children(&self) -> Vec<String> {
        let threads =
            fs::read_dir(format!("/proc/{}/task", self.node(1).process.pid.unwrap())).unwrap();
        let lists = threads.flat_map(|thread| fs::read_to_string(thread?.path().join("children")));
        lists.collect::<String>().split_whitespace().map(String::from).collect()
    }
}

#[test]
fn an_order_shows_with_its_captures_and_its_refund() {
    let cluster = Cluster::start(1);
    cluster.sell();
    let transfers = "SELECT id, hold, reference, reverses_payer, reverses_id, effective_at::date
        FROM transfers WHERE payer > 1 ORDER BY timestamp";
    let rows = "parcel-1|order||||\nparcel-2|order||||\nrefund||return-9|2|parcel-1|2026-12-31";
    assert_eq!(cluster.sql(transfers), rows);
    let holds = "SELECT reference, status, amount, captured, ended IS NULL FROM holds";
    assert_eq!(cluster.sql(holds), "order-9|held|600|400|t");
    cluster.post("/v1/accounts/2/holds/order/capture", json!({"id": "last", "amount": 1})).ok();
    assert_eq!(cluster.sql(holds), "order-9|captured|600|401|f");
}

const GUIDE: &str = include_str!("../../../../docs/developers/sql.md");

#[test]
fn every_query_of_the_guide_is_answered() {
    let cluster = Cluster::start(1);
    cluster.sell();
    let blocks = GUIDE.split("```sql\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let spans = GUIDE.lines().flat_map(|line| line.split('`').skip(1).step_by(2));
    let inline = spans.filter(|span| span.starts_with("SELECT ") && span.contains(" FROM "));
    let examples = Vec::from_iter(blocks.chain(inline));
    assert!(examples.iter().any(|example| example.contains("hold_legs")), "{examples:?}");
    let moment = cluster.sql("SELECT max(timestamp) FROM transfers");
    for example in examples {
        cluster.sql(&example.replace("2027-01-04T09:30:00Z", &moment));
    }
}

/// The line of the SQL guide that has this in it.
fn guides_line(part: &str) -> &'static str {
    GUIDE.lines().find(|line| line.contains(part)).expect("the guide has it")
}

#[test]
fn the_guides_statement_and_export_follow_an_atomic_batch_in_order() {
    let cluster = Cluster::start(1);
    let steps = [("sale", 1, 2, 1000), ("fee", 2, 300, 30), ("payout", 2, 1, 1900)];
    let steps = steps.map(|(id, from, to, amount)| transfer(id, from, to, amount));
    cluster.post("/v1/transfers/batch", json!({"mode": "atomic", "transfers": steps})).ok();
    let columns = |rows: &str, wanted: [usize; 2]| -> Vec<String> {
        rows.lines().map(|row| wanted.map(|it| row.split('|').nth(it).unwrap()).join(" ")).collect()
    };
    let in_order = ["funding 1000", "sale 2000", "fee 1970", "payout 70"];
    let statement = cluster.sql(guides_line("FROM entries WHERE account = 2"));
    assert_eq!(columns(&statement, [2, 4]), in_order);
    let export = cluster.sql(guides_line(r"\copy").split(['(', ')']).nth(1).unwrap());
    let of_account: Vec<_> = export.lines().filter(|row| row.starts_with("2|")).collect();
    assert_eq!(columns(&of_account.join("\n"), [2, 5]), in_order);
    let transfers = cluster.sql("SELECT id, position FROM transfers ORDER BY timestamp, position");
    assert_eq!(transfers, "funding|0\nsale|0\nfee|1\npayout|2");
}

#[test]
fn a_capture_that_takes_nothing_from_its_payer_is_still_the_payers() {
    let cluster = Cluster::start(1);
    let legs = [(1, -10), (2, -90), (300, 100)];
    let legs = legs.map(|(account, amount)| json!({"account": account, "amount": amount}));
    cluster.post("/v1/holds", json!({"id": "bill", "legs": legs, "expires_in_ms": 600_000})).ok();
    let mut share = transfer("share", 1, 300, 10);
    share["final"] = false.into();
    for capture in [share, json!({"id": "rest", "final": false}), json!({})] {
        cluster.post("/v1/accounts/1/holds/bill/capture", capture).ok();
    }
    let captures = "SELECT payer, id, currency, amount, legs FROM transfers
        WHERE payer = 1 AND hold = 'bill' ORDER BY timestamp";
    assert_eq!(cluster.sql(captures), "1|share|USD|10|2\n1|rest|USD|0|2\n1|bill|USD|0|0");
    let second = "SELECT payer, id, status, l.amount FROM holds JOIN hold_legs l USING (payer, id)
        WHERE account = 2";
    assert_eq!(cluster.sql(second), "1|bill|captured|-90");
    assert_eq!(cluster.sql("SELECT count(*) FROM transfers WHERE id = 'rest'"), "1");
    assert_eq!(cluster.sql("SELECT status, amount, captured FROM holds"), "captured|10|10");
    let entries =
        "SELECT account, payer, amount FROM entries WHERE id IN ('rest', 'bill') ORDER BY 1";
    assert_eq!(cluster.sql(entries), "2|1|-90\n300|1|90");
}

#[test]
fn psql_lists_the_tables_and_reads_them_exactly() {
    let cluster = Cluster::start(1).with_extremes();
    let tables = cluster.sql(r"\dt");
    for table in ["accounts", "entries", "transfers", "ranges", "nodes"] {
        assert!(tables.contains(&format!("public|{table}|table")), "{tables}");
        assert!(cluster.sql(&format!(r"\d {table}")).contains("id|"));
    }
    assert!(cluster.sql(r"\d accounts").contains("balance|numeric"));
    assert!(cluster.sql(r"\d").contains("accounts"));

    let decline = cluster.post("/v1/transfers", transfer("too-much", 2, 300, 1001)).expect(422);
    let declined = format!("insufficient_funds|1001|{}", decline["timestamp"].as_str().unwrap());
    for (sql, answer) in [
        ("SELECT currency, sum(balance) FROM accounts GROUP BY currency", "USD|0"),
        ("SELECT sum(balance) FROM accounts WHERE balance > 1000", "18446744073709551614"),
        ("SELECT balance + balance FROM accounts WHERE id = 10", "-18446744073709551614"),
        ("SELECT max(id), count(*) FROM accounts", "18446744073709551615|7"),
        ("SELECT payer FROM entries WHERE account = 18446744073709551615", "10"),
        ("SELECT payer FROM entries WHERE account = '18446744073709551614'", "11"),
        ("SELECT count(*) FROM accounts WHERE id > 18446744073709551615", "0"),
        ("SELECT id FROM accounts WHERE id IN (2, 3, 4, 300) OR id < 2 ORDER BY 1", "1\n2\n300"),
        ("SELECT reason, amount, timestamp FROM transfers WHERE status = 'declined'", &declined),
        (
            "SELECT (SELECT sum(amount) FROM entries WHERE account = a.id) FROM accounts a WHERE id = 2",
            "1000",
        ),
        ("SELECT end_account FROM ranges WHERE start_account = 0 AND id > 1", "11"),
        (
            "SELECT (SELECT count(*) FROM generate_series(1, 9) g) - \
             (SELECT count(*) FROM generate_series(1, 4) g) FROM pg_namespace LIMIT 1",
            "5",
        ),
        ("SELECT (SELECT count(*) FROM range(9)) - (SELECT count(*) FROM range(4))", "5"),
        ("SELECT id, zone FROM nodes", "1|1"),
    ] {
        assert_eq!(cluster.sql(sql), answer, "{sql}");
    }

    // The filter is given only the rows that the scan was narrowed to.
    let plan = cluster.sql("EXPLAIN ANALYZE SELECT * FROM accounts WHERE id BETWEEN 2 AND 11");
    assert!(plan.contains("(3/3)"), "{plan}");
    let listed = "id IN (2, 10) OR id = 18446744073709551615";
    let plan = cluster.sql(&format!("EXPLAIN ANALYZE SELECT * FROM accounts WHERE {listed}"));
    assert!(plan.contains("(3/3)"), "{plan}");
    let joined = "accounts a LEFT JOIN (SELECT account, count(*) FROM entries GROUP BY 1) e";
    let plan = cluster.sql(&format!(
        "EXPLAIN ANALYZE SELECT * FROM {joined} ON account = a.id WHERE a.id IN (2, 10)"
    ));
    assert_eq!(plan.matches("selectivity=100% (2/2)").count(), 2, "{plan}");
}

#[test]
fn as_of_shows_the_books_at_that_nanosecond() {
    let cluster = Cluster::start(1);
    let paid = cluster.post("/v1/transfers", transfer("rent", 2, 300, 7)).ok();
    let paid: u64 = paid["timestamp"].as_str().unwrap().parse().unwrap();
    let books = "SELECT balance FROM accounts WHERE id = 300; SELECT count(*) FROM entries; \
        SELECT count(*) FROM transfers";
    let as_of = |time: &dyn ToString| {
        cluster.sql(&format!("SET tallydb.as_of = '{}'; {books}", time.to_string()))
    };
    let date = |at| {
        humantime::format_rfc3339_nanos(std::time::UNIX_EPOCH + std::time::Duration::from_nanos(at))
    };
    assert_eq!([as_of(&(paid - 1)), as_of(&date(paid - 1))], ["0\n2\n1"; 2]);
    let reset = format!("SET tallydb.as_of = '{}'; RESET tallydb.as_of; {books}", paid - 1);
    assert_eq!([as_of(&paid), as_of(&date(paid)), cluster.sql(&reset)], ["7\n4\n2"; 3]);
    let count =
        |time: &dyn ToString| format!("SET tallydb.as_of = '{}'; {books}", time.to_string());
    cluster
        .refuses(&count(&"2001-02-03T04:05:06+02:00"), "tallydb.as_of: is before the books began");
    cluster.refuses(&count(&(paid / 1_000_000)), "looks like milliseconds");
    let at_login = format!("{} options='-c tallydb.as_of={}'", dsn(&cluster.node(1)), paid - 1);
    assert_eq!(psql(&at_login, books).unwrap(), "0\n2\n1");
    for (filter, count) in [(">=", "2"), (">", "0"), ("=", "2"), ("<", "2")] {
        let sql = format!("SELECT count(*) FROM entries WHERE timestamp {filter} {paid}");
        assert_eq!(cluster.sql(&sql), count, "{sql}");
        let sql = format!(
            "SELECT count(*) FROM entries WHERE time {filter} '{}'",
            date(paid / 1000 * 1000)
        );
        assert_eq!(cluster.sql(&sql), count, "{sql}");
        // The filter is given only the rows that the scan was narrowed to.
        let plan = cluster.sql(&format!("EXPLAIN ANALYZE {sql}"));
        assert!(plan.contains(&format!("({count}/{count})")), "{plan}");
    }

    cluster.refuses("SET tallydb.as_of = 'yesterday'", "22023");
    cluster.refuses("SET tallydb.as_of = ''", "22023");
    cluster.refuses("SET tallydb.history = ''", "22023");
    cluster.refuses("SET tallydb.asof = '1'", "42704");
    cluster.refuses("SET tallydb.as_of = '2200-01-01T00:00:00Z'; SELECT * FROM accounts", "future");
}

#[test]
fn a_hold_is_listed_as_it_stood_and_its_capture_is_a_transfer() {
    let cluster = Cluster::start(1);
    let mut placed = String::new();
    for (id, amount, lasts) in
        [("a", 10, 600_000), ("ab", 20, 600_000), ("b", 5000, 1), ("c", 40, 1), ("d", 80, 600_000)]
    {
        let mut hold = transfer(id, 2, 300, amount);
        hold["expires_in_ms"] = lasts.into();
        placed = cluster.post("/v1/holds", hold).json["timestamp"].to_string().replace('"', "'");
    }
    cluster.post("/v1/accounts/2/holds/a/capture", json!({"amount": 7})).ok();
    cluster.post("/v1/accounts/2/holds/a/void", json!({})).expect(422);
    cluster.post("/v1/accounts/2/holds/ab/void", json!({})).ok();

    let holds = "SELECT status, amount, captured FROM holds WHERE payer = 2 ORDER BY id; \
        SELECT balance, available FROM accounts WHERE id = 2";
    let unended = "declined|5000|\nexpired|40|\nheld|80|";
    assert_eq!(cluster.sql(holds), format!("captured|10|7\nvoided|20|\n{unended}\n993|913"));
    let before = cluster.sql(&format!("SET tallydb.as_of = {placed}; {holds}"));
    assert_eq!(before, format!("held|10|\nheld|20|\n{unended}\n1000|890"));
    assert_eq!(cluster.sql("SELECT id, amount FROM transfers WHERE payer = 2"), "a|7");
    assert_eq!(cluster.sql(RECONCILE), "0\n0\n0\n2");
    assert_eq!(cluster.sql("SELECT id FROM holds WHERE ended = expires"), "c");
}

#[test]
fn no_statement_changes_the_books_or_reaches_a_file_or_harms_the_node() {
    let cluster = Cluster::start(1);
    assert_eq!(cluster.children(), [""; 0], "nothing runs until someone connects");
    let file = cluster.dir.path().join("stolen.csv").display().to_string();
    for write in [
        "INSERT INTO accounts (id) VALUES (5)",
        "UPDATE accounts SET balance = 1",
        "SELECT 1; DELETE FROM entries",
        "TRUNCATE transfers",
        "DROP TABLE accounts",
        "CREATE VIEW mine AS SELECT 1",
        "SELECT * INTO mine FROM accounts",
        "WITH gone AS (DELETE FROM accounts RETURNING id) SELECT * FROM gone",
        "EXPLAIN ANALYZE DELETE FROM accounts",
        "CREATE EXTERNAL TABLE users STORED AS CSV LOCATION '/etc/passwd'",
        "COPY accounts FROM '/etc/passwd'",
        "COPY accounts FROM STDIN",
        "COPY accounts TO PROGRAM 'true'",
        "COPY (WITH gone AS (DELETE FROM accounts RETURNING id) SELECT * FROM gone) TO STDOUT",
        &format!("COPY accounts TO '{file}'"),
        &format!("COPY (SELECT 1) TO '{file}' STORED AS CSV"),
    ] {
        cluster.refuses(write, "25006");
    }
    assert!(!fs::exists(file).unwrap());
    cluster.refuses("SELECT * FROM '/etc/passwd'", "42P01");
    cluster.refuses("SELECT pg_read_file('/etc/passwd')", "Invalid function");
    let elsewhere = psql(&format!("{} dbname=postgres", dsn(&cluster.node(1))), "SELECT 1");
    assert!(elsewhere.unwrap_err().contains("does not exist"));

    // The first is counted, and stopped at the limit. The second ends the SQL process.
    let wide = "SELECT repeat('x', 2000) || value AS text FROM range(1000000000)";
    cluster
        .refuses(&format!("SELECT 1 FROM ({wide}) a JOIN ({wide}) b ON a.text = b.text"), "53200");
    let enormous = "SELECT repeat('x', 1000000000 - value::int) FROM range(8)";
    cluster.refuses(enormous, "connection to server was lost");
    let answer = eventually(|| psql(&dsn(&cluster.node(1)), "SELECT count(*) FROM accounts").ok());
    assert_eq!((answer.as_str(), cluster.balance(2)), ("3", json!("1000")));

    let [child] = &cluster.children()[..] else { panic!("one process serves SQL") };
    // It has the lowest priority and may be slow to die, so it must not hold the node's port.
    let (table, port) = (fs::read_to_string("/proc/net/tcp").unwrap(), cluster.node(1).pg.port());
    let listening = format!("0100007F:{port:04X} 00000000:0000 0A");
    let listener = table.lines().find(|line| line.contains(&listening)).unwrap();
    let listener = format!("socket:[{}]", listener.split_whitespace().nth(9).unwrap());
    let mut open = fs::read_dir(format!("/proc/{child}/fd")).unwrap().flatten();
    assert!(!open.any(|file| fs::read_link(file.path()).is_ok_and(|it| it == *listener)));

    cluster.lab.kill(NodeId(1)).unwrap();
    cluster.lab.start(NodeId(1)).unwrap();
    let running = || fs::read(format!("/proc/{child}/cmdline")).is_ok_and(|it| !it.is_empty());
    eventually(|| (!running()).then_some(()));
}

#[test]
fn psycopg_works() {
    let cluster = Cluster::start(1).with_extremes();
    let node = cluster.node(1);
    let arguments = [format!("{HERE}/auditor.py"), dsn(&node), node.http.to_string()];
    // Debian's packages are seen only by Debian's Python.
    run(Command::new("/usr/bin/python3").args(arguments)).unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_plan_of_hundreds_of_steps_comes_to_an_end() {
    let step = |n| format!(", w{} AS (SELECT max(x) + 1 x FROM w{n} WHERE x >= 0)", n + 1);
    let steps: String = (0..60).map(step).collect();
    let query = format!("WITH w0 AS (SELECT 0 x){steps} SELECT x FROM w60");
    assert_eq!(Cluster::start(1).sql(&format!("SET statement_timeout = '60s'; {query}")), "60");
}

#[test]
fn a_stranger_cannot_have_a_long_message_read() {
    const STRANGER: &str = r#"
import socket, ssl, struct, sys
for kind in b"Q", b"P", b"B", b"d", b"p":
    link = socket.create_connection(("127.0.0.1", int(sys.argv[1])), 120)
    link.sendall(struct.pack(">II", 8, 80877103)), link.recv(1)
    link = ssl._create_unverified_context().wrap_socket(link)
    link.sendall(struct.pack(">II", 16, 196608) + b"user\0x\0\0"), link.recv(9)
    link.sendall(kind + struct.pack(">I", 1000 << 20))
    assert link.recv(1) == b"E", "the port waited for the rest of the message"
"#;
    let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
    let port = cluster.node(1).pg.port().to_string();
    run(Command::new("/usr/bin/python3").args(["-c", STRANGER, &port]))
        .unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_capture_shows_although_it_takes_nothing_from_the_payer_or_nothing_at_all() {
    let cluster = Cluster::start(1);
    let legs = |all: &[(u64, i64)]| -> Vec<_> {
        all.iter().map(|(account, amount)| json!({"account": account, "amount": amount})).collect()
    };
    let bill = legs(&[(1, -10), (2, -90), (300, 100)]);
    cluster.post("/v1/holds", json!({"id": "bill", "legs": bill, "expires_in_ms": 600_000})).ok();
    for capture in [
        json!({"id": "a", "final": false, "legs": legs(&[(2, -40), (300, 40)])}),
        json!({"id": "b", "final": false}),
        json!({"id": "c"}),
    ] {
        cluster.post("/v1/accounts/1/holds/bill/capture", capture).ok();
    }
    let captures = "SELECT payer, id, currency, amount, legs,
            (SELECT count(*) FROM entries e WHERE e.payer = t.payer AND e.id = t.id)
        FROM transfers t WHERE payer = 1 AND hold = 'bill' ORDER BY id";
    assert_eq!(cluster.sql(captures), "1|a|USD|0|2|2\n1|b|USD|10|3|3\n1|c|USD|0|0|0");
    assert_eq!(cluster.sql("SELECT status, amount, captured FROM holds"), "captured|10|10");
}

#[test]
fn auditors_own_tools_work_with_their_default_settings() {
    let cluster = Cluster::start(1).with_extremes();
    let script = r#". scripts/toolchain.sh && needs "$0/requirements.txt" && "$venv/bin/python" "$0/tools.py" "$1""#;
    let url = format!("postgresql://auditor@{}/tallydb", cluster.node(1).pg);
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    run(Command::new("bash").current_dir(root).args(["-ec", script, HERE, &url]))
        .unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn a_sort_larger_than_memory_spills_to_disk_within_a_bound() {
    const ROWS: usize = 500_000;
    let flags = ["--sql-memory-mib=64", "--sql-spill-mib=300"].map(String::from).into();
    let cluster = Cluster::empty(1, Options { flags, ..Options::default() });
    // 110 MB, in an order that the input does not have.
    let sorted = |rows| {
        let wide = format!(
            "SELECT value * 7919 % {rows} AS n, value, repeat('x', 200) AS pad FROM range({rows})"
        );
        format!("SELECT * FROM ({wide}) wide ORDER BY n")
    };
    let answer = cluster.sql(&format!("COPY ({}) TO STDOUT", sorted(ROWS)));
    assert_eq!(answer.lines().count(), ROWS);
    for (position, line) in answer.lines().enumerate() {
        let [n, value] =
            [0, 1].map(|it| line.split_whitespace().nth(it).unwrap().parse::<usize>().unwrap());
        assert_eq!([n, value * 7919 % ROWS], [position; 2]);
    }

    cluster.refuses(&sorted(1_000_000_000), "53400");
    let files = || {
        run(Command::new("find").arg(cluster.dir.path()).args([
            "-path",
            "*/sql-spill/*",
            "-type",
            "f",
        ]))
    };
    eventually(|| files().ok().filter(String::is_empty));
    // The query that failed has given back all its room.
    let again = cluster.sql(&format!("{} OFFSET {}", sorted(ROWS), ROWS - 1));
    assert!(again.starts_with(&format!("{}|", ROWS - 1)), "{again}");
}

#[test]
fn a_join_on_a_band_that_outgrows_memory_fails_and_loses_no_rows() {
    let flags = vec!["--sql-memory-mib=64".into()];
    let cluster = Cluster::empty(1, Options { flags, ..Options::default() });
    let wide = |from| format!("(SELECT n, repeat('x', 3000) || n AS pad FROM {from}) wide");
    let bands = "(VALUES (1, 40000), (-5, -1)) band(low, high) ON n BETWEEN low AND high";
    let count = |left, join| format!("SELECT count(*), count(pad) FROM {left} {join} {bands}");
    // Its left side cannot be executed twice.
    let unmatched =
        |rows| wide(format!("generate_series(1, {rows}) n LEFT JOIN (VALUES (1)) one(m) ON m = n"));
    assert_eq!(cluster.sql(&count(unmatched(1000), "JOIN")), "1000|1000");
    cluster.refuses(&count(unmatched(30_000), "JOIN"), "53200");
    cluster.refuses(&count(wide("generate_series(1, 30000) n".into()), "RIGHT JOIN"), "53200");

    // A sort below the join still spills.
    let ranked = "(SELECT row_number() OVER (ORDER BY repeat('x', 200) || value) AS n
        FROM range(500000)) ranked";
    let small = format!("(SELECT n, n AS pad FROM {ranked} WHERE n <= 10) few");
    assert_eq!(cluster.sql(&count(small, "JOIN")), "10|10");
}

#[test]
fn an_id_with_a_nul_does_not_pass_for_another() {
    let cluster = Cluster::start(1);
    for id in ["a", "a\0x"] {
        cluster.post("/v1/transfers", transfer(id, 2, 300, 1)).ok();
    }
    let ids = "SELECT id FROM transfers WHERE payer = 2 ORDER BY timestamp";
    assert_eq!(cluster.sql(ids), "a\na\u{FFFD}x");
    assert_eq!(cluster.sql(&format!("COPY ({ids}) TO STDOUT")), "a\na\u{FFFD}x");

    // Nor does it choose the code of an error that quotes it.
    cluster.post("/v1/transfers", transfer("7\0C40001\0Mforged\0D", 300, 2, 1)).ok();
    cluster.refuses("SELECT id::bigint FROM transfers WHERE payer = 300", "22000");
}

#[test]
fn jdbc_works() {
    let cluster = Cluster::start(1).with_extremes();
    let url = format!("jdbc:postgresql://{}/tallydb?user=auditor", cluster.node(1).pg);
    let driver = ["-ea", "-cp", "/usr/share/java/postgresql.jar"];
    run(Command::new("java").args(driver).args([format!("{HERE}/Auditor.java"), url]))
        .unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn the_information_schema_has_postgres_names_for_types() {
    let cluster = Cluster::start(1);
    let types = "SELECT DISTINCT c.data_type FROM information_schema.columns c \
        WHERE table_schema = 'public' ORDER BY 1";
    let expected = "ARRAY\nbigint\nboolean\ndate\nnumeric\ntext\ntimestamp with time zone";
    assert_eq!(cluster.sql(types), expected);
    let one = "SELECT columns.data_type FROM information_schema.columns \
        WHERE table_name = 'accounts' AND column_name = 'balance'";
    assert_eq!(cluster.sql(one), "numeric");
}

#[test]
fn the_action_log_is_a_table() {
    let cluster = Cluster::start(1);
    cluster.post("/v1/admin/split", json!({"account": 2})).ok();
    let frozen = cluster.post("/v1/accounts/2/freeze", json!({"id": "a"})).ok();
    let all = "SELECT action, account, details, status FROM actions ORDER BY timestamp";
    let expected = "open_account|1|with allow_negative|requested\n\
        split||at account 2|requested\n\
        freeze|2|id a|done";
    assert_eq!(cluster.sql(all), expected);
    let at = frozen["timestamp"].as_str().unwrap();
    let latest = format!("SELECT action FROM actions WHERE timestamp >= {at} AND caller IS NULL");
    assert_eq!(cluster.sql(&latest), "freeze");
}

#[test]
fn a_secure_node_wants_tls_and_a_live_token_that_may_audit() {
    const BINARY: &str = env!("CARGO_BIN_EXE_tallydb");
    let cluster = Cluster::empty(1, Options { secure: true, ..Options::default() });
    let lab = cluster.lab.manifest().unwrap();
    let security = lab.security.as_ref().unwrap();
    let verified = format!("sslmode=verify-full sslrootcert={}", security.ca.display());
    let login = |token: &str| format!("{} {verified} password='{token}'", dsn(&cluster.node(1)));
    let token = |role| security.tokens[&role].reveal();
    let count = "SELECT count(*) FROM accounts";

    assert_eq!(psql(&login(token(Role::Auditor)), count).unwrap(), "0");
    assert_eq!(psql(&login(token(Role::Admin)), count).unwrap(), "0");
    for (dsn, refusal) in [
        (login(""), "no password"),
        (login("guess"), "authentication failed"),
        (login(tally_security::Token::generate().reveal()), "authentication failed"),
        (login(token(Role::App)), "role"),
        (login(token(Role::Auditor)) + " sslmode=disable", "only TLS"),
    ] {
        let error = psql(&dsn, "SELECT 1").unwrap_err();
        assert!(error.contains(refusal), "{error}");
    }

    // A session that is open when its token is revoked.
    let tokens = format!("{BINARY} token --dir {}", cluster.dir.path().display());
    let made = run(Command::new("sh").args(["-c", &format!("{tokens} create ann --role auditor")]));
    let ann = login(&made.unwrap());
    let revoke = format!(r"\! {tokens} revoke ann");
    let mut session = Command::new("psql");
    session.args(["-XAtqw", "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=verbose", &ann]);
    session.args(["-c", count, "-c", &revoke]);
    session.args([["-c", count, "-c", r"\! sleep 0.2"]; 200].concat());
    let error = run(&mut session).unwrap_err();
    assert!(error.starts_with("ERROR:  28000") || error.starts_with("FATAL:  28000"), "{error}");
    assert!(psql(&ann, "SELECT 1").unwrap_err().contains("authentication failed"));

    // A cursor that has all its rows by then, and so scans nothing more.
    let made = run(Command::new("sh").args(["-c", &format!("{tokens} create bea --role auditor")]));
    let mut session = Command::new("psql");
    session.args(["-XAtqw", "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=verbose"]);
    let cursor =
        "BEGIN; DECLARE held CURSOR FOR SELECT * FROM range(1000) ORDER BY 1; FETCH 1 FROM held";
    session.args([&login(&made.unwrap()), "-c", cursor, "-c", &format!(r"\! {tokens} revoke bea")]);
    session.args([["-c", "FETCH 1 FROM held", "-c", r"\! sleep 0.2"]; 200].concat());
    let error = run(&mut session).unwrap_err();
    assert!(error.starts_with("FATAL:  28000"), "{error}");

    // Bug 953: a session that reads nothing at all.
    let made = run(Command::new("sh").args(["-c", &format!("{tokens} create cy --role auditor")]));
    let mut session = Command::new("psql");
    session.args(["-XAtqw", "--set=ON_ERROR_STOP=1", "--set=VERBOSITY=verbose"]);
    session.args([&login(&made.unwrap()), "-c", &format!(r"\! {tokens} revoke cy")]);
    session.args([["-c", "SET application_name = 'idle'", "-c", r"\! sleep 0.2"]; 200].concat());
    let error = run(&mut session).unwrap_err();
    assert!(error.starts_with("FATAL:  28000"), "{error}");
}

/// Each line is zero in books that are whole, and the last is how many transfers they hold.
const RECONCILE: &str = "BEGIN;
    SELECT sum(balance) FROM accounts;
    SELECT count(*) FROM accounts a
        LEFT JOIN (SELECT account, sum(amount) AS total FROM entries GROUP BY 1) e ON account = a.id
        WHERE balance <> coalesce(total, 0);
    SELECT count(*) FROM (SELECT * FROM transfers WHERE status = 'committed') t
        FULL JOIN (SELECT payer, id, timestamp, count(*) AS legs FROM entries GROUP BY 1, 2, 3) e
        ON t.payer = e.payer AND t.id = e.id AND t.timestamp = e.timestamp AND t.legs = e.legs
        WHERE t.id IS NULL OR e.id IS NULL;
    SELECT count(*) FROM transfers;
    COMMIT";

#[test]
fn the_tables_agree_with_each_other_under_load_and_through_a_failure() {
    let cluster = Cluster::start(3);
    for account in 3..20 {
        cluster
            .post("/v1/accounts", json!({"id": account, "allow_negative": account % 2 == 0}))
            .ok();
    }
    let (stop, paid) = (AtomicBool::new(false), AtomicU64::new(1));
    let pay = |round: u64| {
        let batch = (round * 20..round * 20 + 20)
            .map(|n| transfer(&n.to_string(), 1 + n % 19, 1 + (n % 19 + 1 + n % 7) % 19, 3));
        let batch = json!({"transfers": batch.collect::<Vec<_>>()});
        let settled = |result: &serde_json::Value| result["timestamp"].is_string();
        eventually(|| {
            let answer = cluster.post("/v1/transfers/batch", batch.clone()).ok();
            answer["results"].as_array().unwrap().iter().all(settled).then_some(())
        });
        paid.fetch_add(20, Ordering::SeqCst);
    };
    let reconcile = |node| {
        let acknowledged = paid.load(Ordering::SeqCst);
        let answer = eventually(|| match psql(&dsn(&cluster.node(node)), RECONCILE) {
            Err(error) if error.contains("57P03") => None,
            answer => Some(answer.unwrap()),
        });
        let (checks, transfers) = answer.rsplit_once('\n').unwrap();
        assert_eq!(checks, "0\n0\n0");
        assert!(transfers.parse::<u64>().unwrap() >= acknowledged);
    };
    thread::scope(|scope| {
        scope.spawn(|| (0..2000).take_while(|_| !stop.load(Ordering::SeqCst)).for_each(pay));
        for (account, node) in [(5, 1), (10, 2), (15, 3)] {
            cluster.post("/v1/admin/split", json!({"account": account})).ok();
            reconcile(node);
        }
        scope.spawn(|| cluster.lab.kill(NodeId(3)).unwrap());
        [1, 2, 1].into_iter().for_each(reconcile);
        cluster.lab.start(NodeId(3)).unwrap();
        reconcile(3);
        stop.store(true, Ordering::SeqCst);
    });
    let count = cluster.sql("SELECT count(*) FROM transfers");
    assert_eq!(count, paid.into_inner().to_string());
}

#[test]
fn a_cursor_and_a_copy_export_one_moment_under_load_and_through_a_failure() {
    const LEDGER: &str = "SELECT amount, id FROM entries ORDER BY timestamp, account, id";
    let cluster = Cluster::start(3);
    cluster.post("/v1/admin/split", json!({"account": 100})).ok();
    let pay = |round: u64| {
        let batch = (0..100).map(|n| transfer(&format!("{round}-{n}"), 1, 300, 1 + n));
        cluster.post("/v1/transfers/batch", json!({"transfers": batch.collect::<Vec<_>>()}));
    };
    (0..15).for_each(pay);
    let victim = cluster.node(3).process.pid.unwrap();
    let mut export = Command::new("psql");
    export.args(["-XAtqw", "--field-separator=,", "--set=ON_ERROR_STOP=1", &dsn(&cluster.node(1))]);
    for step in [
        &format!("BEGIN; DECLARE ledger CURSOR FOR {LEDGER}; SHOW tallydb.snapshot"),
        &format!(r"\! kill -9 {victim}"),
        "FETCH 1500 FROM ledger; FETCH ALL FROM ledger",
        &format!("COPY ({LEDGER}) TO STDOUT CSV"),
    ] {
        export.args(["-c", step]);
    }
    let exported = thread::scope(|scope| {
        let export = scope.spawn(|| run(&mut export));
        (15..).take_while(|_| !export.is_finished()).for_each(pay);
        export.join().unwrap().unwrap()
    });

    let (snapshot, twice) = exported.split_once('\n').unwrap();
    let books =
        cluster.sql(&format!("SET tallydb.as_of = '{snapshot}'; {LEDGER}")).replace('|', ",");
    assert!(twice == format!("{books}\n{books}"), "the exports are not the books at {snapshot}");
    let amounts = books.lines().map(|it| it.split_once(',').unwrap().0.parse::<i64>().unwrap());
    assert_eq!(amounts.sum::<i64>(), 0);
    assert!(books.lines().count() >= 3000);
}
