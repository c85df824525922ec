use tally_types::Contents;

use super::*;

fn holding(contents: Contents, mut replica: Replayed) -> Replayed {
    replica.state.contents = contents;
    replica
}

/// Bugs 1240 and 1242.
#[test]
fn no_range_is_taken_from_a_replica_that_missed_the_end_of_a_restore() {
    let restored = Contents::Restored { backup: second(5), began: second(1) };
    let left = holding(restored, replica(2, "am", 2, (1, 200)));
    let loading = |layer| Contents::Loading { layer, backup: second(5), chain: 7 };
    let refusal = Refusal::BeforeRestore { node: NodeId(5), range: RangeId(2) };
    for contents in [Contents::Blank, loading(0), loading(1), restored] {
        let old = holding(contents, replica(2, "az", 1, (1, 100)));
        let found = plan(&[store(4, &[&left]), store(5, &[&old])]).err();
        assert_eq!(found.as_ref(), (contents != restored).then_some(&refusal), "{contents:?}");
    }
}

#[test]
fn a_blank_replica_counts_beside_books_that_were_never_restored_and_not_by_itself() {
    let blank = holding(Contents::Blank, replica(2, "az", 1, (1, 100)));
    let left = replica(2, "am", 2, (1, 200));
    assert!(plan(&[store(4, &[&left]), store(5, &[&blank])]).is_ok());
    assert_eq!(plan(&[store(5, &[&blank])]), Err(Refusal::NoBooks));
    assert!(plan(&[3, 4, 5].map(|node| store(node, &[&blank]))).unwrap().lost_after().is_none());
}
