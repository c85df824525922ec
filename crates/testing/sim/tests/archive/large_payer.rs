//! Placement's merges of a range that looks empty, and has many of one payer's archived ids.

use tally_types::{Failure, Response};

use super::*;

const RANGE: RangeId = RangeId(1 << 30);

/// The range has the records of account 3 from the id `first` to the id `end`, of a thousand that would not fit a merge.
fn cut_out(first: &str, end: &str) -> (Scene, Key) {
    let mut layout = Layout { archive_after: Some(ms(30_000)), ..Layout::plain(3) };
    layout.limits.merge_data_bytes = 5000;
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 1)]);
    scene.keep_paying(3, 4, 1000, ms(1));
    let records = Vec::from_iter((10..1000).map(|id| record(3, &id.to_string())));
    scene.run_for(ms(50_000));
    assert!(compact_until(&mut scene, |scene| {
        scene.nodes().into_iter().all(|node| records.iter().all(|it| scene.has_evicted(node, it)))
    }));
    let start = record(3, first);
    reshape(&mut scene, &start, Reshape::Split { id: RANGE, pinned: false }).unwrap();
    split_off(&mut scene, record(3, end), RangeId(1 << 31));
    scene.run_for(ms(10_000));
    (scene, start)
}

fn reshape(scene: &mut Scene, key: &Key, change: Reshape) -> Result<Response, Failure> {
    let request = Request::Reshape { position: Position::of(key.clone()), change: change.into() };
    let runtime = scene.client.runtime().clone();
    scene.finish(async move { runtime.call(request, Via::Route).await })
}

/// Bug 399.
#[test]
fn placement_stops_a_range_with_too_many_archived_ids_only_once() {
    let (mut scene, start) = cut_out("1", "a");
    let mut stops = |ordered| {
        testhooks::take_reached();
        let answer = reshape(&mut scene, &start, Reshape::Merge { range: RANGE, ordered });
        assert_eq!(answer, Err(Failure::Invalid("the range is too large to merge".into())));
        scene.run_for(ms(11_000));
        testhooks::was_reached("merge undone")
    };
    assert_eq!([false; 3].map(&mut stops), [true, false, false]);
    assert!(stops(true), "an operator may try again");
    scene.verify();
}

#[test]
fn a_range_is_not_taken_for_too_large_because_the_archive_is_down() {
    let (mut scene, start) = cut_out("5", "6");
    let merge = || Reshape::Merge { range: RANGE, ordered: false };
    scene.archive.set_health(ArchiveHealth::Down);
    let undone = Failure::Invalid("the merge did not finish in time, and was undone".into());
    assert_eq!(reshape(&mut scene, &start, merge()), Err(undone));
    scene.archive.set_health(ArchiveHealth::Healthy);
    scene.run_for(ms(11_000));
    reshape(&mut scene, &start, merge()).unwrap();
    scene.verify();
}
