//! Whatever a backup's file holds, and whatever a client sends, decoding it and checking it never panics.
//!
//! The seeds are the backups that the releases made, which have every kind of record. Checksums are made to fit, since
//! they stop only accidents.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use bytes::Bytes;
use tally_ledger::{
    Access, AtomicBatch, Premise, Sequence, Tenant, Transfer, TransferId, actions, excerpt,
    imported::{self, Decline},
    keys, user_keys,
};
use tally_specimens::mutants;
use tally_types::{
    Action, DataRequest, Expect, Item, Key, Op, Outcome, Record, Refusal, Request, Timestamp,
    Transaction, Value, wire,
};

use crate::{
    manifest::Manifest,
    part::{Part, sha256},
};

const DECLINED: Outcome = Outcome::Refused { op: 0, why: Refusal::BelowMinimum };

/// Some things, each with the bytes of its file.
type Files<T> = Vec<(T, Vec<u8>)>;

/// The manifests of a fixture, and their parts.
fn unpack(fixture: &str) -> (Files<Timestamp>, Files<Part>) {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../tests/formats/fixtures");
    let (dir, mut tar) = (tempfile::tempdir().unwrap(), Command::new("tar"));
    tar.args(["--extract", "--file"]).arg(fixtures.join(format!("{fixture}.tar.xz")));
    assert!(tar.current_dir(&dir).status().unwrap().success());
    let folders = fs::read_dir(dir.path().join("backups")).unwrap();
    let mut folders: Vec<PathBuf> = folders.map(|it| it.unwrap().path()).collect();
    folders.sort();
    let (mut manifests, mut parts) = (Vec::new(), Vec::new());
    for folder in folders {
        let timestamp = Timestamp(folder.file_name().unwrap().to_str().unwrap().parse().unwrap());
        let bytes = fs::read(folder.join("manifest.json")).unwrap();
        for part in Manifest::decode(timestamp, &bytes).unwrap().parts() {
            let home = if part.archived.is_some() { "archive" } else { "backups" };
            parts.push((part.clone(), fs::read(dir.path().join(home).join(&part.name)).unwrap()));
        }
        manifests.push((timestamp, bytes));
    }
    (manifests, parts)
}

/// The items that are read from `file` up to its first error, if its manifest has its checksum.
fn items_of(part: &Part, file: Vec<u8>) -> Vec<Item> {
    let mut listed = serde_json::to_value(part).unwrap();
    listed["sha256"] = sha256(&file).into();
    let items = serde_json::from_value::<Part>(listed).unwrap().decode(Bytes::from(file));
    items.into_iter().flatten().map_while(Result::ok).collect()
}

/// Bug 1064 among others.
#[test]
fn no_file_of_a_backup_panics_its_reader() {
    for fixture in ["9/backups", "13/backups", "13/archived-backup"] {
        let (manifests, parts) = unpack(fixture);
        for (timestamp, bytes) in manifests {
            mutants(&bytes).take(500).for_each(|it| drop(Manifest::decode(timestamp, &it)));
        }
        let mut read = 0;
        for (part, file) in parts {
            read += mutants(&file).take(3000).map(|it| items_of(&part, it).len()).sum::<usize>();
            // Damage to a compressed file seldom gets as far as its items.
            let plain = part
                .archived
                .is_none()
                .then(|| lz4_flex::decompress_size_prepended(&file).unwrap());
            for mutant in plain.iter().flat_map(|plain| mutants(plain).take(1000)) {
                read += items_of(&part, lz4_flex::compress_prepend_size(&mutant)).len();
            }
        }
        assert!(read > 0, "no damaged file of {fixture} got as far as an item");
    }
}

/// One that has some legs of the fixtures' transfers, but not their payers.
fn tenant() -> Tenant {
    "20-130".parse().unwrap()
}

/// The records of the last release's books, and a tenant's excerpts of them.
fn records() -> Vec<(Key, Record)> {
    let items = unpack("13/backups").1.into_iter().flat_map(|(part, file)| items_of(&part, file));
    let mut records = Vec::new();
    for item in items {
        let Item::Record(key, record) = item else { continue };
        let excerpt = tenant().excerpt(&key, &record.memo);
        records.extend(excerpt.map(|memo| (key.clone(), Record { memo, ..record.clone() })));
        records.push((key, record));
    }
    records
}

/// Does with a call what a node does before it runs it. Returns whether it would.
fn is_admitted(request: &Request) -> bool {
    if let Request::Data(DataRequest::Commit(transaction)) = request {
        imported::is_imported(transaction);
    }
    actions::Operation::of(request);
    tenant().access(request);
    let is_admitted = user_keys::admit(request).is_ok();
    if is_admitted {
        Access::of_unconfined(request);
        Premise::of(request).iter().for_each(|premise| drop(premise.requests()));
    }
    is_admitted
}

/// A commit whose one operation has this condition.
fn commit(id: &Key, memo: &Value, expect: Expect) -> Request {
    let key = keys::parse_transfer(id).map_or(id.clone(), |(account, _)| keys::account(account));
    let ops = vec![Op { key, expect, action: Action::Check }];
    let transaction = Transaction { id: id.clone(), memo: memo.clone(), ops, scanned: None };
    DataRequest::Commit(transaction.into()).into()
}

/// Bug 1062 among others. A restore stores any record that it is given, so the readers of records are tried too.
#[test]
fn no_memo_panics_a_node_that_is_sent_it_or_has_stored_it() {
    let mut declines = 0;
    for (key, record) in records() {
        let memos = mutants(&record.memo).take(600).chain([record.memo.to_vec()]);
        for memo in memos.map(|memo| Value::new(&memo)) {
            is_admitted(&commit(&key, &memo, Expect::Anything));
            let never = Expect::Never(Box::new((0, Refusal::BelowMinimum)));
            if is_admitted(&commit(&key, &memo, never)) {
                declines += 1;
                let sent = Transfer::from_memo(TransferId::new("any").unwrap(), &memo);
                assert!(!sent.is_ok_and(|it| it.is_excerpt()), "an excerpt was admitted");
            }
            for outcome in [Outcome::Committed, DECLINED] {
                let record = Record { memo: memo.clone(), outcome, ..record.clone() };
                Decline::stands_alone(&key, &record);
                drop(Transfer::from_record(&key, &record));
            }
            tenant().excerpt(&key, &memo);
            excerpt::listed_at(&key, &memo);
        }
    }
    assert!(declines > 0, "no decline got as far as being admitted");
}

#[test]
fn no_call_panics_the_node_that_checks_it() {
    let transfers = records().into_iter().filter_map(|(key, record)| {
        let transfer = Transfer::from_memo(keys::parse_transfer(&key)?.1, &record.memo).ok()?;
        (!transfer.is_excerpt()).then_some(transfer)
    });
    let transfers = Vec::from_iter(transfers);
    let mut requests = Vec::from_iter(transfers.iter().map(Transfer::request));
    for few in transfers.windows(3) {
        requests.extend(AtomicBatch::new(few.to_vec()).map(|batch| batch.request()));
        requests.extend(Sequence::longest(few).map(|sequence| sequence.request()));
    }
    for (key, record) in records() {
        requests.extend(Decline::new(DECLINED, vec![(key, record.memo)]).map(|it| it.request()));
    }
    requests.extend(tally_specimens::values::<Request>());
    let calls = requests.iter().flat_map(|request| mutants(&wire::encode(request)).take(600));
    let decoded = calls.filter_map(|call| wire::take_from_client::<Request>(&mut &call[..]).ok());
    assert!(
        decoded.filter(is_admitted).count() > 0,
        "no damaged call got as far as being admitted"
    );
}
