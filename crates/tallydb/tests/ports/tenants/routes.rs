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
        assert!(!cursors.contains(SECRET_IN_HEX));
        let overview = it.lab.ask(1, token, "GET /console/overview", Value::Null).ok();
        assert_eq!(overview.to_string().contains(SECRET_IN_HEX), sees);

        // Its own keys lie in two ranges, each of which has a hidden bound.
        for key in ["tenant/1000/a", "tenant/1000/z"] {
            client.transact(async |txn| Ok::<_, Error>(txn.put(key, "v")?)).await.unwrap();
        }
        assert_eq!(client.begin().scan(KeyRange::default(), 100).await.unwrap().len(), 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_bound_of_a_range_shows_a_tenant_an_id_that_was_picked_for_anothers_name() {
    let it = Platform::start();
    let admin = it.lab.connect(&it.admin).await.unwrap();
    let mut picked = Vec::new();
    for token in [&it.apps[0], &it.apps[1], &it.admin] {
        let id = it.post(token, "accounts", json!({"name": "secret"})).ok()["id"].clone();
        admin.split(AccountId(id.as_str().unwrap().parse().unwrap())).await.unwrap();
        picked.push(id);
    }
    let monitor = it.lab.create("watch", Role::Monitor);
    for (token, sees) in [
        (&it.apps[0], [true, false, false]),
        (&it.apps[1], [false, true, false]),
        (&monitor, [true; 3]),
    ] {
        let overview = || it.lab.ask(1, token, "GET /console/overview", Value::Null).ok();
        let shown = |list: Value| {
            let ranges = list["ranges"].as_array().unwrap();
            let has = |id| ranges.iter().any(|it| [&it["start"], &it["end"]].contains(&id));
            Vec::from_iter(picked.iter().map(has))
        };
        assert_eq!(shown(it.get(token, "ranges").ok()), sees);
        eventually(|| (shown(overview()) == sees).then_some(()));
    }
    // A client that routes for itself still finds accounts on both sides of its own bound.
    let client = it.lab.connect(&it.apps[1]).await.unwrap();
    let found = client.balances(&[2000, 2999].map(AccountId), When::Now).await.unwrap().value;
    assert!(found[0].is_some() && found[1].is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_monitor_pages_through_every_range_and_sees_no_key() {
    let it = Platform::start();
    let admin = it.lab.connect(&it.admin).await.unwrap();
    let monitor = it.lab.0.run("token create watcher --role monitor").unwrap();
    let monitor = monitor["token"].as_str().unwrap();
    for key in ["secret/1", "secret/2", "secret/3"] {
        admin.split_at_key(key.as_bytes()).await.unwrap();
    }
    let page = |cursor: &str| {
        let page = it.get(monitor, &format!("ranges?limit=1&cursor={cursor}")).ok();
        (page["ranges"][0]["id"].clone(), page["next"].as_str().map(str::to_owned))
    };
    let all = it.get(monitor, "ranges").ok();
    let all = Vec::from_iter(all["ranges"].as_array().unwrap().iter().map(|it| it["id"].clone()));
    let mut cursors = vec![String::new()];
    for expected in &all {
        let (id, next) = page(cursors.last().unwrap());
        assert_eq!(id, *expected);
        cursors.extend(next);
    }
    assert_eq!(cursors.len(), all.len());
    assert!(!cursors.concat().contains(SECRET_IN_HEX), "{cursors:?}");
    let guess = wire::encode(&Position::of(tally_ledger::user_keys::keys::row(b"t").unwrap()));
    it.get(monitor, &format!("ranges?cursor={}", hex::encode(guess))).problem(400, "invalid");

    admin.merge(admin.ranges().await.unwrap().last().unwrap().id).await.unwrap();
    assert_eq!(page(cursors.last().unwrap()), (all[all.len() - 2].clone(), None));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_shows_a_tenant_the_ranges_that_the_api_does_and_no_hot_account() {
    let it = Platform::start();
    let admin = it.lab.connect(&it.admin).await.unwrap();
    for key in ["secret/1", "secret/2"] {
        admin.split_at_key(key.as_bytes()).await.unwrap();
    }
    let overview = |token| it.lab.ask(1, token, "GET /console/overview", Value::Null).ok();
    let column = |list: Value, name: &str| {
        let ranges = list["ranges"].as_array().unwrap().iter();
        Vec::from_iter(ranges.map(|range| range[name].clone()).filter(|it| !it.is_null()))
    };
    let monitor = it.lab.create("watch", Role::Monitor);
    let is_hot = || {
        it.get(&it.apps[1], "accounts/2001").ok();
        column(overview(&it.admin), "hottest").contains(&json!("2001"))
    };
    // Between two overviews that name it, those of the others would have too.
    for token in [&it.apps[0], &monitor] {
        eventually(|| {
            let (before, shown, after) = (is_hot(), overview(token), is_hot());
            assert_eq!(column(shown, "hottest"), [""; 0]);
            (before && after).then_some(())
        });
        for name in ["id", "start"] {
            assert_eq!(column(overview(token), name), column(it.get(token, "ranges").ok(), name));
        }
    }
}
