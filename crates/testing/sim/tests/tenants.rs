//! A tenant and an unconfined caller race for a name or a reference.

use std::{cell::Cell, time::Duration};

use tally_client::{
    AccountId, AccountSpec, AtomicBatch, Cluster, Hold, Leg, Reason, Reference, Status, Transfer,
    TransferId, Via, call_for,
};
use tally_ledger::{Opening, Sequence, Sequenced};
use tally_sim::{Layout, Scene, SimClient};
use tally_types::{Failure, Request, Response};

/// The tenant has Alice and Bob.
const SPAN: &str = "10-29";
const ALICE: u64 = 10;
const BOB: u64 = 20;
const STRANGER: u64 = 30;

const TAKEN: Status =
    Status::Declined { account: AccountId(ALICE), reason: Reason::ReferenceTaken };

fn scene() -> Scene {
    Scene::new(&Layout::plain(3), &[(ALICE, 2), (BOB, 3), (STRANGER, 1)])
}

fn payment(id: &str, from: u64, reference: &str) -> Transfer {
    let legs = [Leg::new(AccountId(from), -1), Leg::new(AccountId(BOB), 1)];
    let transfer = Transfer::new(TransferId::new(id).unwrap(), legs).unwrap();
    transfer.with_reference(Reference::new(reference).unwrap())
}

/// Commits a rival's request just ahead of the first write that passes through.
struct Overtaken(SimClient, Cell<Option<Request>>);

impl Cluster for Overtaken {
    async fn call(&self, request: Request, via: Via) -> Result<Response, Failure> {
        if request.may_write()
            && let Some(rival) = self.1.take()
        {
            self.0.call(rival, via).await?;
        }
        self.0.call(request, via).await
    }
}

/// The answer to the tenant's `own` request, which an unconfined `rival` overtakes at the last moment.
fn overtaken(scene: &mut Scene, own: Request, rival: Request) -> Response {
    let cluster = Overtaken(scene.client.runtime().clone(), Some(rival).into());
    let tenant = SPAN.parse().unwrap();
    scene.finish(async move { call_for(tenant, &cluster, own, Via::Route).await }).unwrap()
}

#[test]
fn a_reference_that_was_just_taken_stops_a_tenant_only_within_its_span() {
    for (rival, status) in [(ALICE, TAKEN), (STRANGER, Status::Committed)] {
        let mut scene = scene();
        let own = |reference: &str| payment(&format!("own-{reference}"), ALICE, reference);
        let mut race = |request, reference| {
            overtaken(&mut scene, request, payment(reference, rival, reference).request())
        };
        for (transfer, reference) in [(own("a"), "a"), (own("b").up_to().unwrap(), "b")] {
            let receipt = transfer.receipt(race(transfer.request(), reference));
            assert_eq!(receipt.unwrap().status, status);
        }

        let hold = Hold::new(own("c"), Duration::from_secs(60)).unwrap();
        assert_eq!(hold.placed(race(hold.request(), "c")).unwrap().receipt.status, status);

        let batch = AtomicBatch::new(vec![own("d"), own("e")]).unwrap();
        assert_eq!(own("d").receipt(race(batch.request(), "d")).unwrap().status, status);

        let transfers = [own("f"), own("g")];
        let sequence = Sequence::longest(&transfers).unwrap();
        match sequence.outcome(&race(sequence.request(), "g")).unwrap() {
            Sequenced::Committed(_) => assert_eq!(status, Status::Committed),
            stopped => assert_eq!(stopped, Sequenced::StoppedAt(1, Some(status))),
        }
    }
}

#[test]
fn a_name_that_was_just_taken_stops_a_tenant_only_within_its_span() {
    let mut scene = scene();
    for (rival, is_free) in [(ALICE + 1, false), (STRANGER + 1, true)] {
        let spec = AccountSpec::named(format!("name-{rival}").parse().unwrap());
        let own = spec.opening(AccountId(BOB + 1), Some(AccountId(ALICE))).request(rival);
        let answer = overtaken(&mut scene, own, spec.opening(AccountId(rival), None).request(0));
        assert_eq!(Opening::created_at(answer).unwrap().is_some(), is_free);
    }
}
