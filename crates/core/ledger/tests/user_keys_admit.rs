//! What a client that builds its own requests can and cannot get past a server.

use std::sync::Arc;

use tally_ledger::user_keys::*;
use tally_ledger::{AccountId, Invalid, Leg, Transfer, TransferId};
use tally_types::*;

fn full(transfer: bool) -> TransactionBuilder {
    let mut builder = TransactionBuilder::default();
    builder.snapshot = Some(Timestamp(7));
    let legs = [Leg::new(AccountId(1), -5), Leg::new(AccountId(2), 5)];
    let payment = Transfer::new(TransferId::new("t").unwrap(), legs).unwrap();
    builder.transfer = transfer.then(|| payment.with_metadata("für").unwrap());
    builder.read(b"got").unwrap();
    builder.write(b"gone", None).unwrap();
    builder.write(b"put", Some(b"value")).unwrap();
    for (start, end) in [("x", "y"), ("o", "p"), ("q", "r"), ("p", "q")] {
        builder.scanned(KeyRange::between(start, end)).unwrap();
    }
    builder
}

fn request(builder: TransactionBuilder) -> Request {
    builder.finish(b"id").unwrap().unwrap().request()
}

fn foreign_keys() -> [Key; 4] {
    let account = tally_ledger::keys::account(AccountId(3));
    [account, Key::new(TOKENS_KEY), Key::default(), keys::record(b"id").unwrap()]
}

#[test]
fn a_commit_passes_only_as_the_builder_makes_it() {
    type Forgery = fn(&mut Transaction, Key);
    let forgeries: [Forgery; 9] = [
        |it, key| it.ops.insert(0, Op { key, expect: Expect::Anything, action: Action::Add(5) }),
        |it, key| it.ops.push(Op { key, expect: Expect::Anything, action: Action::Delete }),
        |it, key| it.ops[0].key = key,
        |it, key| it.id = Key::concat(&[&key, &[b'!'; 129]]),
        |it, key| it.scanned.as_mut().unwrap().spans[0].start = Position::of(key),
        |it, _| it.scanned.as_mut().unwrap().spans.clear(),
        |it, _| it.ops[0].action = Action::Add(1),
        |it, _| it.ops.push(it.ops.last().unwrap().clone()),
        |it, _| it.memo = Value::concat(&[&it.memo, b"!"]),
    ];
    for honest in [false, true].map(|transfer| request(full(transfer))) {
        assert_eq!(admit(&honest), Ok(()));
        let Request::Data(DataRequest::Commit(honest)) = honest else { unreachable!() };
        for (forge, key) in forgeries.iter().flat_map(|it| foreign_keys().map(|key| (it, key))) {
            let mut forged = Transaction::clone(&honest);
            forge(&mut forged, key);
            assert!(
                admit(&DataRequest::Commit(Arc::new(forged.clone())).into()).is_err(),
                "{forged:?}"
            );
        }
    }
}

#[test]
fn a_record_cannot_be_put_among_other_keys() {
    let Request::Data(DataRequest::Commit(honest)) = request(full(false)) else { unreachable!() };
    let transfer = tally_ledger::keys::transfer(AccountId(1), &TransferId::new("t").unwrap());
    for id in [transfer, Key::new(TOKENS_KEY), keys::row(b"put").unwrap()] {
        let forged = Transaction { id, ..Transaction::clone(&honest) };
        assert!(admit(&DataRequest::Commit(Arc::new(forged)).into()).is_err());
    }
}

#[test]
fn reads_stay_among_users_keys() {
    let scan = |span, kind| {
        admit(&DataRequest::Scan { span: Box::new(span), at: Timestamp(7), kind }.into())
    };
    assert_eq!(scan(keys::span(), ScanKind::Rows(10)), Ok(()));
    assert!(scan(Span { start: Position::first(), ..keys::span() }, ScanKind::Rows(10)).is_err());
    assert!(scan(Span { end: Position::last(), ..keys::span() }, ScanKind::Rows(10)).is_err());
    assert!(scan(keys::span(), ScanKind::Sum).is_err());
    assert!(
        scan(keys::span(), ScanKind::LastChange(Attempt { began: Timestamp(7), incarnation: 7 }))
            .is_err()
    );

    let op = Op { key: keys::row(b"k").unwrap(), expect: Expect::Anything, action: Action::Delete };
    assert!(admit(&DataRequest::Write(Box::new(op)).into()).is_err());
}

#[test]
fn every_size_is_bounded() {
    let fits = |count: usize, add: fn(&mut TransactionBuilder, [u8; 4]) -> Result<(), Invalid>| {
        let mut builder = TransactionBuilder::default();
        let added =
            (0..=count as u32).take_while(|n| add(&mut builder, (n * 2).to_be_bytes()).is_ok());
        assert_eq!(added.count(), count);
    };
    fits(MAX_KEYS, |builder, key| builder.read(&key));
    fits(MAX_SCANS, |builder, key| builder.scanned(KeyRange::prefix(key)));
    fits(15, |builder, key| builder.write(&key, Some(&[0; MAX_VALUE_BYTES])));
    fits(0, |builder, key| builder.write(&key, Some(&[0; MAX_VALUE_BYTES + 1])));
    fits(0, |builder, _| builder.read(&[0; MAX_KEY_BYTES + 1]));
    fits(0, |builder, _| builder.read(&[]));
}

#[test]
fn a_prefix_ends_after_its_last_key() {
    assert_eq!(KeyRange::prefix(b"a\xff"), KeyRange::between(b"a\xff", "b"));
    assert_eq!(KeyRange::prefix(b"\xff").span().unwrap().unwrap().end, keys::span().end);
}

#[test]
fn a_record_shows_whether_its_transaction_may_have_written_users_keys() {
    let wrote = |request: Request, outcome: Outcome| {
        let Request::Data(DataRequest::Commit(sent)) = request else { panic!("{request:?}") };
        let (timestamp, memo) = (Timestamp(9), sent.memo.clone());
        may_have_written(&sent.id, &Record { timestamp, attempt: Attempt::OLDEST, outcome, memo })
    };
    assert!([true, false].into_iter().all(|pays| wrote(request(full(pays)), Outcome::Committed)));
    assert!(!wrote(request(full(true)), Outcome::Refused { op: 0, why: Refusal::Absent }));
    // These legs put the byte that marks a digest at every place in a memo.
    for length in 0..30 {
        let legs = [Leg::new(AccountId(u64::MAX), -5), Leg::new(AccountId(u64::MAX - 1), 5)];
        let plain = Transfer::new(TransferId::new("t").unwrap(), legs).unwrap();
        let plain = plain.with_metadata("x".repeat(length)).unwrap();
        assert!(!wrote(plain.request(), Outcome::Committed));
    }
}

/// A router that has no route for a request asks for the range at the request's own position.
#[test]
fn the_range_of_every_read_that_is_admitted_can_be_asked_for() {
    let moments = [When::Now, When::At(Timestamp(7)), When::At(Timestamp::MAX)];
    for (length, when) in (1..=MAX_KEY_BYTES).flat_map(|it| moments.map(|when| (it, when))) {
        let read = DataRequest::Read { key: keys::row(&vec![b'k'; length]).unwrap(), when }.into();
        assert_eq!(admit(&read), Ok(()));
        let (key, at) = read.target();
        let from = Position { key: Key::new(key), at };
        let describe = RangeRequest::Describe(from.clone()).into();
        let look_up = Request::Directory(DirectoryRequest::Lookup { from, limit: 1 }.into());
        assert_eq!([admit(&describe), admit(&look_up)], [Ok(()), Ok(())], "{length} {when:?}");
    }
}

#[test]
fn a_restore_loads_nothing_later_than_its_backup() {
    let backup = Timestamp(1000);
    let load = |written| {
        let version = Version::new(Head { written, row: None }, 0, None);
        let item = Item::Version(tally_ledger::keys::account(AccountId(3)), version);
        let layer = Contents::Loading { layer: 1, backup, chain: 1 };
        admit(
            &RangeRequest::Restore(Restore::Load(item.position(), layer, vec![item]).into()).into(),
        )
    };
    assert_eq!(load(backup), Ok(()));
    assert!(load(backup.next()).is_err() && load(Timestamp::MAX.previous()).is_err());
}

/// Any blank range of a live cluster can be shut at layer zero, and opened again.
#[test]
fn a_restore_loads_nothing_into_layer_zero() {
    let load = |layer| {
        let backup = Timestamp(1000);
        let version = Version::new(Head { written: backup, row: None }, 0, None);
        let item = Item::Version(tally_ledger::keys::account(AccountId(3)), version);
        let step = Restore::Load(
            item.position(),
            Contents::Loading { layer, backup, chain: 1 },
            vec![item],
        );
        admit(&RangeRequest::Restore(step.into()).into())
    };
    assert!(load(1).is_ok() && load(0).is_err());
}

/// A forged commit can write a large value, and then read its key in each of its other operations.
#[test]
fn reading_a_key_does_not_copy_what_was_written_to_it() {
    let mut builder = full(false);
    let place = |builder: &TransactionBuilder| builder.written(b"put").flatten().unwrap().as_ptr();
    let before = place(&builder);
    builder.read(b"put").unwrap();
    assert_eq!(place(&builder), before);
}
