//! Orders that are sent again.

use std::thread;

use serde_json::json;
use tally_client::{Error, NodeId};
use tally_security::Role;

use crate::{Cluster, security::Secure};

#[test]
fn a_command_that_is_run_again_with_its_id_changes_nothing_even_after_a_restart() {
    let Secure(cluster) = &Secure::start(1);
    let run = |command| cluster.run(command);
    run("token create till --role app --id a").unwrap();
    run("token revoke till --id b").unwrap();
    assert!(run("token revoke till --id c").is_err());
    run("node decommission 1 --id a").unwrap();
    run("node recommission 1").unwrap();
    cluster.lab.kill(NodeId(1)).unwrap();
    cluster.lab.start(NodeId(1)).unwrap();

    assert_eq!(run("node decommission 1 --id a").unwrap()["nodes"][0]["obstacle"], json!(null));
    assert!(run("token create till --role app --id a").is_err());
    run("token create till --role auditor").unwrap();
    assert_eq!(run("token revoke till --id b").unwrap()["role"], "app");
    assert!(run("token revoke till --id c").is_err());
    assert_eq!(run("token revoke till").unwrap()["role"], "auditor");
    run("range verify --transactions").unwrap();
    assert_eq!(run("node decommission 1").unwrap()["nodes"][0]["state"], "leaving");
}

#[test]
fn copies_of_an_order_that_race_through_several_nodes_make_one_token() {
    let secure = Secure::start(3);
    let admin = secure.token(Role::Admin);
    let create_and_revoke = |node| {
        let order = json!({"name": "till", "role": "app", "id": "a"});
        let status = secure.ask(node, &admin, "POST /v1/admin/tokens", order).status;
        let order = json!({"name": "till", "id": format!("through {node}")});
        secure.ask(node, &admin, "POST /v1/admin/tokens/revoke", order);
        status
    };
    let mut statuses = thread::scope(|scope| {
        [1, 2, 3]
            .map(|node| scope.spawn(move || create_and_revoke(node)))
            .map(|it| it.join().unwrap())
    });
    statuses.sort();
    assert_eq!(statuses, [200, 409, 409]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rust_client_does_not_repeat_an_order_that_has_been_undone() {
    let cluster = Cluster::start(1);
    let client = tally_client::Client::connect([cluster.node(1).grpc.to_string()]).await.unwrap();
    client.decommission(NodeId(1)).await.unwrap();
    client.recommission(NodeId(1)).await.unwrap();
    let again = client.decommission(NodeId(1)).await;
    assert!(matches!(again, Err(Error::Invalid(invalid)) if invalid.field == "id"));
    assert_eq!(client.nodes().await.unwrap()[0].duty, tally_client::Duty::Serve);
}

#[test]
fn an_order_on_a_range_that_is_sent_again_after_its_opposite_changes_nothing() {
    let cluster = Cluster::start(3);
    let range = || cluster.get("/v1/ranges?account=200").ok()["ranges"][0].take();
    let split = json!({"account": 200, "id": "a"});
    cluster.post("/v1/admin/split", split.clone()).ok();
    let merge = format!("range merge {} --id b", range()["id"]);
    cluster.run(&merge).unwrap();
    let lease = |to, id| json!({"range": range()["id"], "to": to, "id": id});
    cluster.post("/v1/admin/lease", lease(2, "c")).ok();
    cluster.post("/v1/admin/lease", lease(3, "d")).ok();

    cluster.run(&merge).unwrap();
    cluster.post("/v1/admin/split", split).ok();
    cluster.post("/v1/admin/lease", lease(2, "c")).ok();
    assert_eq!((&range()["start"], &range()["leader"]), (&json!("0"), &json!(3)));
    for id in ["a", ""] {
        assert_eq!(cluster.post("/v1/admin/lease", lease(1, id)).problem(400, "invalid"), "id");
    }
}

#[test]
fn a_drain_that_is_sent_again_after_a_restart_changes_nothing() {
    let cluster = Cluster::start(3);
    cluster.run("node drain 2 --id a").unwrap();
    cluster.lab.kill(NodeId(2)).unwrap();
    cluster.lab.start(NodeId(2)).unwrap();
    crate::eventually(|| cluster.run("node drain 2 --id a").ok());
    cluster.post("/v1/admin/lease", json!({"range": 2, "to": 2})).ok();
}
