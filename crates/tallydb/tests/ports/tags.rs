//! Tags, audits by prefix, and SQL's use of the indexes.

use super::*;

pub fn tagged(id: &str, from: u64, to: u64, tags: &[&str]) -> Value {
    let mut sent = transfer(id, from, to, 10);
    sent["tags"] = json!(tags);
    sent
}

pub fn ids(list: &Value) -> Vec<String> {
    list.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
}

/// What has the tag `x` in [`Cluster::with_tags`], newest first.
const WITH_X: [&str; 7] = ["hold", "part", "ordered-2", "ordered-1", "atomic-2", "atomic-1", "one"];

impl Cluster {
    /// Uses tags in every way that money can move.
    fn with_tags(self) -> Self {
        for (id, name) in [(10, "shop/a"), (11, "shop/b"), (12, "shopper")] {
            self.post("/v1/accounts", json!({"id": id, "name": name, "metadata": id})).ok();
        }
        let referring = |mut sent: Value, reference: &str| {
            sent["reference"] = reference.into();
            sent
        };
        self.post("/v1/transfers", referring(tagged("one", 2, 10, &["y", "x"]), "r")).ok();
        self.post("/v1/transfers", referring(tagged("declined", 2, 10, &["x"]), "r")).expect(422);
        for mode in ["atomic", "ordered"] {
            let item = |number, tags| tagged(&format!("{mode}-{number}"), 2, 11, tags);
            let transfers = [item(0, &["xx"][..]), item(1, &["x"]), item(2, &["x", "y"])];
            self.post("/v1/transfers/batch", json!({"mode": mode, "transfers": transfers})).ok();
        }
        for id in ["voided", "hold"] {
            let mut hold = referring(tagged(id, 2, 12, &["x"]), id);
            hold["expires_in_ms"] = 600_000.into();
            self.post("/v1/holds", hold).ok();
        }
        self.post("/v1/accounts/2/holds/voided/void", json!({})).ok();
        let capture = "/v1/accounts/2/holds/hold/capture";
        self.post(capture, json!({"id": "part", "amount": 3, "final": false})).ok();
        self.post(capture, json!({})).ok();
        self
    }

    fn all_tagged(&self, kind: &str, tag: &str, limit: u32) -> Vec<String> {
        let (mut all, mut cursor) = (Vec::new(), String::new());
        loop {
            let page =
                self.get(&format!("/v1/{kind}?tag={tag}&limit={limit}&cursor={cursor}")).ok();
            all.extend(ids(&page[kind]));
            let Some(next) = page["next"].as_str() else { return all };
            cursor = next.into();
        }
    }

    fn assert_indexes(&self) {
        for limit in [1, 3, 100] {
            assert_eq!(self.all_tagged("transfers", "x", limit), WITH_X);
            assert_eq!(self.all_tagged("transfers", "y", limit), ["ordered-2", "atomic-2", "one"]);
            assert_eq!(self.all_tagged("holds", "x", limit), ["hold", "voided"]);
        }
        let audit = self.post("/v1/audits", json!({"prefix": "shop/"})).ok();
        assert_eq!((&audit["accounts"], &audit["totals"]), (&json!(2), &json!({"USD": "70"})));
        assert_eq!(self.get("/v1/accounts?name=shopper").ok()["metadata"], 12);
    }
}

#[test]
fn a_tag_lists_what_committed_with_it_and_bad_tags_name_their_field() {
    let cluster = Cluster::start(1).with_tags();
    cluster.post("/v1/transfers", tagged("ordered-0", 2, 11, &["x"])).ok();
    cluster.assert_indexes();
    assert_eq!(cluster.get("/v1/transfers?tag=z").ok(), json!({"transfers": [], "next": null}));
    assert_eq!(cluster.get("/v1/transfers?tag=y&limit=3").ok()["next"], Value::Null);
    assert_eq!(cluster.get("/v1/transfers?reference=r").ok()["tags"], json!(["y", "x"]));
    let fed = cluster.get("/v1/changes").ok()["changes"].take();
    let has_x = |it: &&Value| it["tags"].as_array().is_some_and(|all| all.contains(&json!("x")));
    let fed =
        fed.as_array().unwrap().iter().rev().filter(has_x).filter(|it| it["kind"] == "transfer");
    assert_eq!(ids(&fed.cloned().collect()), WITH_X);

    let nine = ["1", "2", "3", "4", "5", "6", "7", "8", "9"];
    for (tags, field) in
        [(&nine[..], "tags"), (&["a", ""], "tags[1]"), (&["a", "b", "a"], "tags[2]")]
    {
        let answer = cluster.post("/v1/transfers", tagged("bad", 2, 10, tags));
        assert_eq!(answer.problem(400, "invalid"), field);
    }
    for (query, field) in
        [("tag=", "tag"), ("tag=x&reference=r", "reference"), ("tag=x&cursor=7", "cursor")]
    {
        assert_eq!(cluster.get(&format!("/v1/transfers?{query}")).problem(400, "invalid"), field);
    }
}

#[test]
fn names_and_tags_survive_a_backup() {
    let (source, folder) = (Cluster::start(1).with_tags(), tempfile::tempdir().unwrap());
    source.run(&format!("backup --to {}", folder.path().display())).unwrap();
    let restored = Cluster::empty(1, Options::default());
    restored.get("/v1/accounts?name=shopper").problem(404, "not_found");
    restored.run(&format!("restore --from {}", folder.path().display())).unwrap();
    restored.assert_indexes();
    restored.post("/v1/accounts", json!({"id": 13, "name": "shopper"})).problem(409, "id_conflict");
    restored.post("/v1/transfers", tagged("later", 2, 10, &["xx"])).ok();
    assert_eq!(restored.all_tagged("transfers", "xx", 2), ["later", "ordered-0", "atomic-0"]);
    restored.run("range verify --transactions").unwrap();
}

#[cfg(feature = "sql")]
#[test]
fn sql_finds_the_same_by_an_index_as_by_a_scan() {
    let cluster = Cluster::start(1).with_tags();
    let earlier = cluster.get("/v1/accounts/2/transfers/part").ok()["timestamp"].take();
    for (table, column, test, rows) in [
        ("accounts", "name", "= 'shopper'", 1),
        ("accounts", "name", "IN ('shop/a', 'shop/b', 'shop', '')", 2),
        ("accounts", "name", "LIKE 'shop_b%'", 1),
        ("transfers", "reference", "= 'r'", 2),
        ("transfers", "reference", "IN ('r', 'hold', 'voided') AND status = 'committed'", 2),
        ("tagged_transfers", "tag", "IN ('x', 'y', '')", 10),
        ("tagged_holds", "tag", "= 'x'", 2),
    ] {
        let [indexed, scanned] =
            [column.into(), format!("lower({column})")].map(|value: String| {
                format!("SELECT * FROM {table} WHERE {value} {test} ORDER BY id, {column}")
            });
        assert_eq!(cluster.sql(&indexed).lines().count(), rows, "{indexed}");
        for setting in
            [String::new(), format!("SET tallydb.as_of = '{}';", earlier.as_str().unwrap())]
        {
            assert_eq!(
                cluster.sql(&format!("{setting}{indexed}")),
                cluster.sql(&format!("{setting}{scanned}"))
            );
        }
    }
}

#[cfg(feature = "sql")]
#[test]
fn a_list_in_sql_reads_only_the_rows_that_it_names() {
    let cluster = Cluster::start(1).with_tags();
    for rows in [
        "accounts WHERE name IN ('shop/a', 'shopper', 'nobody')",
        "accounts WHERE name = ANY(ARRAY['shop/a', NULL, 'shopper', 'shop/a'])",
        "accounts WHERE name = 'shop/a' OR name = 'shopper' OR name = 'nobody'",
        "accounts WHERE id IN (10, NULL, 12)",
        "transfers WHERE reference IN ('r', 'hold') AND status = 'committed'",
        "tagged_transfers WHERE tag IN ('xx', NULL)",
    ] {
        // The filter passes two rows, and is given no others.
        let plan = cluster.sql(&format!("EXPLAIN ANALYZE SELECT * FROM {rows}"));
        assert!(plan.contains("(2/2)"), "{rows}: {plan}");
    }
}
