//! What a tenant learns from the bounds of ranges.

use tally_types::{DirectoryRequest, Position, wire};

use super::*;

const SECRET: &[u8] = b"secret";
const SECRET_IN_HEX: &str = "736563726574";

#[tokio::test(flavor = "multi_thread")]
async fn no_bound_of_a_range_shows_a_tenant_anothers_key() {
    let it = Platform::start();
    let admin = it.lab.connect(&it.admin).await.unwrap();
    for key in ["secret/1", "secret/2", "tenant/1000/m", "tenant/2000/secret"] {
        admin.split_at_key(key.as_bytes()).await.unwrap();
    }
    for (token, sees) in [(&it.admin, true), (&it.apps[0], false)] {
        let client = it.lab.connect(token).await.unwrap();
        let beside = Position::of(tally_ledger::user_keys::keys::row(b"t").unwrap());
        for request in [
            Request::Directory(
                DirectoryRequest::Lookup { from: Position::first(), limit: 64 }.into(),
            ),
            Request::Directory(
                DirectoryRequest::Ranges { from: Position::first(), limit: 64 }.into(),
            ),
            RangeRequest::Describe(beside).into(),
        ] {
            let answer = client.cluster().call(request, Via::RouteWithRetries).await.unwrap();
            let shows = wire::encode(&answer).windows(SECRET.len()).any(|it| it == SECRET);
            assert_eq!(shows, sees, "{answer:?}");
        }

        let (mut cursors, mut query) = (String::new(), String::new());
        while let Some(next) =
            it.get(token, &format!("ranges?limit=1{query}")).ok()["next"].as_str()
        {
            query = format!("&cursor={next}");
            assert!(!cursors.contains(&query), "the pages go round");
            cursors += &query;
        }
        assert_eq!(cursors.contains(SECRET_IN_HEX), sees);
        let overview = it.lab.ask(1, token, "GET /console/overview", Value::Null).ok();
        assert_eq!(overview.to_string().contains(SECRET_IN_HEX), sees);

        // Its own keys lie in two ranges, each of which has a hidden bound.
        for key in ["tenant/1000/a", "tenant/1000/z"] {
            client.transact(async |txn| Ok::<_, Error>(txn.put(key, "v")?)).await.unwrap();
        }
        assert_eq!(client.begin().scan(KeyRange::default(), 100).await.unwrap().len(), 2);
    }
}
