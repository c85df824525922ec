//! Files that a range has not named: after a rollback, or another cluster's.

use tally_client::{AccountId, NewAccount};

use super::*;

/// How many of these changes are records of the transfer that was committed at a timestamp.
fn records_at(changes: Vec<Change>, paid: Timestamp) -> usize {
    changes.iter().filter(|it| matches!(it, Change::Record(_, it) if it.timestamp == paid)).count()
}

/// A transfer is made, and then all disks are copied. They go back to those copies, after `between`
/// and a minute in which all is archived.
fn roll_back<T>(nodes: u16, between: impl FnOnce(&mut Scene) -> T) -> (Scene, T) {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(nodes) };
    let mut scene = Scene::new(&layout, &[(2, 1), (3, 1), (4, 1), (5, 1)]);
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let disks = Vec::from_iter(scene.nodes().into_iter().map(|node| (node, scene.copy_disk(node))));
    let result = between(&mut scene);
    scene.run_for(ms(60_000));
    assert_eq!(records_at(scene.archive.history(), paid), 1);

    scene.nodes().into_iter().for_each(|node| scene.kill(node));
    for (node, disk) in disks {
        scene.swap_disk(node, disk);
    }
    // Their last frames would show the rollback.
    scene.run_for(ms(100));
    scene.forget_logs();
    scene.nodes().into_iter().for_each(|node| scene.start(node));
    for _ in 0..600 {
        scene.run_for(ms(100));
        let copies = records_at(scene.archive.history(), paid);
        assert!(copies <= 1, "other programs count a transfer twice");
    }
    assert!(scene.ask(async |client| client.raw.archived_through().await) >= paid);
    assert_eq!(records_at(scene.archive.history(), paid), 1);
    (scene, result)
}

#[test]
fn a_slice_is_in_the_archive_once_after_a_rollback() {
    roll_back(1, |_| ());
}

#[test]
fn a_slice_is_in_the_archive_once_after_a_rollback_to_before_a_merge() {
    roll_back(3, |scene| {
        let range = scene.range_of(3);
        scene.ask(async move |client| client.raw.merge(range).await);
    });
}

/// Its ranges are idle after the rollback, and have nothing to upload.
#[test]
fn a_transfer_that_a_rollback_lost_is_set_aside_and_kept() {
    let (scene, lost) = roll_back(3, |scene| {
        scene.run_for(ms(20_000));
        scene.pay(4, 5, 1).result.unwrap().timestamp
    });
    assert_eq!(records_at(scene.archive.history(), lost), 0);
    assert_eq!(records_at(scene.archive.history_set_aside(), lost), 1);
}

/// The cluster goes back further than it had to, and is then given newer disks after all. Their logs
/// name files that were set aside meanwhile.
fn roll_back_and_forth(between: impl FnOnce(&mut Scene)) {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 1), (5, 1)]);
    let copy = |it: &mut Scene| [1, 2, 3].map(NodeId).map(|node| (node, it.copy_disk(node)));
    let first = scene.pay(2, 5, 1).result.unwrap().timestamp;
    scene.run_for(ms(1000));
    let older = copy(&mut scene);
    let second = scene.pay(2, 5, 1).result.unwrap().timestamp;
    scene.run_for(ms(60_000));
    between(&mut scene);
    scene.run_for(ms(60_000));
    let (newer, published) = (copy(&mut scene), scene.archive.files());

    for (disks, expected) in [(older, [1, 0]), (newer, [1, 1])] {
        scene.nodes().into_iter().for_each(|node| scene.kill(node));
        for (node, disk) in disks {
            scene.swap_disk(node, disk);
        }
        scene.forget_logs();
        scene.nodes().into_iter().for_each(|node| scene.start(node));
        scene.run_for(ms(60_000));
        let copies = [first, second].map(|paid| records_at(scene.archive.history(), paid));
        assert_eq!(copies, expected, "other programs miscount the transfers");
    }
    assert!(published.iter().all(|file| scene.archive.files().contains(file)));
}

#[test]
fn files_are_put_back_when_a_rollback_is_undone_even_across_a_split() {
    roll_back_and_forth(|_| ());
    roll_back_and_forth(|scene| split_at(scene, keys::account(AccountId(3))));
}

/// Node 1's listing takes so long that it shows the files of node 2, which has the lease by then.
#[test]
fn a_slow_survey_sets_aside_no_file_of_the_next_leaseholders() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 3)]);
    scene.run_for(ms(5000));
    scene.machine(NodeId(1)).archive_delay = ms(10_000);
    let range = scene.range_of(2);
    for node in [1, 2].map(NodeId) {
        scene.ask(async move |client| client.raw.move_lease(range, node).await);
        scene.run_for(ms(1000));
    }
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(30_000));
    assert_eq!(records_at(scene.archive.history(), paid), 1);
    assert!(scene.archive.history_set_aside().is_empty());
}

/// As if account 3's range had gone back to before it was split from account 2's, which has a file of both.
#[test]
fn a_range_archives_nothing_while_another_range_has_a_file_that_it_has_forgotten() {
    let layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 2), (3, 3), (4, 3)]);
    scene.machine(NodeId(3)).archive = unreachable_archive();
    let paid = scene.pay(2, 3, 1).result.unwrap().timestamp;
    scene.run_for(ms(60_000));
    let (archive, row) = (scene.archive.clone(), Position::of(keys::account(AccountId(2))));
    let mut file = archive.files().into_iter().rfind(|it| it.slice.span.contains(&row)).unwrap();
    file.slice.span.end = Position::of(keys::account(AccountId(3)));
    let mut writer = archive.create(&file);
    (0..file.history_pages + file.checkpoint_pages)
        .for_each(|page| writer.add(archive.page(&file, page).unwrap()));
    writer.stage().and_then(|_| archive.publish(&file)).unwrap();

    scene.machine(NodeId(3)).archive = archive.clone();
    scene.run_for(ms(60_000));
    assert!(testhooks::was_reached("stray named by another range"));
    assert!(archive.history_set_aside().is_empty());
    assert!(scene.ask(async |client| client.raw.archived_through().await) < paid);

    archive.set_aside(&ListedFile { id: file.id, slice: file.slice }).unwrap();
    await_archive(&mut scene);
}

/// Both are given one folder, so each would take the other's files for strays.
#[test]
fn a_cluster_leaves_the_archive_of_another_alone() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut first = Scene::new(&layout, &[(2, 1), (3, 1)]);
    first.run_for(ms(30_000));
    let paid = first.pay(2, 3, 1).result.unwrap().timestamp;
    first.run_for(ms(5000));
    let files = first.archive.files();
    assert_eq!(records_at(first.archive.history(), paid), 1);

    let mut second = Scene::new(&Layout::plain(1), &[]);
    let disk = second.founders_disk("second");
    second.rename(NodeId(1), "second");
    second.swap_disk(NodeId(1), disk);
    second.ignore_invariants();
    second.machine(NodeId(1)).archive = first.archive.clone();
    second.machine(NodeId(1)).config.archive_after = Some(ms(1000));
    second.start(NodeId(1));
    second.run_for(ms(5000));
    second.client = second.client(None);
    second.ask(async |client| client.raw.open_account(NewAccount::new(AccountId(2))).await);
    second.run_for(ms(10_000));
    assert!(first.archive.files() == files, "the first cluster's files are not as they were");
    assert!(second.status(NodeId(1)).unwrap().counters.failed_uploads > 0);
}

/// The store could be another cluster's, which has yet to archive anything.
#[test]
fn a_leaseholder_with_the_wrong_url_claims_nothing_there() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(2, 1), (3, 1)]);
    scene.run_for(ms(5000));
    let elsewhere = Arc::new(MemoryArchive::default());
    scene.machine(NodeId(1)).archive = elsewhere.clone();
    scene.pay(2, 3, 1).result.unwrap();
    scene.run_for(ms(10_000));
    assert!(scene.status(NodeId(1)).unwrap().counters.failed_uploads > 0);
    assert!(elsewhere.claim(Timestamp(1), None).is_ok(), "it has claimed the wrong store");
}

/// The copy's disks and the store are just as they would be after a rollback.
#[test]
#[should_panic(expected = "the copy has moved its original's files")]
fn known_issue_130_a_cluster_on_copied_disks_leaves_the_archive_of_its_original_alone() {
    let layout = Layout { archive_after: Some(ms(1000)), ..Layout::plain(1) };
    let mut original = Scene::new(&layout, &[(2, 1), (3, 1)]);
    original.run_for(ms(5000));
    let disk = original.copy_disk(NodeId(1));
    let paid = original.pay(2, 3, 1).result.unwrap().timestamp;
    original.run_for(ms(5000));
    assert_eq!(records_at(original.archive.history(), paid), 1);

    let mut copy = Scene::new(&Layout::plain(1), &[]);
    copy.run_for(ms(30_000));
    copy.swap_disk(NodeId(1), disk);
    copy.ignore_invariants();
    let machine = copy.machine(NodeId(1));
    machine.archive = original.archive.clone();
    machine.config.archive_after = layout.archive_after;
    copy.start(NodeId(1));
    for _ in 0..60 {
        original.run_for(ms(1000));
        copy.run_for(ms(1000));
    }
    let is_whole = records_at(original.archive.history(), paid) == 1;
    assert!(is_whole, "the copy has moved its original's files");
}
