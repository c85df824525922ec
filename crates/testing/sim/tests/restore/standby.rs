//! The races of a standby, whose ranges take one stage after another, and archive while they are shut.

use tally_types::{RestorePurpose, RestoreStage, STANDBY_CHAIN};

use super::*;

/// A standby that is loading its first backup.
const FIRST: RestoreStage = RestoreStage {
    step: 1,
    purpose: RestorePurpose::Following,
    chain: STANDBY_CHAIN,
    began: Timestamp(1),
    checked: Timestamp::ZERO,
    checksum: 0,
    sealed: Timestamp::ZERO,
    backup: Timestamp(100),
    reload: Some(1),
};
const CHECKED: RestoreStage =
    RestoreStage { step: 2, checked: FIRST.backup, sealed: FIRST.backup, reload: None, ..FIRST };
/// It is loading a layer on that.
const SECOND: RestoreStage = RestoreStage { step: 3, backup: BACKUP, ..CHECKED };
const PROMOTED: RestoreStage = RestoreStage {
    step: 9,
    purpose: RestorePurpose::Promoting,
    checked: BACKUP,
    sealed: BACKUP,
    ..SECOND
};

impl Target {
    fn standing_by(mut self) -> Self {
        let shut = Contents::Loading { layer: 0, backup: FIRST.backup, chain: STANDBY_CHAIN };
        assert_eq!([self.advance(shut), self.stage(FIRST)], [None; 2]);
        self
    }

    fn stage(&mut self, next: RestoreStage) -> Option<Contents> {
        self.advance(Contents::Staged(next))
    }

    fn load_for(&mut self, stage: RestoreStage, items: Vec<Item>) -> Result<(), Error> {
        let stage = Contents::Staged(stage);
        self.ask(async move |client| client.raw.load_backup_items(stage, &items).await)
    }

    fn promote(&mut self) {
        assert_eq!([self.stage(PROMOTED), self.advance(RESTORED)], [None; 2]);
    }

    fn has_key(&mut self, key: &'static str) -> bool {
        let read = self.ask(async move |client| client.raw.get(key.as_bytes(), When::Now).await);
        read.unwrap().value.is_some()
    }
}

fn users_key(key: &str, at: i64) -> Item {
    Item::Version(user_keys::keys::row(key.as_bytes()).unwrap(), version(at))
}

#[test]
fn a_follower_loads_nothing_once_a_promotion_has_begun() {
    let mut target = Target::new().standing_by();
    assert_eq!([target.stage(CHECKED), target.stage(SECOND)], [None; 2]);
    target.load_for(SECOND, vec![newest(ALICE, 200)]).unwrap();
    let whole = RestoreStage { step: 4, purpose: RestorePurpose::Following, ..PROMOTED };
    assert_eq!(target.stage(whole), None);
    assert_eq!(target.advance(RESTORED), Some(Contents::Staged(whole)), "it is not promoted");

    assert_eq!(target.stage(PROMOTED), None);
    for purpose in [RestorePurpose::Following, RestorePurpose::Promoting] {
        let later = RestoreStage { step: 10, purpose, backup: Timestamp(2000), ..PROMOTED };
        assert_eq!(target.stage(later), Some(Contents::Staged(PROMOTED)));
        assert!(target.load_for(later, vec![newest(ALICE, 1500)]).is_err());
    }
    assert!(target.load_for(SECOND, vec![newest(ALICE, 300)]).is_err());
    assert_eq!(target.advance(RESTORED), None);
    assert!(target.load_for(SECOND, vec![newest(ALICE, 300)]).is_err());
    assert_eq!(target.balance(ALICE, When::Now, Via::Route), Ok(Some(200)));
}

#[test]
fn a_standby_does_not_open_in_the_middle_of_a_layer() {
    let mut target = Target::new().standing_by();
    let unchecked = RestoreStage { purpose: RestorePurpose::Promoting, ..SECOND };
    assert_eq!([target.stage(CHECKED), target.stage(unchecked)], [None; 2]);
    assert_eq!(target.advance(RESTORED), Some(Contents::Staged(unchecked)));
    let earlier = RestoreStage { step: 4, backup: CHECKED.backup, ..unchecked };
    assert_eq!(target.stage(earlier), Some(Contents::Staged(unchecked)));
}

/// An engine panics if it is given history that it has archived.
#[test]
fn items_that_race_with_their_sealing_are_stored_before_it_or_refused() {
    let mut outcomes = Vec::new();
    for lead in 0..40 {
        let mut target = Target::new().standing_by();
        let client = target.client.clone();
        let load = target.client.runtime().spawn(async move {
            client.runtime().sleep(ms(lead) / 2).await;
            let items = [newest(ALICE, 50)];
            client.raw.load_backup_items(Contents::Staged(FIRST), &items).await
        });
        assert_eq!(target.stage(CHECKED), None);
        let is_stored = target.world.finish(load).is_ok();
        assert!(target.load_for(CHECKED, vec![newest(ALICE, 60)]).is_err());
        target.promote();
        let balance = target.balance(ALICE, When::Now, Via::Route);
        assert_eq!(balance, Ok(is_stored.then_some(50)), "after {lead} steps");
        outcomes.push(is_stored);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn a_shut_range_archives_what_is_sealed_and_no_more_through_a_failover() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(5) };
    let mut target = Target::on(&layout).standing_by();
    let archived_through = |target: &mut Target| {
        target.world.run_for(ms(5000));
        target.world.archive.files().iter().map(|file| file.slice.through).max()
    };
    target.load_for(FIRST, vec![newest(ALICE, 50), newest(BOB, 60)]).unwrap();
    assert_eq!(archived_through(&mut target), None);
    assert_eq!([target.stage(CHECKED), target.stage(SECOND)], [None; 2]);
    target.load_for(SECOND, vec![newest(ALICE, 300)]).unwrap();
    target.world.cut_power(NodeId(1));
    assert_eq!(archived_through(&mut target), Some(CHECKED.sealed));

    target.load_for(SECOND, vec![newest(ALICE, 200)]).unwrap();
    target.promote();
    assert!(archived_through(&mut target) > Some(Timestamp(300)));
    for at in [50, 200, 300] {
        let balance = target.balance(ALICE, When::At(Timestamp(at)), Via::Route);
        assert_eq!(balance, Ok(Some(at as i64)));
    }
}

#[test]
fn users_keys_are_dropped_once_for_each_reload_even_by_a_replica_that_was_down() {
    let mut target = Target::new().standing_by();
    target.load_for(FIRST, vec![newest(ALICE, 50), users_key("old", 50)]).unwrap();
    assert_eq!(target.stage(CHECKED), None);
    target.world.cut_power(NodeId(5));
    let reloading = RestoreStage { reload: Some(2), ..SECOND };
    assert_eq!(target.stage(reloading), None);
    target.load_for(reloading, vec![users_key("new", 40)]).unwrap();
    assert_eq!(target.stage(RestoreStage { step: 4, sealed: Timestamp(500), ..reloading }), None);
    target.promote();

    target.world.start(NodeId(5));
    target.world.settle();
    for leader in [NodeId(1), NodeId(5)] {
        let led = target.ask(async move |client| {
            for range in client.raw.ranges().await? {
                client.raw.move_lease(range.id, leader).await?;
            }
            Ok(())
        });
        led.unwrap();
        assert_eq!(["old", "new"].map(|key| target.has_key(key)), [false, true]);
    }
    assert_eq!(target.balance(ALICE, When::Now, Via::Route), Ok(Some(50)));
}

#[test]
fn a_range_that_has_yet_to_drop_its_keys_brings_none_into_a_merge() {
    let mut target = Target::new().standing_by();
    target.load_for(FIRST, vec![users_key("old", 50)]).unwrap();
    assert_eq!(target.stage(CHECKED), None);
    let reloading = Contents::Staged(RestoreStage { reload: Some(2), ..SECOND });
    let merged = target.ask(async move |client| {
        let step = tally_types::Restore::Advance(keys::start_of(ALICE), reloading);
        let first = tally_types::RangeRequest::Restore(step.into()).into();
        client.runtime().call(first, Via::RouteWithRetries).await?;
        let ranges = client.raw.ranges().await?;
        client.raw.merge(ranges[2].id).await?;
        client.raw.range_contents().await
    });
    assert_eq!(merged, Ok(vec![reloading]));
    target.promote();
    assert!(!target.has_key("old"));
}
