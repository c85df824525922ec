//! A tenant's general transactions.

use tally_client::{Ending, grpc};
use tally_server::proto::{CommitRequest, KeyValue, ScanKeysRequest, keys_client::KeysClient};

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
    let page = keys.scan(ScanKeysRequest::default()).await.unwrap().into_inner();
    let commit = CommitRequest {
        id: Some("by a gateway".into()),
        snapshot: Some(page.timestamp),
        scans: Vec::from_iter(page.scanned),
        writes: vec![KeyValue { key: "tenant/1000/order".into(), value: None }],
        ..CommitRequest::default()
    };
    assert_eq!(keys.commit(commit).await.unwrap().into_inner().status, "committed");
}
