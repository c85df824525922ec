//! Openings by name across recoveries.

use tally_client::{AccountId, AccountName, AccountSpec, SendingAgain, Via};
use tally_ledger::Candidates;
use tally_sim::Scene;

use super::cells::*;

fn name() -> AccountName {
    "dave".parse().unwrap()
}

fn open(scene: &mut Scene) -> (AccountId, bool) {
    let (id, opened) = scene.ask(async |client| client.raw.open(&AccountSpec::named(name())).await);
    (id, opened.created)
}

fn is_sending_again(scene: &mut Scene) -> bool {
    scene.ask(async |client| {
        SendingAgain::of(&client.raw).is_under_way(&*client.raw.history().await?, Via::Route).await
    })
}

#[test]
fn a_lost_opening_gets_its_id_again_even_if_its_first_choice_was_taken() {
    let (mut scene, candidates) = (cluster(), Candidates::new(&name(), None));
    let squatter = AccountSpec { id: Some(candidates.id(0)), ..AccountSpec::default() };
    scene.ask(async move |client| client.raw.open(&squatter).await);
    fall_behind(&mut scene);
    assert_eq!(open(&mut scene), (candidates.id(1), true));
    go_on_without(&mut scene, &[1, 2, 3]);
    assert_eq!(open(&mut scene), (candidates.id(1), true));
}

#[test]
fn only_a_recovery_that_may_have_lost_commits_begins_a_time_of_sending_again() {
    let mut scene = cluster();
    for (lost, is_under_way, finishes) in [
        (&[][..], false, false),
        (&[], false, false),
        (&[1, 2, 3], true, false),
        (&[], true, true),
        (&[], false, false),
        (&[1, 2, 3], true, true),
    ] {
        let plan = go_on_without(&mut scene, lost);
        assert_eq!(plan.lost_after().is_none(), lost.is_empty());
        assert_eq!(is_sending_again(&mut scene), is_under_way);
        if finishes {
            assert!(scene.ask(async |client| SendingAgain::of(&client.raw).finish().await));
            assert!(!is_sending_again(&mut scene));
        }
    }
}
