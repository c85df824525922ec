//! Plans of stores that have an earlier plan already (bug 438).

use super::*;

fn untouched(node: u16, index: u64) -> Inspection {
    store(node, &[&replica(2, "az", 1, (1, index))])
}

/// The store of a holder, once it has been given to the cluster `id` that is planned from `stores`.
fn given(node: u16, id: u64, stores: &[Inspection]) -> Inspection {
    let Plan { adoption, basis, .. } = plan(stores).unwrap();
    let adopted =
        replica(2, "az", adoption.generation, (adoption.start.term, adoption.start.index));
    let earlier_plan = Some(EarlierPlan { cluster: ClusterId(id), basis });
    Inspection { founded: None, earlier_plan, ..store(node, &[&adopted]) }
}

#[track_caller]
fn assert_refused(stores: &[Inspection]) {
    assert!(matches!(plan(stores), Err(Refusal::EarlierPlans { .. })));
}

#[test]
fn a_store_with_a_plan_goes_only_with_logs_that_the_plan_saw() {
    let five = given(5, 11, &[untouched(4, 6), untouched(5, 7)]);
    assert_ranges(&[untouched(3, 7), untouched(4, 6), five.clone()], &[(2, "az", &[5])]);
    let later_term = store(4, &[&replica(2, "az", 1, (2, 6))]);
    let split_off = store(4, &[&replica(3, "mz", 2, (1, 1))]);
    for other in [untouched(4, 8), later_term, split_off] {
        assert_refused(&[other, five.clone()]);
    }
    let refusal = plan(&[untouched(1, 8), untouched(2, 8), five]).unwrap_err().to_string();
    assert!(refusal.contains("One plan is on 5. No plan is on 1,2."), "{refusal}");
}

#[test]
fn two_plans_go_together_only_if_one_was_made_from_the_other() {
    let [four, five] = [(4, 11), (5, 12)].map(|(node, id)| given(node, id, &[untouched(node, 7)]));
    assert_refused(&[four, five.clone()]);
    let again = given(4, 13, &[untouched(4, 7), five.clone()]);
    assert_ranges(&[untouched(3, 7), again.clone(), five.clone()], &[(2, "az", &[4])]);
    assert_refused(&[untouched(3, 8), again, five]);
}

#[test]
fn a_plan_whose_basis_is_unknown_goes_only_with_itself() {
    let [four, five] = [4, 5].map(|node| {
        let earlier_plan = Some(EarlierPlan { cluster: ClusterId(11), basis: Basis::default() });
        Inspection { earlier_plan, ..given(node, 11, &[untouched(node, 7)]) }
    });
    assert_ranges(&[four, five.clone()], &[(2, "az", &[4, 5])]);
    assert_refused(&[untouched(4, 7), five]);
}

/// A replica as the next inspection finds it, once a plan has passed it over.
fn passed_over(replica: Replayed) -> Replayed {
    Replayed::stored(RangeState::decode(&replica.outdated().encode()).unwrap())
}

/// The same, if an earlier release applied that plan.
fn passed_over_earlier(replica: Replayed) -> Replayed {
    passed_over(Replayed { has_lost_proofs: true, ..replica })
}

/// The halves of a split that is not known to have committed.
fn halves() -> [Replayed; 2] {
    let before = replica(2, "az", 1, (1, 6));
    let halves = [replica(2, "am", 2, (1, 7)), replica(3, "mz", 2, (1, 1))];
    halves.map(|mut half| {
        half.state.high = second(8);
        unproven(half, &[&before])
    })
}

#[test]
fn a_split_that_never_committed_is_not_proven_by_an_earlier_plan() {
    let (mut halves, others) = (halves(), store(2, &[&replica(2, "az", 1, (2, 30))]));
    let mut one = store(1, &halves.each_ref());
    for id in [11, 12] {
        let Plan { basis, .. } = assert_ranges(&[one, others.clone()], &[(2, "az", &[2])]);
        halves = halves.map(passed_over);
        let earlier_plan = Some(EarlierPlan { cluster: ClusterId(id), basis });
        one = Inspection { founded: None, earlier_plan, ..store(1, &halves.each_ref()) };
    }
    assert_ranges(&[one, others], &[(2, "az", &[2])]);
}

#[test]
fn replicas_that_were_all_passed_over_rank_as_before_with_no_basis() {
    let one = store(1, &halves().map(passed_over).each_ref());
    let five = |end| store(5, &[&passed_over(replica(2, "az", 1, end))]);
    assert_ranges(&[one.clone(), five((2, 30))], &[(2, "az", &[5])]);
    // They do not simply rank last, since they may have commits that no other has.
    assert_ranges(&[one, five((1, 5))], &[(2, "am", &[1]), (3, "mz", &[1])]);
}

#[test]
fn a_replica_with_no_proofs_is_not_preferred_to_one_of_another_range() {
    let one = store(1, &halves().map(passed_over_earlier).each_ref());
    let five = |end| store(5, &[&passed_over_earlier(replica(2, "az", 1, end))]);
    let refusal = |five| plan(&[one.clone(), five]).unwrap_err().to_string();
    let [behind, ahead] = [(1, 5), (2, 30)].map(five).map(refusal);
    assert!(ahead.starts_with("range 3 on node 1 and range 2 on node 5"), "{ahead}");
    assert!(ahead.contains("leave node 1 out") && behind.contains("leave node 5 out"), "{behind}");

    assert_ranges(std::slice::from_ref(&one), &[(2, "am", &[1]), (3, "mz", &[1])]);
    let shows_the_split = store(4, &[&replica(3, "mz", 2, (2, 9))]);
    assert_ranges(
        &[one.clone(), shows_the_split, five((1, 5))],
        &[(2, "am", &[1]), (3, "mz", &[4])],
    );
    let adopted = store(4, &[&replica(2, "az", 1 << 32, (1 << 32, 31))]);
    assert_ranges(&[one, adopted, five((2, 30))], &[(2, "az", &[4])]);
}
