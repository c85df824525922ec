//! From when on a plan takes commits to be lost, and which gaps it keeps.

use tally_range::Farewell;
use tally_types::{Contents, Gap, NameHash};

use super::*;

fn gap(parent: &str, intact_through: u64, resumed: Timestamp) -> Gap {
    Gap { intact_through: second(intact_through), resumed, parent: NameHash::of(parent) }
}

/// A replica that has every write up to `seconds`, as it is read from a disk.
fn stored(seconds: u64, gaps: &[Gap], lost_after: Option<u64>) -> Replayed {
    let mut state = replica(2, "az", 1, (1, seconds)).state;
    let descriptor = Arc::make_mut(&mut state.descriptor);
    (descriptor.gaps, descriptor.lost_after) = (gaps.to_vec(), lost_after.map(second));
    Replayed::proven(RangeState::decode(&state.encode()).unwrap())
}

#[test]
fn a_revival_of_format_9_is_neither_a_loss_nor_a_gap() {
    let revived = stored(90, &[gap("", 5, second(50))], Some(5));
    assert_eq!(plan(&CELL.map(|node| store(node, &[&revived]))).unwrap().lost_after(), None);
    let exposed = plan(&[store(5, &[&revived])]).unwrap();
    assert_eq!(exposed.ranges[0].lost_after, Some(second(90)));
    assert_eq!(exposed.adoption.gaps, [gap("old", 90, Timestamp::MAX)]);
}

#[test]
fn an_earlier_recovery_counts_as_verified_if_any_survivor_knows_that() {
    let missed = stored(20, &[gap("first", 5, Timestamp::MAX)], Some(5));
    let verified = gap("first", 5, second(30));
    let both = plan(&[store(4, &[&stored(90, &[verified], None)]), store(5, &[&missed])]).unwrap();
    assert_eq!(both.lost_after(), Some(second(90)));
    assert_eq!(both.adoption.gaps, [verified, gap("old", 90, Timestamp::MAX)]);
}

#[test]
fn a_plan_names_the_cut_of_an_earlier_recovery_that_was_never_verified() {
    for lost_after in [None, Some(5)] {
        let shut = stored(20, &[gap("first", 5, Timestamp::MAX)], lost_after);
        let plan = plan(&[store(5, &[&shut])]).unwrap();
        assert_eq!(plan.lost_after(), Some(second(5)));
        assert_eq!(plan.ranges[0].lost_after, Some(second(lost_after.unwrap_or(20))));
    }
}

#[test]
fn a_recovery_keeps_the_gap_of_a_restore_of_format_9() {
    let mut restored = stored(90, &[], None);
    restored.state.contents = Contents::Restored { backup: second(5), began: second(1) };
    restored.state.founded = Some(second(8));
    let gaps = |it: &Replayed| plan(&[store(5, &[it])]).unwrap().adoption.gaps;
    assert_eq!(gaps(&restored)[..1], restored.state.history("old").unwrap().gaps);

    // A recovery of format 10 left that gap out.
    let (descriptor, recovery) =
        (Arc::make_mut(&mut restored.state.descriptor), gap("first", 20, second(30)));
    (descriptor.generation, descriptor.gaps) = (1 << 33, vec![recovery]);
    assert_eq!(gaps(&restored)[..2], [gap("", 5, second(8)), recovery]);
}

fn of_format_9(seconds: u64) -> Replayed {
    let mut replica = stored(seconds, &[], None);
    replica.state.closed = Timestamp::ZERO;
    replica
}

#[test]
fn the_loss_of_a_log_with_no_closed_timestamp_is_an_estimate() {
    let range = of_format_9(90);
    assert!(plan(&[store(5, &[&range])]).unwrap().is_estimated());
    assert!(!plan(&CELL.map(|node| store(node, &[&range]))).unwrap().is_estimated());
}

#[test]
fn a_farewell_holds_for_another_log_only_if_that_lacks_nothing_which_could_commit() {
    let farewell = Farewell { generation: 1, closed: second(5), lease_end: second(50) };
    let stopped = Replayed { farewell: Some(farewell), ..replica(2, "az", 1, (1, 20)) };
    let lost_after = |ends: &[(u64, u64)]| {
        let term_ends = ends.iter().map(|&(term, index)| LogPoint { term, index }).collect();
        let best = Replayed { term_ends, ..replica(2, "az", 1, (2, 21)) };
        plan(&[store(4, &[&stopped]), store(5, &[&best])]).unwrap().ranges[0].lost_after
    };
    assert_eq!(lost_after(&[(1, 19), (2, 21)]), Some(second(21)));
    assert_eq!(lost_after(&[(1, 20), (2, 21)]), Some(second(50)));
    assert_eq!(lost_after(&[(2, 21)]), Some(second(50)));
}

#[test]
fn an_estimate_lies_before_a_commit_that_waited_as_long_as_it_could() {
    let range = of_format_9(90);
    let stamped = range.state.high - Duration::from_secs(9);
    assert!(plan(&[store(5, &[&range])]).unwrap().lost_after().unwrap() < stamped);
}

#[test]
fn no_cut_lies_before_the_books_began_unless_they_may_be_of_format_9() {
    let began = second(100);
    let mut young = of_format_9(100);
    young.state.founded = Some(began);
    let minted = |store| Inspection { founded: Some(ClusterId::of("old")), ..store };
    let exact = plan(&[minted(store(5, &[&young]))]).unwrap();
    assert_eq!((exact.lost_after(), exact.is_estimated()), (Some(began), false));
    assert_eq!(exact.ranges[0].lost_after, Some(began));
    let estimated = plan(&[store(5, &[&young])]).unwrap();
    assert!(estimated.is_estimated() && estimated.lost_after() < Some(began));

    // One survivor has missed even the first tenure, and is the source of the keys that the other lacks.
    let mut unopened = replica(2, "az", 1, (0, 0));
    (unopened.state.closed, unopened.state.high) = (Timestamp::ZERO, Timestamp::ZERO);
    let mut left = replica(2, "am", 2, (1, 200));
    left.state.founded = Some(began);
    let plan = plan(&[store(4, &[&left]), store(5, &[&unopened])].map(minted)).unwrap();
    assert_eq!((plan.lost_after(), plan.is_estimated()), (Some(began), false));
    let PlannedRange { id, span, voters, lost_after, .. } = plan.ranges[1].clone();
    unopened.state.adopt(&plan.adoption, (id, span), &voters, lost_after);
    assert_eq!(unopened.state.founded, Some(began));
}
