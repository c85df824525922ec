//! Random runs in which history moves to an archive that fails, and proof that they can fail.

use std::thread;

use tally_sim::{Fault, Plan};
use tally_types::testhooks::Bug;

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
    ] {
        assert!(reached.contains(&path), "no run took the path: {path}");
    }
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
