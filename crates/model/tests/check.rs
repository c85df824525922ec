//! Checks the models in every state, and that each of their flaws is caught.
//!
//! Run with `--nocapture` to see how many states there are, and the steps that expose each flaw.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};
use tally_model::{
    commit::{self, Commit},
    lease::{self, Leases},
};

const LEASES: Leases = Leases { terms: 2, restarts: 1, flaw: None };
const COMMIT: Commit =
    Commit { payee_apart: true, attempts: 2, failures: 1, splits: 1, reads: true, flaw: None };

trait Checkable:
    Model<State: Debug + Hash + Send + Sync + Clone + PartialEq, Action: Debug + Clone + PartialEq>
    + Debug
    + Copy
    + Send
    + Sync
    + 'static
{
    /// Every property holds, and every rare state is reached.
    fn holds(self) {
        let checker = self.checker().threads(4).spawn_dfs().join();
        println!("{self:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }

    fn breaks(self, property: &'static str) {
        let found = HasDiscoveries::AnyOf([property].into());
        let checker = self.checker().finish_when(found).spawn_bfs().join();
        let steps = checker.assert_any_discovery(property).into_actions();
        println!("{self:?} breaks \"{property}\" by {steps:?}");
    }
}

impl Checkable for Leases {}
impl Checkable for Commit {}

#[test]
fn leases_never_overlap() {
    LEASES.holds();
    Leases { terms: 3, restarts: 0, ..LEASES }.holds();
}

#[test]
fn leases_overlap_unless_the_successor_waits_until_it_is_certain() {
    Leases { flaw: Some(lease::Flaw::NoWait), ..LEASES }.breaks(lease::DISJOINT);
    Leases { flaw: Some(lease::Flaw::WaitsOnLatest), ..LEASES }.breaks(lease::DISJOINT);
}

#[test]
fn leases_overlap_if_a_restart_forgets_promises() {
    Leases { flaw: Some(lease::Flaw::ForgetsPromises), ..LEASES }.breaks(lease::DISJOINT);
}

#[test]
fn a_successor_starts_too_low_if_its_predecessor_served_on_the_wrong_end_of_its_clock() {
    Leases { flaw: Some(lease::Flaw::ServesOnEarliest), ..LEASES }.breaks(lease::ABOVE);
}

#[test]
fn a_transfer_survives_failures_while_its_keys_come_apart() {
    for payee_apart in [false, true] {
        Commit { payee_apart, attempts: 1, failures: 2, splits: 2, ..COMMIT }.holds();
    }
}

#[test]
fn a_transfer_and_its_retry_survive_the_failure_of_their_recovery() {
    Commit { failures: 3, splits: 0, ..COMMIT }.holds();
}

#[test]
#[ignore = "takes minutes without --release"]
fn everything_at_once() {
    Leases { terms: 3, ..LEASES }.holds();
    for payee_apart in [false, true] {
        Commit { payee_apart, ..COMMIT }.holds();
    }
}

#[test]
fn without_the_fence_an_acknowledged_commit_is_lost() {
    Commit { flaw: Some(commit::Flaw::NoFence), ..COMMIT }.breaks(commit::ACKNOWLEDGED);
}

#[test]
fn a_late_copy_that_is_kept_pays_twice() {
    Commit { flaw: Some(commit::Flaw::KeepsLateCopies), ..COMMIT }.breaks(commit::EXACTLY_ONCE);
}

#[test]
fn a_row_that_settles_before_the_record_is_durable_can_be_the_only_one() {
    Commit { flaw: Some(commit::Flaw::ResolvesEarly), ..COMMIT }.breaks(commit::ATOMIC);
}

#[test]
fn a_forgotten_floor_lets_a_commit_slip_under_a_read() {
    Commit { flaw: Some(commit::Flaw::ForgetsFloor), ..COMMIT }.breaks(commit::READS_HOLD);
}
