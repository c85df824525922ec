//! Tenants' books in a cluster that has no tokens.

use serde_json::json;
use tally_client::{AccountId, Leg, Reason, Reference, Status, Transfer, TransferId};
use tally_lab::Options;
use tally_security::Role;

use crate::{Cluster, security::Secure, transfer};

#[test]
fn a_tenants_name_and_reference_stay_taken_in_a_cluster_without_tokens() {
    let (old, place) = (Secure::start(1), tempfile::tempdir().unwrap());
    let made = old.0.run("token create shop --role app --accounts 1000-1999").unwrap();
    let (admin, shop) = (old.token(Role::Admin), made["token"].as_str().unwrap());
    let order = |id: &str| {
        let mut sent = transfer(id, 1000, 1001, 5);
        sent["reference"] = "order".into();
        sent
    };
    old.ask(1, &admin, "POST /v1/accounts", json!({"id": 1000, "allow_negative": true})).ok();
    old.ask(1, shop, "POST /v1/accounts", json!({"id": 1001, "name": "till"})).ok();
    old.ask(1, shop, "POST /v1/transfers", order("first")).ok();
    old.0.back_up(&[], place.path());
    let new = Cluster::empty(1, Options::default());
    new.command(&["restore", "--from"], place.path()).unwrap();

    let assert_taken = |id: &str| {
        assert_eq!(new.post("/v1/transfers", order(id)).expect(422)["reason"], "reference_taken");
        new.post("/v1/accounts", json!({"id": 1002, "name": "till"})).problem(409, "id_conflict");
        let legs = [Leg::new(AccountId(1000), -5), Leg::new(AccountId(1001), 5)];
        let routed = Transfer::new(TransferId::new(&format!("{id}-routed")).unwrap(), legs);
        let routed = routed.unwrap().with_reference(Reference::new("order").unwrap());
        let taken = Status::Declined { account: AccountId(1000), reason: Reason::ReferenceTaken };
        assert_eq!(new.connect().pay(&[routed])[0].status, taken);
    };
    assert_taken("restored");
    new.lab.down().unwrap();
    new.lab.up(Options::default()).unwrap();
    assert_taken("restarted");
    new.post("/v1/accounts", json!({"id": 5, "name": "till"})).ok();
}
