//! A cross-check, and a comparison of replicas, of history that lies in many periods of the archive.

use tally_sim::{Layout, Scene, ms};
use tally_types::testhooks;

use super::{compact_until, has_evicted_any, make_history};

fn many_periods() -> Scene {
    let layout = Layout { archive_after: Some(ms(0)), latency: ms(10), ..Layout::plain(3) };
    let mut scene = Scene::new(&layout, &[(3, 1), (4, 2)]);
    let records = make_history(&mut scene);
    let is_evicted = |scene: &Scene| (1..=3).all(|it| has_evicted_any(scene, it, &records[150..]));
    assert!(compact_until(&mut scene, is_evicted));
    testhooks::take_reached();
    scene
}

/// Bug 390. Each period was a window of its own, and the windows come one after another.
#[test]
fn a_cross_check_does_not_wait_for_each_archived_period_in_turn() {
    let mut scene = many_periods();
    let start = scene.time();
    let findings = scene.ask(async |client| client.raw.cross_check(1 << 20).await);
    let took = scene.time() - start;
    assert!(testhooks::was_reached("scan cut into periods"));
    assert!(findings.checked > 200 && findings.torn == 0, "{findings:?}");
    assert!(took < ms(1500), "{took:?}");

    // Windows that shrink in the middle of their periods still count everything once.
    assert_eq!(scene.ask(async |client| client.raw.cross_check(32 << 10).await), findings);
}

/// Bug 428.
#[test]
fn a_comparison_of_replicas_does_not_wait_for_each_archived_period_in_turn() {
    let mut scene = many_periods();
    let start = scene.time();
    let comparisons = scene.ask(async |client| client.raw.compare_replicas().await);
    let took = scene.time() - start;
    assert!(testhooks::was_reached("scan cut into periods"));
    assert!(comparisons.iter().all(|it| it.agree()), "{comparisons:?}");
    assert!(took < ms(900), "{took:?}");
}
