//! Which reason a decline gives, that it is true at its timestamp, and that it never changes.

mod endings;
mod ranks;
mod sweeps;

use tally_client::{AccountId, Change, Leg, Reason, Receipt, Status, Transfer};
use tally_sim::Scene;
use tally_workload::recorder::AccountOp;

use crate::cards::{id, run};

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
