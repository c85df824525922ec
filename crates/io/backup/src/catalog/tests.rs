use std::fs;

use tally_types::{FORMATS, Gap, NameHash};
use tempfile::TempDir;

use super::*;
use crate::manifest::LastWrite;

const NEVER: u64 = u64::MAX;

/// A full backup of books that began at 1.
fn backup(cluster: &str, timestamp: u64, last_write: u64) -> Manifest {
    Manifest {
        format: FORMATS.newest,
        timestamp: Timestamp(timestamp),
        cluster: Some(cluster.into()),
        began: Timestamp(1),
        checksum: 7,
        last_write: Some(LastWrite { timestamp: Timestamp(last_write), key: String::new() }),
        ..Manifest::default()
    }
}

fn empty(cluster: &str, timestamp: u64, began: u64) -> Manifest {
    let began = Timestamp(began);
    Manifest { began, checksum: 0, last_write: None, ..backup(cluster, timestamp, 0) }
}

impl Manifest {
    fn child_of(mut self, parent: &str, intact_through: u64, resumed: u64) -> Self {
        let (intact_through, resumed) = (Timestamp(intact_through), Timestamp(resumed));
        self.gaps = Gap { intact_through, resumed, parent: NameHash::of(parent) }.after(&self.gaps);
        self
    }

    fn on(self, base: u64) -> Self {
        Self { base: Some(Timestamp(base)), ..self }
    }

    fn fenced(self) -> Self {
        Self { is_final: true, ..self }
    }
}

fn catalog(backups: impl IntoIterator<Item = Manifest>) -> Catalog {
    let saved = backups.into_iter().map(|it| (it.timestamp, it.into())).collect();
    Catalog { saved, ..Catalog::default() }
}

impl Catalog {
    fn chosen(&self, at: Option<u64>) -> Result<u64> {
        self.choose(at.map(Timestamp)).map(|it| it.timestamp.0)
    }

    fn admits(&self, cluster: Manifest) -> bool {
        self.admit(&Manifest { timestamp: Timestamp::MAX, ..cluster }, None).is_ok()
    }
}

#[test]
fn no_empty_backup_of_another_cluster_hides_the_books() {
    let place = catalog([empty("new", 20, 10), backup("old", 30, 25), empty("new", 40, 10)]);
    for at in [None, Some(5), Some(15)] {
        assert_eq!(place.chosen(at).unwrap(), 30, "{at:?}");
    }
    assert!(matches!(place.chosen(Some(35)), Err(Error::BeyondBackups(Timestamp(30)))));
    assert_eq!(catalog([empty("new", 20, 10)]).chosen(None).unwrap(), 20);
    let own = catalog([empty("old", 20, 1), backup("old", 30, 25)]);
    assert_eq!([Some(15), None].map(|at| own.chosen(at).unwrap()), [20, 30]);
}

#[test]
fn a_successor_is_chosen_over_a_later_backup_of_its_fenced_source() {
    let successor = || backup("new", 90, 85).child_of("old", 50, 60);
    let place = catalog([successor(), backup("old", 100, 40).fenced()]);
    assert_eq!([None, Some(70)].map(|at| place.chosen(at).unwrap()), [90, 90]);
    assert!(place.chosen(Some(95)).is_err(), "only the source reaches it, and lacks a write");
    assert_eq!(place.chosen(Some(100)).unwrap(), 100);
    assert!(place.admits(successor()) && !place.admits(backup("old", 0, 40)));
    assert_eq!(place.line_to(&successor()).0.len(), 1, "a follower could fall back to the source");
}

#[test]
fn a_copy_that_lacks_a_write_is_neither_saved_nor_chosen() {
    let copy = || backup("copy", 90, 80).child_of("real", 50, 60);
    let real = || [backup("real", 50, 45), backup("real", 70, 55).on(50)];
    assert!(!catalog(real()).admits(copy()));

    let place = catalog(real().into_iter().chain([copy()]));
    assert!(matches!(place.chosen(None), Err(Error::Forked(Timestamp(90), Timestamp(70)))));
    assert!(matches!(place.chosen(Some(65)), Err(Error::Forked(..))));
    for (at, expected) in [(70, 70), (90, 90), (40, 50), (57, 70), (80, 90)] {
        assert_eq!(place.chosen(Some(at)).unwrap(), expected, "{at}");
    }
}

#[test]
fn a_copy_does_not_take_the_place_from_a_cluster_that_has_written_since() {
    let copy = || backup("copy", 90, 80).child_of("real", 50, 60);
    let next = Manifest { timestamp: Timestamp::MAX, ..backup("real", 0, 0) };
    let admit =
        |place: &Catalog, written: Option<u64>| place.admit(&next, written.map(Timestamp)).ok();
    let place = catalog([backup("real", 50, 45), copy()]);
    assert_eq!(admit(&place, Some(55)), Some(Some(Timestamp(90))));
    assert_eq!([admit(&place, Some(45)), admit(&place, None)], [None, None]);
    assert_eq!(admit(&catalog([copy()]), Some(55)), None, "the place is the copy's own");

    let place = catalog([backup("real", 50, 45), copy(), backup("real", 100, 55)]);
    assert!(matches!(place.chosen(None), Err(Error::Forked(..))));
}

#[test]
fn two_children_of_one_backup_are_a_fork_and_a_grandchild_is_none() {
    let child = |name, at| backup(name, at, at - 1).child_of("root", 50, 60);
    let forked = catalog([backup("root", 50, 45), child("a", 70), child("b", 80)]);
    assert!(matches!(forked.chosen(None), Err(Error::Forked(..))));
    let grandchild = child("c", 100).child_of("a", 70, 90);
    let straight = catalog([backup("root", 50, 45), child("a", 70), grandchild]);
    assert_eq!(straight.chosen(None).unwrap(), 100);
}

#[test]
fn a_layer_on_a_parents_backup_proves_more_than_the_gap() {
    let moved = |at| backup("moved", at, 75).child_of("old", 30, 60);
    let place = catalog([backup("old", 50, 45), moved(80).on(50), moved(90)]);
    assert_eq!(place.chosen(None).unwrap(), 90);
    assert!(place.admits(moved(80)));
    assert!(catalog([backup("old", 50, 45), moved(90)]).chosen(None).is_err());
}

#[test]
fn a_restore_by_the_first_release_counts_as_a_descent() {
    let first = |name, at| Manifest { format: 9, last_write: None, ..backup(name, at, 0) };
    let upgraded = backup("b", 90, 80).child_of("", 50, 60);
    assert_eq!(catalog([first("a", 50), first("b", 70)]).chosen(None).unwrap(), 70);
    assert_eq!(catalog([first("a", 50), first("b", 70), upgraded]).chosen(None).unwrap(), 90);
}

#[test]
fn a_shut_clusters_backup_is_the_last_choice_after_its_cut() {
    let salvage = || backup("shut", 20, 18).child_of("old", 10, NEVER);
    let place = catalog([salvage(), backup("old", 30, 25)]);
    assert_eq!([None, Some(15), Some(10)].map(|at| place.chosen(at).unwrap()), [30, 30, 20]);
    assert_eq!(catalog([salvage()]).chosen(Some(15)).unwrap(), 20);
    assert!(!catalog([backup("old", 15, 12)]).admits(salvage()));
}

#[test]
fn a_salvage_vouches_for_its_cut_and_no_standby_takes_it() {
    let salvage = backup("shut", 20, 18).child_of("old", 10, NEVER);
    let (at, cut) = (salvage.timestamp, Timestamp(10));
    let origin = salvage.origin(at);
    assert_eq!((origin.vouches_for(at), origin.lacks_after(at)), (cut, Some(cut)));

    let place = catalog([backup("old", 8, 7), salvage.on(8)]);
    assert_eq!(place.chosen(None).unwrap(), 20);
    let for_standby = place.for_standby(Contents::Blank);
    assert_eq!(for_standby.chosen(None).unwrap(), 8);
    assert!(for_standby.chosen(Some(20)).is_err());
}

#[test]
fn a_gap_is_to_be_sent_again_until_the_books_say_that_it_has_been() {
    let lacks_after = |backup: Manifest, ends: &[u64], at| {
        let backup =
            Manifest { sent_again: ends.iter().copied().map(Timestamp).collect(), ..backup };
        backup.origin(Timestamp(at)).lacks_after(Timestamp(at)).map(|it| it.0)
    };
    let new = || backup("new", 90, 85).child_of("old", 50, 60);
    for (ends, at, expected) in [(&[][..], 90, 50), (&[70], 90, 90), (&[70], 65, 50), (&[], 40, 40)]
    {
        assert_eq!(lacks_after(new(), ends, at), Some(expected), "{ends:?} {at}");
    }
    assert_eq!(
        [&[][..], &[70]].map(|ends| lacks_after(new().fenced(), ends, 90)),
        [Some(50), None]
    );
    let twice = || new().child_of("other", 75, 80);
    assert_eq!([&[][..], &[70]].map(|ends| lacks_after(twice(), ends, 90)), [Some(50), Some(75)]);
    let earlier = || Manifest { format: 13, ..new() };
    assert_eq!([58, 90].map(|at| lacks_after(earlier(), &[], at)), [Some(50), Some(90)]);
}

#[test]
fn a_final_backup_of_format_13_with_no_write_after_its_gap_is_not_final() {
    let at = Timestamp(90);
    let verdict = |last_write| {
        let backup = backup("new", 90, last_write).child_of("old", 50, 60).fenced();
        let origin = Manifest { format: 13, ..backup }.origin(at);
        (origin.is_final, origin.lacks_after(at))
    };
    assert_eq!([45, 61].map(verdict), [(false, Some(Timestamp(50))), (true, None)]);
}

#[test]
fn a_manifest_that_names_no_end_of_sending_again_is_encoded_as_before() {
    assert!(!String::from_utf8(backup("a", 20, 15).encode()).unwrap().contains("sent_again"));
}

/// A place with these backups, and these empty files beside them.
async fn place_with(backups: &[Manifest], files: &[&str]) -> (TempDir, Repository, Catalog) {
    let place = tempfile::tempdir().unwrap();
    let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
    for backup in backups {
        repository.write(&Manifest::name(backup.timestamp), backup.encode()).await.unwrap();
    }
    for file in files.iter().map(|file| place.path().join(file)) {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::write(file, "").unwrap();
    }
    let catalog = Catalog::read(&repository).await.unwrap();
    (place, repository, catalog)
}

/// How many doubts there are about the choice.
async fn doubts(backups: &[Manifest], files: &[&str]) -> usize {
    let (_place, repository, catalog) = place_with(backups, files).await;
    let top = catalog.choose(None).unwrap();
    catalog.doubts(&repository, top, Patience::None, &Silent).await.unwrap().len()
}

#[tokio::test]
async fn no_books_are_final_behind_a_successor_or_a_folder_that_may_be_one() {
    let source = || backup("old", 50, 15).on(48).fenced();
    let confirmed = async |backups: &[Manifest], files: &[&str]| {
        let ((_place, repository, catalog), at) = (place_with(backups, files).await, Timestamp(50));
        let origin = catalog.confirm(&repository, at, source().origin(at)).await.unwrap();
        (origin.is_final, origin.lacks_after(at).map(|it| it.0))
    };
    assert_eq!(confirmed(&[source()], &["90/abandoned"]).await, (true, None));
    assert_eq!(confirmed(&[], &["50/manifest.json"]).await, (true, None));
    assert_eq!(confirmed(&[source()], &["90/00000000.part"]).await, (false, Some(48)));
    // The second opened from an earlier final backup of the source.
    for (left, resumed, expected) in [(50, 60, 50), (20, 30, 29)] {
        let successor = backup("new", 90, 85).child_of("old", left, resumed);
        assert_eq!(confirmed(&[source(), successor], &[]).await, (false, Some(expected)));
    }
}

#[test]
fn a_cluster_with_its_grandparents_name_is_not_succeeded_by_its_parent() {
    let parent = || backup("b", 40, 35).child_of("a", 20, 30);
    let origin = parent().child_of("b", 40, 50).origin(Timestamp(60));
    assert_eq!(Origin { cluster: "a".into(), ..origin }.left_by(&parent()), None);
}

#[tokio::test]
async fn tokens_are_outdated_by_a_successor_or_by_a_layer_that_may_have_been_saved() {
    let outdates = async |backups: &[Manifest], files: &[&str]| {
        let (_place, repository, catalog) = place_with(backups, files).await;
        catalog.outdates(&repository, &backups[0]).await.unwrap()
    };
    let own = || backup("a", 20, 15);
    assert!(!outdates(&[own()], &["30/claim-00"]).await);
    assert!(outdates(&[own()], &["30/claim-00", "20/claim-01"]).await);
    assert!(outdates(&[own().fenced()], &["30/00000000.part"]).await);
    assert!(outdates(&[own().fenced(), backup("b", 40, 35).child_of("a", 20, 30)], &[]).await);
}

#[tokio::test]
async fn a_folder_that_has_become_a_file_is_not_passed_over() {
    for (file, expected) in [("notes.txt", 0), ("1", 0), ("30", 1)] {
        assert_eq!(doubts(&[backup("a", 20, 15)], &[file]).await, expected, "{file}");
    }
}

#[tokio::test]
async fn only_a_later_folder_that_says_that_it_failed_is_passed_over() {
    let place = [backup("a", 20, 15)];
    for file in ["30/claim-00-follower", "30/claim-00", "30/00000000.part", "30/manifest.json"] {
        assert_eq!(doubts(&place, &[file]).await, 1, "{file}");
    }
    assert_eq!(doubts(&place, &["30/claim-00", "30/abandoned", "10/00000000.part"]).await, 0);
}

#[tokio::test]
async fn a_final_backup_hides_no_lost_manifest_from_after_its_seal() {
    let place = [backup("a", 20, 15), backup("a", 40, 15).on(20).fenced()];
    for (file, expected) in [
        ("30/manifest.json", 1),
        ("30/00000000.part", 1),
        ("30/claim-00-follower", 0),
        ("18/manifest.json", 0),
    ] {
        assert_eq!(doubts(&place, &[file]).await, expected, "{file}");
    }
}

#[tokio::test]
async fn a_layer_that_was_under_way_leaves_no_doubt_once_it_is_saved_or_stopped() {
    for is_saved in [true, false] {
        let place = tempfile::tempdir().unwrap();
        let repository = Repository::open(place.path().to_str().unwrap()).unwrap();
        let save = async |it: Manifest| {
            repository.write(&Manifest::name(it.timestamp), it.encode()).await.unwrap();
        };
        save(backup("a", 20, 15)).await;
        repository.claim(Timestamp(30), true).await.unwrap().unwrap();
        let catalog = Catalog::read(&repository).await.unwrap();
        let top = catalog.choose(None).unwrap();
        let doubts = async |patience| catalog.doubts(&repository, top, patience, &Silent).await;
        assert_eq!(doubts(Patience::None).await.unwrap().len(), 1);

        match is_saved {
            true => save(backup("a", 30, 25).on(20)).await,
            false => repository.abandon_dropped().await,
        }
        assert_eq!(doubts(Patience::Waits).await.unwrap(), [""; 0]);
    }
}
