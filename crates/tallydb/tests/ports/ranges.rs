//! The list of ranges, a page at a time.

use serde_json::{Value, json};

use crate::Cluster;

fn ids(page: &Value) -> Vec<Value> {
    page["ranges"].as_array().unwrap().iter().map(|range| range["id"].clone()).collect()
}

#[test]
fn the_pages_of_ranges_add_up_to_the_whole_list() {
    let cluster = Cluster::start(1);
    for account in 1..=4 {
        cluster.post("/v1/admin/split", json!({"account": 100 * account})).ok();
    }
    let all = cluster.get("/v1/ranges").ok();
    assert_eq!((ids(&all).len(), &all["next"]), (6, &Value::Null));
    for (limit, pages) in [(1, 6), (3, 2), (4, 2), (6, 1)] {
        let (mut listed, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(next) = cursor {
            let page = cluster.get(&format!("/v1/ranges?limit={limit}&cursor={next}")).ok();
            listed.push(ids(&page));
            cursor = page["next"].as_str().map(str::to_owned);
        }
        assert_eq!((listed.len(), listed.concat()), (pages, ids(&all)));
    }
    for query in ["limit=0", "limit=10001", "cursor=xy", "cursor=ff", "account=1&limit=1"] {
        cluster.get(&format!("/v1/ranges?{query}")).problem(400, "invalid");
    }
}
