//! Copies of one commit of a tenant's keys, of which some have its token and some an unconfined one (bug 424).

use std::time::Duration;

use futures::future::join;
use tally_client::{
    Cluster, Commit, Ending, KeyRange, Mediator, Runtime, Tenant, TransactionBuilder, Via,
};
use tally_ledger::user_keys::keys;
use tally_sim::{Layout, Scene, SimClient};
use tally_types::{DataRequest, NodeId, Request, Timestamp, Transaction, When};

const KEY: &str = "tenant/10/order";

#[derive(Clone, Copy, Debug)]
enum Sender {
    Tenant(&'static str),
    Unconfined,
    /// An unconfined caller of an earlier release, which claimed nothing.
    Earlier,
}

const TENANT: Sender = Sender::Tenant("10-19");

/// The keys are at node 2, and the ids at node 3.
fn scene() -> Scene {
    let mut scene = Scene::new(&Layout::plain(3), &[(10, 2)]);
    scene.ask(async |client| {
        client.raw.split_at_key(b"z").await?;
        let ranges = client.raw.ranges().await?;
        let id = keys::record(b"id").unwrap();
        let range = ranges.iter().find(|it| it.span().contains_key(&id)).unwrap();
        client.raw.move_lease(range.id, NodeId(3)).await
    });
    scene
}

fn put(id: &str, keys: &[&str], value: &str, mut draft: TransactionBuilder) -> Commit {
    keys.iter().for_each(|key| draft.write(key.as_bytes(), Some(value.as_bytes())).unwrap());
    draft.finish(id.as_bytes()).unwrap().unwrap()
}

fn blind(id: &str, keys: &[&str], value: &str) -> Commit {
    put(id, keys, value, TransactionBuilder::default())
}

/// A write of `KEY` that has read nothing, that key, or all of the tenant's.
fn write(scene: &mut Scene, id: &str, kind: usize) -> Commit {
    let mut draft = TransactionBuilder::default();
    draft.snapshot = Some(scene.ask(async |it| it.raw.snapshot(&KeyRange::default()).await));
    match kind {
        0 => {}
        1 => draft.read(KEY.as_bytes()).unwrap(),
        _ => draft.scanned(KeyRange::prefix("tenant/10/")).unwrap(),
    }
    put(id, &[KEY], id, draft)
}

async fn sending(cluster: SimClient, sender: Sender, commit: Commit, delay: Duration) -> Ending {
    cluster.pause(delay).await;
    let (mediator, request) = (Mediator::new(Vec::new), commit.request());
    let response = match sender {
        Sender::Tenant(span) => {
            mediator.call(span.parse().ok(), &cluster, request, Via::Route).await
        }
        Sender::Unconfined => mediator.call(None, &cluster, request, Via::Route).await,
        Sender::Earlier => cluster.call(request, Via::Route).await,
    };
    commit.ending(response.unwrap()).unwrap()
}

fn send(scene: &mut Scene, sender: Sender, commit: &Commit) -> Ending {
    let cluster = scene.client.runtime().clone();
    scene.finish(sending(cluster, sender, commit.clone(), Duration::ZERO))
}

fn committed(scene: &mut Scene, sender: Sender, commit: &Commit) -> Timestamp {
    let ending = send(scene, sender, commit);
    let Ending::Committed(at) = ending else { panic!("{sender:?}: {ending:?}") };
    at
}

fn value(scene: &mut Scene) -> Vec<u8> {
    scene.ask(async |client| client.raw.get(KEY.as_bytes(), When::Now).await).value.unwrap()
}

#[test]
fn a_copy_under_the_other_kind_of_token_gets_the_first_answer() {
    let orders =
        [(TENANT, Sender::Unconfined), (Sender::Unconfined, TENANT), (Sender::Earlier, TENANT)];
    for (old, new) in orders {
        let mut scene = scene();
        for kind in 0..3 {
            let commit = write(&mut scene, &format!("id{kind}"), kind);
            let first = committed(&mut scene, old, &commit);
            committed(&mut scene, old, &blind(&format!("later{kind}"), &[KEY], "later"));
            assert_eq!(send(&mut scene, new, &commit), Ending::Committed(first), "{old:?}, {kind}");
            assert_eq!(value(&mut scene), b"later");
        }
        scene.verify();
    }
}

#[test]
fn two_copies_at_once_get_one_answer() {
    let mut scene = scene();
    for (kind, step) in (0..3).flat_map(|kind| (0..24).map(move |step| (kind, step))) {
        let commit = write(&mut scene, &format!("{kind}-{step}"), kind);
        let cluster = scene.client.runtime().clone();
        let (one, other) = scene.finish(join(
            sending(cluster.clone(), TENANT, commit.clone(), Duration::from_millis(4)),
            sending(cluster, Sender::Unconfined, commit, Duration::from_millis(step)),
        ));
        assert!(matches!(one, Ending::Committed(_)) && one == other, "{one:?}, {other:?}");
    }
    scene.verify();
}

#[test]
fn an_id_is_shared_only_by_commits_that_write_only_one_tenants_keys() {
    let mut scene = scene();
    let (stranger, theirs) = (Sender::Tenant("20-29"), "tenant/20/order");
    for (id, old, new) in [("a", TENANT, Sender::Unconfined), ("b", Sender::Unconfined, TENANT)] {
        let first = committed(&mut scene, old, &blind(id, &[KEY], "first"));
        assert_eq!(send(&mut scene, new, &blind(id, &[KEY], "other")), Ending::Duplicate(first));
        committed(&mut scene, stranger, &blind(id, &[theirs], "v"));
    }
    // The tenants have not used up the common id, and its other use does not hide their answers.
    let own = blind("id", &[KEY], "own");
    let first = committed(&mut scene, TENANT, &own);
    let common = committed(&mut scene, Sender::Unconfined, &blind("id", &[KEY, theirs], "both"));
    assert_eq!(send(&mut scene, Sender::Unconfined, &own), Ending::Committed(first));
    assert!(committed(&mut scene, stranger, &blind("id", &[theirs], "v")) > common);
    scene.verify();
}

#[test]
fn a_duplicate_stays_one_under_both_kinds_of_token() {
    let mut scene = scene();
    committed(&mut scene, TENANT, &blind("first", &[KEY], "first"));
    let rival = committed(&mut scene, Sender::Unconfined, &blind("a", &["house"], "v"));
    let late = blind("a", &[KEY], "late");
    for sender in [Sender::Unconfined, TENANT, Sender::Unconfined] {
        assert_eq!(send(&mut scene, sender, &late), Ending::Duplicate(rival), "{sender:?}");
    }
    // Its answer is the same once the common id is used too.
    let (own, late) = (blind("b", &["tenant/10/other"], "v"), blind("b", &[KEY], "late"));
    let rival = committed(&mut scene, TENANT, &own);
    assert_eq!(send(&mut scene, Sender::Unconfined, &late), Ending::Duplicate(rival));
    committed(&mut scene, Sender::Unconfined, &blind("b", &["house"], "v"));
    assert_eq!(send(&mut scene, Sender::Unconfined, &late), Ending::Duplicate(rival));
    assert_eq!(value(&mut scene), b"first");
    scene.verify();
}

#[test]
fn a_duplicate_and_the_tenants_copy_get_one_answer_whichever_is_first() {
    let (mut scene, mut endings) = (scene(), Vec::new());
    for (kind, step) in (0..3).flat_map(|kind| (0..40).map(move |step| (kind, step))) {
        let id = format!("{kind}-{step}");
        committed(&mut scene, Sender::Unconfined, &blind(&id, &["house"], "v"));
        let (commit, cluster) = (write(&mut scene, &id, kind), scene.client.runtime().clone());
        let (one, other) = scene.finish(join(
            sending(cluster.clone(), TENANT, commit.clone(), Duration::from_millis(step)),
            sending(cluster, Sender::Unconfined, commit, Duration::from_millis(20)),
        ));
        assert_eq!(one, other, "{id}");
        assert_eq!(value(&mut scene) == id.as_bytes(), matches!(one, Ending::Committed(_)), "{id}");
        endings.push(one);
    }
    assert!(matches!(endings[..], [Ending::Committed(_), .., Ending::Duplicate(_)]), "{endings:?}");
    scene.verify();
}

#[test]
fn copies_that_an_earlier_release_committed_twice_keep_their_own_answers() {
    let mut scene = scene();
    let commit = blind("id", &[KEY], "v");
    let Request::Data(DataRequest::Commit(sent)) = commit.request() else { panic!("{commit:?}") };
    let id = "10-19".parse::<Tenant>().unwrap().namespaced(&sent.id);
    let moved = DataRequest::Commit(Transaction { id, ..Transaction::clone(&sent) }.into());
    let cluster = scene.client.runtime().clone();
    let tenants = scene.finish(async move { cluster.call(moved.into(), Via::Route).await });
    let common = send(&mut scene, Sender::Earlier, &commit);
    assert_eq!(send(&mut scene, TENANT, &commit), commit.ending(tenants.unwrap()).unwrap());
    assert_eq!(send(&mut scene, Sender::Unconfined, &commit), common);
}
