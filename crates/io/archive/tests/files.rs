//! Files give back just what they were given, or else an error.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use bytes::Bytes;
use proptest::{collection::vec, option, prelude::*, sample::select};
use tally_archive::{
    Bucket, Error, ParquetArchive, list_history, read_history, record_inheritance,
};
use tally_ledger::{AccountId, keys};
use tally_storage::{
    Archive, ArchiveFile, ArchiveResult, Change, Changes, Digest, FileWriter, Frontier,
    Inheritance, ListedFile, Slice,
};
use tally_types::*;
use tokio::runtime::Runtime;

struct Fixture {
    dir: tempfile::TempDir,
    runtime: Runtime,
}

impl Fixture {
    fn new() -> Self {
        let mut runtime = tokio::runtime::Builder::new_multi_thread();
        let runtime = runtime.worker_threads(1).enable_all().build().unwrap();
        Self { dir: tempfile::tempdir().unwrap(), runtime }
    }

    fn bucket(&self) -> Bucket {
        Bucket::open(self.dir.path().to_str().unwrap()).unwrap()
    }

    /// As another node would see it, with nothing in its cache.
    fn archive(&self) -> ParquetArchive {
        self.archive_of("my_books")
    }

    fn archive_of(&self, cluster: &str) -> ParquetArchive {
        ParquetArchive::new(self.bucket(), cluster, 1 << 20, self.runtime.handle().clone())
    }

    fn stage(&self, pages: &[Bytes]) -> ArchiveFile {
        let (after, through) = (Timestamp::ZERO, Timestamp(1_800_000_000_000_000_000));
        let slice = Slice { span: Span::of_schemas(), after, through };
        let (history_pages, digest) = (pages.len() as u32, Digest::default());
        let file = ArchiveFile { id: 7, slice, history_pages, checkpoint_pages: 0, digest };
        let digest = written(&self.archive(), &file, pages).stage().unwrap();
        ArchiveFile { digest, ..file }
    }

    fn staged(&self) -> PathBuf {
        self.dir.path().join("my_books/staging/0000000000000007.parquet")
    }

    fn published(&self) -> PathBuf {
        let name = "my_books/history/date=2027-01-15/1800000000000000000-0000000000000007.parquet";
        self.dir.path().join(name)
    }
}

fn written<'a>(
    archive: &'a ParquetArchive,
    file: &'a ArchiveFile,
    pages: &[Bytes],
) -> Box<dyn FileWriter + 'a> {
    let mut writer = archive.create(file);
    pages.iter().for_each(|page| writer.add(page.clone()));
    writer
}

fn read_staged(archive: &ParquetArchive, file: &ArchiveFile) -> ArchiveResult<Vec<Bytes>> {
    let mut pages = Vec::new();
    archive.read_staged(file, &mut |page| pages.push(page)).map(|()| pages)
}

/// So few that records, causes and timestamps often meet.
fn key() -> impl Strategy<Value = Key> {
    let owner = || select(vec![0, 1, u64::MAX]).prop_map(AccountId);
    let record =
        (owner(), select(vec![&b"a"[..], b"", b"\xfe", "é".as_bytes()]), option::of(0..5u8));
    prop_oneof![
        4 => record.prop_map(|(payer, id, step)| keys::join_record(payer, id, step)),
        3 => owner().prop_map(keys::account),
        1 => vec(any::<u8>(), 0..12).prop_map(|key| Key::new(&key)),
    ]
}

fn change() -> impl Strategy<Value = (Position, Change)> {
    let time = || prop_oneof![4 => 1..3u64, 1 => 0..u64::MAX].prop_map(Timestamp);
    let number = || prop_oneof![-1..2i64, any::<i64>()];
    let value = || select(vec![&b""[..], b"USD\0", &[4, 1, 9, 2], &[0, 9]]).prop_map(Value::new);
    let row = (value(), number(), number(), any::<bool>()).prop_map(|(it, total, least, holds)| {
        let mut row = Row::new(it, total, least);
        if holds {
            let reservation =
                Reservation { owner: 1, since: Timestamp(1), until: Timestamp(2), amount: 3 };
            row.reserved = tally_types::Reservations::listing(vec![(reservation, 1)]);
        }
        row
    });
    let write = || (number(), option::weighted(0.8, key()));
    let tied = prop_oneof![4 => Just(Vec::new()), 1 => vec(write(), 1..3)];
    let version = (key(), time(), option::weighted(0.9, row), write(), tied).prop_map(
        |(key, written, row, (delta, cause), tied)| {
            let version = Version { head: Head { written, row }, delta, cause, tied };
            (Position { key: key.clone(), at: written }, Change::Version(key, version))
        },
    );
    let outcome =
        select(vec![Outcome::Committed, Outcome::Refused { op: 1, why: Refusal::Absent }]);
    let record = (key(), time(), time(), any::<u32>(), outcome, value()).prop_map(
        |(key, timestamp, began, incarnation, outcome, memo)| {
            let record =
                Record { timestamp, attempt: Attempt { began, incarnation }, outcome, memo };
            (Position::of(key.clone()), Change::Record(key, record))
        },
    );
    prop_oneof![version, record]
}

proptest! {
    #[test]
    fn any_pages_come_back_the_same(pages in vec(vec(change(), 1..60), 1..4)) {
        let sorted: Vec<_> = pages.into_iter().map(BTreeMap::from_iter).collect();
        let pages: Vec<_> = sorted.iter().map(|it| Changes::encode(it.values().cloned())).collect();
        let fixture = Fixture::new();
        let (file, archive) = (fixture.stage(&pages), fixture.archive());
        prop_assert_eq!(&read_staged(&archive, &file).unwrap(), &pages);
        prop_assert_eq!(archive.publish(&file), Ok(true));
        let starts = archive.page_starts(&file).unwrap();
        prop_assert!(starts.iter().eq(sorted.iter().flat_map(|page| page.keys().next())));
        for (number, page) in (0..).zip(pages) {
            prop_assert_eq!(archive.page(&file, number, None), Ok(page));
        }
    }

    #[test]
    fn a_read_of_one_key_has_all_its_entries(changes in vec(change(), 1..60), keys in vec(key(), 1..12)) {
        // The ledger keeps versions under an account's key, and a record under a record's.
        let is_possible = |(_, change): &(Position, Change)| match change {
            Change::Record(key, _) => keys::parse_account(key).is_none(),
            Change::Version(key, _) | Change::Forget { key, .. } => keys::split_record(key).is_none(),
        };
        let sorted = BTreeMap::from_iter(changes.into_iter().filter(is_possible));
        prop_assume!(!sorted.is_empty());
        let fixture = Fixture::new();
        let file = fixture.stage(&[Changes::encode(sorted.values().cloned())]);
        let archive = fixture.archive();
        prop_assert_eq!(archive.publish(&file), Ok(true));
        for key in keys {
            let mut found = Change::decode_all(archive.page(&file, 0, Some(&key)).unwrap()).unwrap();
            found.retain(|it| matches!(it, Change::Record(k, _) | Change::Version(k, _) if *k == key));
            let expected = sorted.iter().filter(|(position, _)| position.key == key);
            prop_assert!(found.iter().eq(expected.map(|(_, change)| change)));
        }
    }
}

fn a_page() -> Bytes {
    let head = Head { written: Timestamp(5), row: Some(Row::new(Value::new(b"USD\0"), 9, 0)) };
    Changes::encode([Change::Version(keys::account(AccountId(1)), Version::new(head, 9, None))])
}

fn flip(path: &Path, byte: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[byte] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

#[test]
fn no_damage_gives_a_wrong_page() {
    let fixture = Fixture::new();
    let (file, path) = (fixture.stage(&[a_page()]), fixture.published());
    assert_eq!(fixture.archive().publish(&file), Ok(true));
    let read = || fixture.archive().page(&file, 0, None);
    // The first four bytes only say that it is Parquet.
    for byte in (4..file.digest.bytes as usize).step_by(3) {
        flip(&path, byte);
        assert_eq!(read(), Err(ArchiveFault::Damaged), "at byte {byte}");
        flip(&path, byte);
    }
    assert_eq!(read(), Ok(a_page()));
    for length in [file.digest.bytes - 1, 10, 0] {
        fs::File::options().write(true).open(&path).unwrap().set_len(length).unwrap();
        assert_eq!(read(), Err(ArchiveFault::Damaged), "with {length} bytes");
    }
    fs::remove_file(&path).unwrap();
    assert_eq!(read(), Err(ArchiveFault::Damaged));
    assert_eq!(fixture.archive().check_exists(&file), Err(ArchiveFault::Damaged));
}

#[test]
fn a_file_is_published_once_and_only_if_it_is_whole() {
    let fixture = Fixture::new();
    let (file, archive) = (fixture.stage(&[a_page()]), fixture.archive());
    flip(&fixture.staged(), 9);
    assert_eq!(read_staged(&archive, &file), Err(ArchiveFault::Damaged));
    assert_eq!(archive.publish(&file), Ok(false));
    assert!(!fixture.staged().exists() && !fixture.published().exists());

    let file = fixture.stage(&[a_page()]);
    assert_eq!([archive.publish(&file), archive.publish(&file)], [Ok(true); 2]);
    assert!(!fixture.staged().exists() && fixture.published().exists());

    // Others may be reading it, so it must not be taken for lost, and its slice published again.
    flip(&fixture.published(), 9);
    assert_eq!(archive.publish(&file), Err(ArchiveFault::Damaged));
}

#[test]
fn a_file_whose_publisher_died_halfway_gets_no_second_name() {
    let fixture = Fixture::new();
    let (file, published) = (fixture.stage(&[a_page()]), fixture.published());
    let folder = published.parent().unwrap();
    fs::create_dir_all(folder).unwrap();
    fs::hard_link(fixture.staged(), &published).unwrap();

    assert_eq!(fixture.archive().publish(&file), Ok(true));
    assert_eq!(fs::read_dir(folder).unwrap().count(), 1);
    assert!(published.exists() && !fixture.staged().exists());
}

#[test]
fn a_bad_file_is_found_and_replaced_only_by_the_same_bytes() {
    let fixture = Fixture::new();
    let (file, archive, path) =
        (fixture.stage(&[a_page()]), fixture.archive(), fixture.published());
    assert_eq!(archive.publish(&file), Ok(true));
    let whole = fs::read(&path).unwrap();
    for bad in [Some(Vec::new()), Some(vec![0; whole.len()]), None] {
        bad.map_or_else(|| fs::remove_file(&path), |bad| fs::write(&path, bad)).unwrap();
        assert_eq!(archive.verify(&file), Err(ArchiveFault::Damaged));
        assert_eq!(written(&archive, &file, &[a_page()]).replace(), Ok(()));
        assert_eq!(archive.verify(&file), Ok(()));
    }
    assert_eq!(
        written(&archive, &file, &[a_page(), a_page()]).replace(),
        Err(ArchiveFault::Damaged)
    );
    assert_eq!(fs::read(&path).unwrap(), whole);
}

#[test]
fn a_file_among_the_strays_is_not_listed_and_can_still_be_read_and_repaired() {
    let fixture = Fixture::new();
    let (file, archive) = (fixture.stage(&[a_page()]), fixture.archive());
    assert_eq!(archive.list(Timestamp::ZERO), Ok(Vec::new()));
    assert_eq!(archive.publish(&file), Ok(true));
    for (id, junk) in [&b""[..], &[0; 99], &[0xff; 99]].into_iter().enumerate() {
        let name = format!("{}-{id:016x}.parquet", file.slice.through);
        fs::write(fixture.published().with_file_name(name), junk).unwrap();
    }
    let listed = ListedFile { id: file.id, slice: file.slice.clone() };
    assert_eq!(archive.list(file.slice.through.previous()), Ok(vec![listed]));
    assert_eq!(archive.list(file.slice.through), Ok(Vec::new()));

    let folder = fixture.dir.path().join("my_books");
    fs::rename(folder.join("history"), folder.join("strays")).unwrap();
    assert_eq!(archive.list(Timestamp::ZERO), Ok(Vec::new()));
    assert_eq!(written(&archive, &file, &[a_page()]).replace(), Ok(()));
    assert!(!fixture.published().exists());
    assert_eq!([archive.check_exists(&file), archive.verify(&file)], [Ok(()); 2]);
    assert_eq!(archive.page(&file, 0, None), Ok(a_page()));
}

#[test]
fn pages_that_were_read_ahead_need_no_trip_to_the_store() {
    let fixture = Fixture::new();
    let (file, archive) = (fixture.stage(&[a_page(), a_page(), a_page()]), fixture.archive());
    assert_eq!(archive.publish(&file), Ok(true));
    assert_eq!(archive.read_ahead(&file, 1..3), Ok(()));
    fs::remove_file(fixture.published()).unwrap();
    assert_eq!([1, 2].map(|page| archive.page(&file, page, None)), [Ok(a_page()), Ok(a_page())]);
    assert_eq!(archive.page(&file, 0, None), Err(ArchiveFault::Damaged));
}

#[test]
fn a_row_that_was_read_ahead_or_is_not_on_the_page_needs_no_trip_to_the_store() {
    let row = |id| keys::account(AccountId(id));
    let head = Head { written: Timestamp(1), row: Some(Row::new(Value::new(b"USD\0"), 5, 0)) };
    let version = |id| Change::Version(row(id), Version::new(head.clone(), 5, None));
    let fixture = Fixture::new();
    let (file, archive) =
        (fixture.stage(&[Changes::encode([1, 3, 5].map(version))]), fixture.archive());
    assert_eq!(archive.publish(&file), Ok(true));
    assert_eq!(archive.read_row_ahead(&[&file], &Position::of(row(3))), Ok(()));
    fs::remove_file(fixture.published()).unwrap();
    let read = |id| archive.page(&file, 0, Some(&row(id)));
    assert_eq!(read(3), Ok(Changes::encode([version(3)])));
    assert_eq!(read(4), Ok(Bytes::new()));
    assert_eq!(read(5), Err(ArchiveFault::Damaged));
}

/// Otherwise other programs, and backups, would take one cluster's history for the other's.
#[test]
fn clusters_of_like_names_keep_their_files_apart() {
    let fixture = Fixture::new();
    let file = fixture.stage(&[a_page()]);
    assert_eq!(fixture.archive().publish(&file), Ok(true));
    let bucket = Bucket::open(fixture.dir.path().to_str().unwrap()).unwrap();
    let count = |cluster| {
        fixture.runtime.block_on(list_history(&bucket, cluster, Timestamp::ZERO)).unwrap().len()
    };
    assert_eq!(["my_books", "my books", "my.books"].map(count), [1, 0, 0]);
}

#[test]
fn a_cluster_whose_name_is_not_plain_finds_its_own_files() {
    let fixture = Fixture::new();
    let bucket = || Bucket::open(fixture.dir.path().to_str().unwrap()).unwrap();
    let archive =
        ParquetArchive::new(bucket(), "my books", 1 << 20, fixture.runtime.handle().clone());
    let file = fixture.stage(&[a_page()]);
    written(&archive, &file, &[a_page()]).stage().unwrap();
    assert_eq!(archive.publish(&file), Ok(true));
    let listed = fixture.runtime.block_on(list_history(&bucket(), "my books", Timestamp::ZERO));
    assert_eq!(listed.unwrap().len(), 1);
}

/// Publishes a file under a cluster's name, with one record for each of two payers.
fn publish_as(fixture: &Fixture, cluster: &str, id: u64, through: u64) -> ArchiveFile {
    let record = |payer| {
        let (timestamp, outcome, memo) = (Timestamp(through), Outcome::Committed, Value::default());
        let attempt = Attempt { began: timestamp, incarnation: 0 };
        let key = keys::join_record(AccountId(payer), b"a", None);
        Change::Record(key, Record { timestamp, attempt, outcome, memo })
    };
    let slice = Slice {
        span: Span::of_schemas(),
        after: Timestamp(through - 10),
        through: Timestamp(through),
    };
    let mut file =
        ArchiveFile { id, slice, history_pages: 1, checkpoint_pages: 0, digest: Digest::default() };
    let archive = fixture.archive_of(cluster);
    file.digest = written(&archive, &file, &[Changes::encode([1, 2].map(record))]).stage().unwrap();
    assert_eq!(archive.publish(&file), Ok(true));
    file
}

/// From each parent's name, and how far each of the two payers was archived under it.
fn inheritance(parents: &[(&str, [u64; 2])]) -> Inheritance {
    let (all, mut inheritance) = (Span::of_schemas(), Inheritance::default());
    let second = keys::start_of(AccountId(2));
    for (parent, [left, right]) in parents {
        let mut frontier = Frontier::default();
        frontier.raise(&Span { end: second.clone(), ..all.clone() }, Timestamp(*left));
        frontier.raise(&Span { start: second.clone(), ..all.clone() }, Timestamp(*right));
        inheritance.add_parent(parent, &frontier, &all);
    }
    inheritance
}

impl Fixture {
    fn inherit(&self, cluster: &str, parents: &[(&str, [u64; 2])]) -> Result<(), Error> {
        self.runtime.block_on(record_inheritance(&self.bucket(), cluster, &inheritance(parents)))
    }

    /// The timestamp and the payer of each record in a cluster's own files and those that it lists.
    fn records_of(&self, cluster: &str) -> Vec<(u64, u64)> {
        let names = self.runtime.block_on(list_history(&self.bucket(), cluster, Timestamp::ZERO));
        let read = |name: object_store::path::Path| {
            read_history(fs::read(self.dir.path().join(name.as_ref())).unwrap().into())
                .unwrap()
                .map(Result::unwrap)
        };
        let mut records = Vec::from_iter(names.unwrap().into_keys().flat_map(read).map(|change| {
            let Change::Record(key, record) = change else { panic!("only records were written") };
            (record.timestamp.0, keys::parse_transfer(&key).unwrap().0.0)
        }));
        records.sort();
        records
    }
}

#[test]
fn a_recovered_cluster_lists_just_the_history_that_its_survivors_had_archived() {
    let fixture = Fixture::new();
    let files = [10, 20, 30].map(|through| publish_as(&fixture, "a", through, through));
    let a = ("a", [20, 10]);
    fixture.inherit("b", &[a]).unwrap();
    assert_eq!(fixture.records_of("b"), [(10, 1), (10, 2), (20, 1)]);
    assert_eq!(fixture.archive_of("b").list(Timestamp::ZERO), Ok(Vec::new()));

    // Of the first of these, only the half that "a" does not leave is inherited.
    let later = [20, 30, 40].map(|through| publish_as(&fixture, "b", through + 1, through));
    fixture.inherit("c", &[a, ("b", [30, 30])]).unwrap();
    assert_eq!(fixture.records_of("c"), [(10, 1), (10, 2), (20, 1), (20, 2), (30, 1), (30, 2)]);
    let heir = fixture.archive_of("c");
    for file in [&files[0], &files[1], &later[1]] {
        assert_eq!([heir.check_exists(file), heir.verify(file)], [Ok(()); 2]);
        assert_eq!(Change::decode_all(heir.page(file, 0, None).unwrap()).unwrap().len(), 2);
    }
    assert_eq!(fixture.records_of("a").len(), 6);
}

#[test]
fn a_recovered_cluster_uploads_no_file_of_an_ancestors_again() {
    let fixture = Fixture::new();
    let file = publish_as(&fixture, "a", 1, 10);
    fixture.inherit("b", &[("a", [10, 10])]).unwrap();
    let heir = fixture.archive_of("b");
    let page = [heir.page(&file, 0, None).unwrap()];
    let path = fixture.dir.path().join("a/history/date=1970-01-01/10-0000000000000001.parquet");
    fs::write(&path, "").unwrap();
    assert_eq!(written(&heir, &file, &page).replace(), Err(ArchiveFault::Damaged));
    assert_eq!(fs::read(&path).unwrap(), b"");
    fs::remove_file(&path).unwrap();
    assert_eq!(written(&heir, &file, &page).replace(), Err(ArchiveFault::Damaged));
    assert!(!path.exists() && !fixture.dir.path().join("b/history").exists());
}

/// Otherwise a directory that has been moved away could not be moved back.
#[test]
fn a_recovered_cluster_writes_no_list_where_its_ancestors_are_missing() {
    let fixture = Fixture::new();
    assert!(matches!(fixture.inherit("b", &[("a", [10, 10])]), Err(Error::NoAncestor)));
    assert_eq!(fs::read_dir(fixture.dir.path()).unwrap().count(), 0);
}

#[test]
fn no_list_is_written_or_guessed_while_a_file_that_may_belong_in_it_is_unreadable() {
    let fixture = Fixture::new();
    publish_as(&fixture, "a", 1, 20);
    let path = fixture.dir.path().join("a/history/date=1970-01-01/20-0000000000000001.parquet");
    let whole = fs::read(&path).unwrap();
    fs::write(&path, "junk").unwrap();
    assert!(matches!(fixture.inherit("b", &[("a", [20, 10])]), Err(Error::Inherited(..))));
    let listed = fixture.runtime.block_on(list_history(&fixture.bucket(), "b", Timestamp::ZERO));
    assert!(matches!(listed, Err(Error::Unlisted)));
    fs::write(&path, whole).unwrap();
    fixture.inherit("b", &[("a", [20, 10])]).unwrap();
    assert_eq!(fixture.records_of("b"), [(20, 1)]);
}

#[test]
fn what_lies_behind_a_broken_link_is_not_taken_to_be_absent() {
    let file = "a/history/date=1970-01-01/20-0000000000000001.parquet";
    for linked in Path::new(file).ancestors().take(4) {
        let fixture = Fixture::new();
        let published = publish_as(&fixture, "a", 1, 20);
        let [linked, volume, unmounted] =
            [linked, "volume".as_ref(), "unmounted".as_ref()].map(|it| fixture.dir.path().join(it));
        fs::rename(&linked, &unmounted).unwrap();
        std::os::unix::fs::symlink(&volume, &linked).unwrap();

        let archive = fixture.archive_of("a");
        assert_eq!(archive.list(Timestamp::ZERO), Err(ArchiveFault::Unreachable));
        assert_eq!(archive.publish(&published), Err(ArchiveFault::Unreachable));
        assert!(fixture.inherit("b", &[("a", [20, 20])]).is_err());
        fs::rename(&unmounted, &volume).unwrap();
        fixture.inherit("b", &[("a", [20, 20])]).unwrap();
        assert_eq!(fixture.records_of("b"), [(20, 1), (20, 2)]);
    }
}

#[test]
fn a_damaged_list_is_an_error_until_it_is_written_again() {
    for (list, junk) in [("ancestors.txt", ""), ("inherited.txt", "a/history/da")] {
        let fixture = Fixture::new();
        publish_as(&fixture, "a", 1, 20);
        fixture.inherit("b", &[("a", [20, 20])]).unwrap();
        fs::write(fixture.dir.path().join("b").join(list), junk).unwrap();
        let bucket = fixture.bucket();
        let listed = fixture.runtime.block_on(list_history(&bucket, "b", Timestamp::ZERO));
        assert!(matches!(listed, Err(Error::Inherited(..))), "{list}");
        fixture.inherit("b", &[("a", [20, 20])]).unwrap();
        assert_eq!(fixture.records_of("b"), [(20, 1), (20, 2)]);
    }
}
