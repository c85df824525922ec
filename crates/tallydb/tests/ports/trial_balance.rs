//! Trial balances, against a model of the books.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tally_server::proto::{AuditRequest, ledger_client::LedgerClient};

use crate::{Cluster, cards::with, transfer};

/// More than a page of a scan, and than are ever looked up in books of so few ranges.
const WALLETS: u64 = 20_000;
const DAYS: [&str; 3] = ["2024-01-31", "2024-02-29", "2200-01-01"];

fn name_of(account: u64) -> Option<String> {
    match account % 1000 {
        _ if account < 1000 => None,
        0 => Some(format!("shop/{}/{account}", account / 1000 % 2)),
        1 => Some(format!("fees{}", account / 1000)),
        2 => None,
        _ => Some(format!("wallet/{}/{account}", account % 3)),
    }
}

/// Each entry's account, amount and date. One that has none counts today, which lies between the last two days.
struct Model(Vec<(u64, i64, &'static str)>);

impl Model {
    fn groups(&self, prefix: Option<&str>, depth: usize, through: &str) -> Value {
        let mut balances = BTreeMap::from_iter(
            [1, 2, 300].into_iter().chain(1000..1000 + WALLETS).map(|id| (id, 0)),
        );
        for (account, amount, _) in self.0.iter().filter(|it| it.2 <= through) {
            *balances.get_mut(account).unwrap() += amount;
        }
        let mut classes = BTreeMap::<_, (u64, i64)>::new();
        for (account, balance) in balances {
            let name = name_of(account);
            if prefix.is_none_or(|prefix| name.as_ref().is_some_and(|it| it.starts_with(prefix))) {
                let class =
                    name.map(|name| String::from_iter(name.split_inclusive('/').take(depth)));
                let sums = classes.entry((class.is_none(), class)).or_default();
                *sums = (sums.0 + 1, sums.1 + balance);
            }
        }
        let group = |((_, prefix), (accounts, total)): ((bool, Option<String>), (u64, i64))| json!({"prefix": prefix, "accounts": accounts, "totals": {"USD": total.to_string()}});
        classes.into_iter().map(group).collect()
    }
}

impl Cluster {
    /// Sends a batch again until every item has its answer.
    fn send_all(&self, kind: &str, items: &[Value]) {
        for some in items.chunks(1000) {
            crate::eventually(|| {
                let answer = self.post(&format!("/v1/{kind}/batch"), json!({kind: some})).ok();
                let mut results = answer["results"].as_array().unwrap().iter();
                results.all(|it| it.get("code").is_none()).then_some(())
            });
        }
    }
}

#[test]
fn each_class_has_the_sum_of_its_accounts_at_any_moment_and_through_any_day() {
    let cluster = Cluster::start(1);
    let ids = 1000..1000 + WALLETS;
    cluster.send_all(
        "accounts",
        &Vec::from_iter(ids.clone().map(|id| json!({"id": id, "name": name_of(id)}))),
    );
    cluster.post("/v1/admin/split", json!({"account": 12_345})).ok();
    let (mut model, mut payments) =
        (Model(vec![(1, -1000, "2100"), (2, 1000, "2100")]), Vec::new());
    for (number, account) in ids.filter(|id| id % 1000 < 9).flat_map(|id| [id; 3]).enumerate() {
        let (amount, date) = (1 + number as i64, DAYS.get(number % 4));
        payments.push(with(
            transfer(&number.to_string(), 1, account, amount),
            json!({"effective_at": date}),
        ));
        model.0.extend(
            [(1, -amount), (account, amount)].map(|(id, n)| (id, n, *date.unwrap_or(&"2100"))),
        );
    }
    cluster.send_all("transfers", &payments);
    let at = cluster.post("/v1/audits", json!({})).ok()["timestamp"].take();
    cluster
        .post(
            "/v1/transfers",
            with(transfer("later", 1, 1003, 7), json!({"effective_at": DAYS[0]})),
        )
        .ok();
    cluster.post("/v1/accounts", json!({"name": "wallet/0/later"})).ok();

    for through in [None, Some("2024-01-30"), Some(DAYS[1]), Some("2199-12-31"), Some(DAYS[2])] {
        for (prefix, depth) in
            [(None, 1), (Some(""), 2), (Some("wallet/1"), 2), (Some("shop/"), 2), (Some("none"), 1)]
        {
            let query = json!({"at": at, "prefix": prefix, "effective_through": through});
            let mut audit = cluster
                .post("/v1/audits", with(query.clone(), json!({"group_by_depth": depth})))
                .ok();
            assert_eq!(
                audit["groups"],
                model.groups(prefix, depth, through.unwrap_or("9999")),
                "{query}"
            );
            audit["groups"] = json!([]);
            assert_eq!(audit, cluster.post("/v1/audits", query).ok());
        }
    }

    let printed = cluster.run(&format!(
        "audit --at {} --group-by-depth 1 --prefix w --effective-through {}",
        at.as_str().unwrap(),
        DAYS[0]
    ));
    assert_eq!(printed.unwrap()["groups"], model.groups(Some("w"), 1, DAYS[0]));
    let request = AuditRequest { group_by_depth: Some(1), ..AuditRequest::default() };
    let groups = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let mut ledger =
            LedgerClient::connect(format!("http://{}", cluster.node(1).grpc)).await.unwrap();
        ledger.run_audit(request).await.unwrap().into_inner().groups
    });
    assert_eq!(
        json!(groups),
        cluster.post("/v1/audits", json!({"group_by_depth": 1})).ok()["groups"]
    );
    for depth in [0, 3, 129] {
        assert_eq!(
            cluster.invalid_field("audits", json!({"group_by_depth": depth})),
            "group_by_depth"
        );
    }
}
