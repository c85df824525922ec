//! Which reason a decline gives, that it is true at its timestamp, and that it never changes.

mod batches;
mod endings;
mod ranks;
mod sweeps;

use tally_client::{AccountId, AtomicBatch, Change, Leg, Reason, Receipt, Status, Transfer};
use tally_sim::Scene;
use tally_types::Timestamp;
use tally_workload::recorder::AccountOp;

use crate::cards::{id, run};

const TOO_MUCH: i64 = 2 * Scene::FUNDS;

/// The place and the reason of the transfer that a batch's decline blames, and its timestamp.
fn blamed(scene: &mut Scene, transfers: Vec<Transfer>) -> ((usize, Reason), Timestamp) {
    let batch = AtomicBatch::new(transfers).unwrap();
    let receipts = scene.ask(async move |client| client.raw.transfer_atomically(&batch).await);
    let reasons = receipts.iter().map(|receipt| reason(*receipt).unwrap()).enumerate();
    let blamed = Vec::from_iter(reasons.filter(|(_, reason)| *reason != Reason::BatchDeclined));
    assert_eq!(blamed.len(), 1);
    (blamed[0], receipts[0].timestamp)
}

fn among(name: &str, legs: &[(u64, i64)]) -> Transfer {
    let legs = legs.iter().map(|&(account, amount)| Leg::new(AccountId(account), amount));
    Transfer::new(id(name), legs).unwrap()
}

fn freeze(scene: &mut Scene, account: u64) {
    let frozen = run(scene, AccountOp::Change(AccountId(account), id("freeze"), Change::Freeze));
    assert_eq!(frozen.status, Status::Committed);
}

fn reason(receipt: Receipt) -> Option<Reason> {
    match receipt.status {
        Status::Committed => None,
        Status::Declined { reason, .. } => Some(reason),
    }
}
