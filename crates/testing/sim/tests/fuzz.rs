//! Whatever comes from the network or the disk, decoding it fails cleanly or gives a sound value.
//! And whatever a client is allowed to send, a node survives it.

use std::{sync::LazyLock, time::Duration};

use futures::future::join_all;
use proptest::{prelude::*, sample::Index};
use serde::{Serialize, de::DeserializeOwned};
use tally_client::{AccountId, Cluster, Leg, NewAccount, Transfer, TransferId, Via};
use tally_ledger::keys;
use tally_ledger::user_keys::{KeyRange, TransactionBuilder, admit};
use tally_node::Frame;
use tally_range::{Command, RangeState};
use tally_sim::{Disk, Layout, Scene, ms};
use tally_storage::{Change, chunk};
use tally_txn::Locks;
use tally_types::{
    Call, DataRequest, DirectoryRequest, Duty, Key, NodeId, Order, Position, RangeId, RangeRequest,
    Reply, Request, ScanKind, Span, Timestamp, When, versioned, wire,
};

/// Messages, log entries and range states from a run with commits, splits and snapshots.
static SPECIMENS: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| {
    let mut scene = Scene::new(&Layout::plain(3), &[(10, 2), (20, 3)]);
    scene.wiretap = Some(Vec::new());
    scene.keep_paying(10, 20, 200, ms(3));
    let mut specimens = scene.copy_disk(NodeId(1)).contents();
    scene.swap_disk(NodeId(1), Disk::default());
    scene.start(NodeId(1));
    scene.verify();
    specimens.extend(scene.wiretap.take().unwrap());
    specimens
});

/// Returns whether the bytes are a `T`.
fn decodes<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    let Ok(value) = wire::decode::<T>(bytes) else { return false };
    let shortest = wire::encode(&value);
    assert!(shortest.len() <= bytes.len(), "a few bytes decoded to many");
    assert!(wire::decode::<T>(&shortest).is_ok());
    true
}

/// The same, for what follows a format tag.
fn decodes_untagged<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    bytes.strip_prefix(&*versioned::encode(&())).is_some_and(decodes::<T>)
}

/// Says which of the decoders took the bytes.
fn decode_as_everything(bytes: &[u8]) -> [bool; 5] {
    let command = Command::decode(&bytes.to_vec().into());
    let is_command = command.is_ok() && decodes_untagged::<Command>(bytes);
    if let Ok(Command::Redo { redo, .. }) = command {
        drop(redo.changes(&mut Locks::default()));
    }
    drop(Change::decode_all(bytes.to_vec().into()));
    let _ = chunk::verify_checksum(bytes);
    [
        decodes::<Frame>(bytes),
        decodes::<Vec<Call>>(bytes),
        decodes::<Vec<Reply>>(bytes),
        is_command,
        RangeState::decode(bytes).is_ok() && decodes_untagged::<RangeState>(bytes),
    ]
}

/// Overwrites, inserts or removes a byte, claims an enormous length, or cuts the rest off.
fn mutate(mut bytes: Vec<u8>, edits: &[(Index, u8, u8)]) -> Vec<u8> {
    for (place, kind, byte) in edits {
        let place = place.index(bytes.len() + 1);
        let next = bytes.len().min(place + 1);
        match kind % 8 {
            0 => bytes.insert(place, *byte),
            1 => drop(bytes.drain(place..next)),
            2 => drop(bytes.splice(place..next, wire::encode(&(u64::MAX >> (byte % 64))))),
            3 => bytes.truncate(place),
            _ => drop(bytes.splice(place..next, [*byte])),
        }
    }
    bytes
}

fn edits() -> impl Strategy<Value = Vec<(Index, u8, u8)>> {
    prop::collection::vec(any::<(Index, u8, u8)>(), 1..4)
}

#[test]
fn there_are_specimens_of_every_kind() {
    for kind in 0..5 {
        assert!(SPECIMENS.iter().any(|bytes| decode_as_everything(bytes)[kind]), "kind {kind}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn arbitrary_bytes_panic_no_decoder(bytes in prop::collection::vec(any::<u8>(), 0..200)) {
        decode_as_everything(&bytes);
    }

    #[test]
    fn damaged_messages_panic_no_decoder(specimen in any::<Index>(), edits in edits()) {
        decode_as_everything(&mutate(specimen.get(&SPECIMENS).clone(), &edits));
    }
}

fn account() -> impl Strategy<Value = AccountId> {
    prop::sample::select(&[0, 1, 10, 20, 21, u64::MAX]).prop_map(AccountId)
}

fn timestamp() -> impl Strategy<Value = Timestamp> {
    let during_the_run = (0..12_000_000_000u64).prop_map(|time| 1_800_000_000_000_000_000 + time);
    prop_oneof![Just(0), Just(u64::MAX - 1), Just(u64::MAX), during_the_run].prop_map(Timestamp)
}

fn when() -> impl Strategy<Value = When> {
    let staleness = prop::sample::select(&[Duration::ZERO, Duration::MAX]);
    prop_oneof![Just(When::Now), timestamp().prop_map(When::At), staleness.prop_map(When::Within)]
}

fn position() -> impl Strategy<Value = Position> {
    let any_key = prop::collection::vec(prop::sample::select(&[0, 1, 2, 0xff]), 0..12);
    let key = prop_oneof![account().prop_map(keys::account), any_key.prop_map(|k| Key::new(&k))];
    let anywhere = (key, timestamp()).prop_map(|(key, at)| Position { key, at });
    let users =
        users_key().prop_map(|key| Position::of(tally_ledger::user_keys::keys::row(&key).unwrap()));
    prop_oneof![2 => account().prop_map(keys::start_of), 2 => anywhere, 1 => users]
}

fn transfer() -> impl Strategy<Value = Request> {
    let amount = prop::sample::select(&[1, Scene::FUNDS, i64::MAX]);
    ("[ab]|.{20}", account(), account(), amount).prop_filter_map(
        "valid",
        |(id, from, to, amount)| {
            let legs = [Leg::new(from, -amount), Leg::new(to, amount)];
            Some(Transfer::new(TransferId::new(&id).ok()?, legs).ok()?.request())
        },
    )
}

fn users_key() -> impl Strategy<Value = Vec<u8>> {
    (prop::sample::select(&[0u8, 0xff]), prop::sample::select(&[1, 2, 256]))
        .prop_map(|(byte, length)| vec![byte; length])
}

fn on_users_keys() -> impl Strategy<Value = Request> {
    let range = || {
        (users_key(), prop::option::of(users_key()))
            .prop_map(|(start, end)| KeyRange { start, end })
    };
    let commit = ("[a-z]", timestamp(), users_key(), range(), users_key(), prop::option::of("x?"));
    let commit = commit.prop_map(|(id, snapshot, got, scanned, written, value)| {
        let mut builder = TransactionBuilder::default();
        builder.snapshot = Some(snapshot);
        builder.read(&got).and(builder.scanned(scanned)).unwrap();
        builder.write(&written, value.as_ref().map(String::as_bytes)).unwrap();
        builder.finish(id.as_bytes()).unwrap().unwrap().request()
    });
    let read = (users_key(), when()).prop_map(|(key, when)| {
        DataRequest::Read { key: tally_ledger::user_keys::keys::row(&key).unwrap(), when }.into()
    });
    let scan = (range(), timestamp()).prop_filter_map("not empty", |(range, at)| {
        Some(
            DataRequest::Scan { span: Box::new(range.span().ok()??), at, kind: ScanKind::Rows(1) }
                .into(),
        )
    });
    prop_oneof![commit, read, scan]
}

fn directory_request() -> impl Strategy<Value = DirectoryRequest> {
    let (range, node) = (|| (0..5u64).prop_map(RangeId), || (1..6u16).prop_map(NodeId));
    let order = prop_oneof![
        position().prop_map(Order::Split),
        (range(), node(), node()).prop_map(|(range, from, to)| Order::Move { range, from, to }),
        (range(), node()).prop_map(|(range, to)| Order::Lease { range, to }),
        node().prop_map(|node| Order::Assign(node, Duty::Decommission)),
    ];
    let lookup = position().prop_map(|from| DirectoryRequest::Lookup { from, limit: 2 });
    prop_oneof![order.prop_map(|order| DirectoryRequest::Order(order, None)), lookup]
}

/// Requests with awkward values, some of them then damaged.
fn request() -> impl Strategy<Value = Request> {
    let kind = prop::sample::select(&[ScanKind::Sum, ScanKind::Rows(1), ScanKind::Checksum]);
    let scan = (position(), position(), timestamp(), kind).prop_map(|(start, end, at, kind)| {
        DataRequest::Scan { span: Box::new(Span { start, end }), at, kind }.into()
    });
    let row = || (account().prop_map(keys::account), when());
    let awkward = prop_oneof![
        on_users_keys(),
        transfer(),
        account()
            .prop_map(|id| NewAccount { allow_negative: true, ..NewAccount::new(id) }.request()),
        row().prop_map(|(key, when)| DataRequest::Read { key, when }.into()),
        row().prop_map(|(key, when)| DataRequest::History { key, when, limit: 1 }.into()),
        scan,
        position().prop_map(RangeRequest::Describe).prop_map(Request::Range),
        position().prop_map(RangeRequest::Clock).prop_map(Request::Range),
        directory_request().prop_map(|request| Request::Directory(request.into())),
    ];
    (awkward, edits()).prop_map(|(request, edits)| {
        wire::decode(&mutate(wire::encode(&request), &edits)).unwrap_or(request)
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn admitted_requests_harm_no_node(requests in prop::collection::vec(request(), 0..150)) {
        let mut scene = Scene::new(&Layout { spares: 1, ..Layout::plain(3) }, &[(10, 2), (20, 3)]);
        let (runtime, nodes) = (scene.client.runtime().with_timeout(ms(2000)), scene.nodes());
        scene.finish(async move {
            let admitted = requests.iter().filter(|request| admit(request).is_ok());
            let ways = || nodes.iter().copied().map(Via::Node).chain([Via::Route]);
            let calls = admitted.flat_map(|request| ways().map(move |via| (request.clone(), via)));
            join_all(calls.map(|(request, via)| runtime.call(request, via))).await
        });
        scene.settle();
        prop_assert!(scene.ask(async |client| client.audit(None).await).balanced());
    }
}
