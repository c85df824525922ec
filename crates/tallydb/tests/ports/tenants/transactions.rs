//! A tenant's general transactions.

use tally_client::{Denial, Ending, Timestamp, TransactionBuilder, grpc};
use tally_server::proto::{
    self, CommitRequest, KeyValue, ScanKeysRequest, keys_client::KeysClient,
};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_beyond_a_tenants_keys_commits_unless_its_own_have_changed() {
    let it = Platform::start();
    let client = it.lab.connect(&it.apps[0]).await.unwrap();
    let admin = it.lab.connect(&it.admin).await.unwrap();
    for (range, changed, commits) in [
        (KeyRange::default(), "tenant/2000/k", true),
        (KeyRange::prefix("secret"), "secret", true),
        (KeyRange::prefix("tenant/"), "tenant/1000/k", false),
    ] {
        let transaction = client.begin();
        transaction.scan(range, 100).await.unwrap();
        transaction.put("tenant/1000/order", changed).unwrap();
        admin.transact(async |txn| Ok::<_, Error>(txn.put(changed, "v")?)).await.unwrap();
        let commit = transaction.finish(changed.as_bytes()).unwrap().unwrap();
        let ending = client.commit(&commit).await.unwrap();
        assert_eq!(matches!(ending, Ending::Committed(_)), commits, "{changed}: {ending:?}");
    }

    let (address, credentials) = (it.lab.0.node(1).grpc, it.lab.credentials(&it.apps[0]));
    let mut keys =
        KeysClient::new(grpc::channel(&address.to_string(), Some(&credentials)).await.unwrap());
    let own = KeyRange::prefix("tenant/1000/");
    let beyond = [
        (KeyRange::default(), own.clone()),
        (KeyRange::between("tenant/1000/m", "tenant/2"), own.from("tenant/1000/m".into()).unwrap()),
        (KeyRange::prefix("secret"), KeyRange::between("", "")),
    ];
    for (number, (asked, scanned)) in beyond.into_iter().enumerate() {
        let scan = ScanKeysRequest { range: Some(asked.clone().into()), ..Default::default() };
        let page = keys.scan(scan).await.unwrap().into_inner();
        assert_eq!(page.scanned, Some(scanned.into()));
        let listing = |scans: Vec<proto::KeyRange>| CommitRequest {
            id: Some(format!("by a gateway {number}")),
            snapshot: Some(page.timestamp),
            scans,
            writes: vec![KeyValue { key: "tenant/1000/order".into(), value: None }],
            ..CommitRequest::default()
        };
        // Bug 424. To cut the range would make one request two transactions.
        let refusal = keys.commit(listing(vec![asked.clone().into()])).await.unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::PermissionDenied, "{refusal}");
        assert!(refusal.message().contains("`scanned`"), "{refusal}");
        let mut by_hand = TransactionBuilder::default();
        by_hand.snapshot = Some(Timestamp(page.timestamp));
        by_hand.scanned(asked).and_then(|()| by_hand.write(b"tenant/1000/order", None)).unwrap();
        let ending = client.commit(&by_hand.finish(b"by hand").unwrap().unwrap()).await;
        assert_eq!(ending, Err(Error::Denied(Denial::Forbidden)));

        let answer = keys.commit(listing(Vec::from_iter(page.scanned.clone()))).await;
        assert_eq!(answer.unwrap().into_inner().status, "committed");
    }
}

/// Bug 424.
#[tokio::test(flavor = "multi_thread")]
async fn a_commit_gets_its_first_answer_under_the_other_kind_of_token() {
    let it = Platform::start();
    let send = async |token: &String, commit: CommitRequest| {
        let (address, credentials) = (it.lab.0.node(1).grpc, it.lab.credentials(token));
        let channel = grpc::channel(&address.to_string(), Some(&credentials)).await.unwrap();
        let answer = KeysClient::new(channel).commit(commit).await.unwrap().into_inner();
        (answer.status, answer.timestamp)
    };
    let put = |id: &str, key: &str, value: &str| CommitRequest {
        id: Some(id.into()),
        writes: vec![KeyValue { key: key.into(), value: Some(value.into()) }],
        ..CommitRequest::default()
    };
    let (admin, key) = (it.lab.connect(&it.admin).await.unwrap(), "tenant/1000/order");
    for (order, [old, new]) in
        [[&it.apps[0], &it.admin], [&it.admin, &it.apps[0]]].iter().enumerate()
    {
        for kind in ["blind", "reads", "scans", "pays"] {
            let id = format!("{kind}-{order}");
            let mut commit = put(&id, key, "open");
            commit.snapshot = Some(admin.snapshot(&KeyRange::default()).await.unwrap().0);
            match kind {
                "blind" => {}
                "reads" => commit.reads.push(key.into()),
                _ => commit.scans.push(KeyRange::prefix("tenant/1000/").into()),
            }
            if kind == "pays" {
                let sent = serde_json::from_str(&transfer(&id, 1000, 1001, 1).to_string());
                (commit.id, commit.transfer) = (None, Some(sent.unwrap()));
            }
            let first = send(old, commit.clone()).await;
            assert_eq!(first.0, "committed", "{id}");
            send(old, put(&format!("{id}-later"), key, "paid")).await;
            assert_eq!(send(new, commit.clone()).await, first, "{id}");
            commit.writes[0].value = None;
            assert_eq!(send(new, commit).await, ("duplicate".into(), first.1), "{id}");
            assert_eq!(admin.get(key.as_bytes(), When::Now).await.unwrap().value.unwrap(), b"paid");
            assert_eq!(send(&it.apps[1], put(&id, "tenant/2000/k", "v")).await.0, "committed");
        }
    }

    let rival = send(&it.admin, put("used", "house", "v")).await.1;
    for token in [&it.admin, &it.apps[0], &it.admin] {
        assert_eq!(send(token, put("used", key, "late")).await, ("duplicate".into(), rival));
    }

    // A Rust client's copy passes a gateway too, with as many keys and as long an id as there can be.
    let transaction = admin.begin();
    (0..4096).for_each(|number| transaction.put(format!("tenant/1000/{number}"), "v").unwrap());
    let commit = transaction.finish(&[0xff; 128]).unwrap().unwrap();
    let first = admin.commit(&commit).await.unwrap();
    assert!(matches!(first, Ending::Committed(_)), "{first:?}");
    assert_eq!(it.lab.connect(&it.apps[0]).await.unwrap().commit(&commit).await, Ok(first));
    it.lab.0.run("range verify --transactions").unwrap();
}
