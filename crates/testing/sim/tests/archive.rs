//! Random runs in which history moves to an archive that fails, and proof that they can fail.

use std::thread;

use futures::future::join_all;
use tally_client::{AccountId, Cluster, Leg, Transfer, TransferId, Via};
use tally_ledger::keys;
use tally_sim::{Fault, Layout, Plan, Scene, ms};
use tally_storage::Change;
use tally_types::{
    NodeId, Position, RangeId, Request, Reshape,
    testhooks::{self, Bug},
};

#[test]
fn a_slice_of_seeds_passes_with_an_archive() {
    let run = |seed: u64| {
        let outcome = Plan::new(seed).with_archive().run();
        outcome.verdict.unwrap_or_else(|problem| panic!("seed {seed}: {problem}"));
        outcome.reached.into_keys()
    };
    let reached: Vec<_> = thread::scope(|scope| {
        let share = |first| scope.spawn(move || Vec::from_iter((first..first + 15).flat_map(run)));
        [0, 15, 30, 45].map(share).into_iter().flat_map(|it| it.join().unwrap()).collect()
    });
    for path in [
        "record found in the archive",
        "record out of reach",
        "versions read from the archive",
        "scan from an archived checkpoint",
        "catalog imported",
        "range split with a staged file",
        "ranges merged with unequal frontiers",
        "staged file withdrawn",
        "upload read back wrong",
        "ids set aside",
    ] {
        assert!(reached.contains(&path), "no run took the path: {path}");
    }
}

/// More look-ups wait for the archive than may ever wait for the engine.
#[test]
fn retries_that_wait_for_a_slow_archive_hold_up_no_new_transfer() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 2), (4, 2), (5, 2), (6, 2), (7, 2)]);
    let transfer = |number: u64| {
        let (id, from) = (TransferId::new(&format!("old-{number}")).unwrap(), 2 + number % 2 * 2);
        Transfer::new(id, [Leg::new(AccountId(from), -1), Leg::new(AccountId(from + 1), 1)])
            .unwrap()
    };
    let send_all = |scene: &Scene| {
        let client = scene.client.with_timeout(ms(10_000));
        scene.client.runtime().spawn(async move {
            let transfers = Vec::from_iter((0..3000).map(transfer));
            join_all(transfers.iter().map(|it| client.transfer(it))).await
        })
    };
    let sent = send_all(&scene);
    let first = scene.finish(sent);
    // Traffic makes the engines flush, and so compact.
    scene.keep_paying(6, 7, 400, ms(100));

    testhooks::take_reached();
    scene.machine(NodeId(2)).archive_delay = ms(3000);
    let retries = send_all(&scene);
    scene.run_for(ms(1000));
    let paid = scene.pay(6, 7, 1);
    assert!(paid.result.is_ok() && paid.took < ms(100), "{paid:?}");
    assert!(scene.finish(retries) == first && first.iter().all(Result::is_ok));
    assert!(testhooks::take_reached()["record found in the archive"] > 2500);
}

/// A busy payer's records split off from its row. A backup takes the range's word for what is archived.
#[test]
fn a_range_that_has_only_records_is_archived_when_it_says_so() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 3)]);
    let position = Position::of(keys::account(AccountId(2)));
    let change = Box::new(Reshape::Split { id: RangeId(1 << 30), pinned: true });
    let split = Request::Reshape { position, change };
    let runtime = scene.client.runtime().clone();
    scene.finish(async move { runtime.call(split, Via::RouteWithRetries).await }).unwrap();
    scene.run_for(ms(1000));
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(5000));

    assert!(scene.ask(async |client| client.raw.archived_through().await) >= paid);
    let is_record = |it: &Change| matches!(it, Change::Record(_, it) if it.timestamp == paid);
    assert!(scene.archive.history().iter().any(is_record));
}

/// Runs seeds until a check says `finding`. The same run must pass without the bug.
#[track_caller]
fn assert_caught(bug: Bug, finding: &str) {
    for mut plan in (0..50).map(|seed| Plan::new(seed).with_archive()) {
        (plan.faults, plan.bug) = (vec![Fault::FailingArchive, Fault::LeaseTransfer], Some(bug));
        if plan.run().verdict.is_err_and(|problem| problem.contains(finding)) {
            plan.bug = None;
            plan.run().verdict.unwrap();
            return;
        }
    }
    panic!("{bug:?} went unnoticed");
}

#[test]
fn an_eviction_that_forgets_ids_is_caught() {
    assert_caught(Bug::EvictionForgetsIds, "the history is wrong");
}

#[test]
fn dropping_history_whose_copy_was_not_read_back_is_caught() {
    assert_caught(Bug::UnverifiedUpload, "the history is wrong");
}
