//! Copying what can be read of a log that has lost a batch in both copies, or a whole file.
//!
//! The batches after a lost one still pass their checksums, and say most of what it said. Each holds
//! the whole [`LogMetadata`] of every range that it changes, and a [`BatchTrailer`] with a digest of
//! all ranges' metadata. If the newest metadata that is left has the digest of the last batch, then
//! no vote and no position is lost, but only the contents of some entries. Each of those gets a
//! *placeholder* with its index and term, which its replica treats as any damaged entry. This is the
//! separation of entries from their identifiers in Alagappan and others, "Protocol-Aware Recovery
//! for Consensus-Based Storage" (2018).
//!
//! Otherwise the copy is like an old log, and its store needs a new id.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    io::{self, ErrorKind},
    iter,
    path::{Path, PathBuf},
};

use tally_storage::{Entry, Error, Log, LogWrite, Result, StoredLog};
use tally_types::{RangeId, wire};

use super::{
    BatchTrailer, DiskLog, KEY, TRAILER_GROUP,
    batch::{Batch, file_header},
    files,
    metadata::LogMetadata,
    mirror,
    space::Marks,
    tail,
};
use crate::{
    io_error,
    sync_marker::{Marked, SyncMarker},
};

/// The files that purges have copied old batches to, and those that new batches are appended to.
const REWRITTEN: &str = ".rewrite";
const APPENDED: &str = ".raftlog";
/// The copy is written in batches of about this size.
const BATCH_BYTES: usize = 4 << 20;

/// Raft no longer uses this field.
pub fn is_placeholder(entry: &Entry) -> bool {
    entry.sync_log
}

/// A file of the log and its mirror. Either may be missing.
struct Copies {
    own: Option<Vec<u8>>,
    mirror: Vec<u8>,
    signature: u32,
}

impl Copies {
    fn read((number, path): &(u64, PathBuf)) -> Result<Self> {
        let own = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            own => Some(own.map_err(io_error)?),
        };
        let mirror = mirror::read(path);
        let header = own.iter().chain([&mirror]).find_map(|bytes| file_header(bytes, *number));
        let signature = header.map_or(*number as u32, |(_, signature)| signature);
        Ok(Self { own, mirror, signature })
    }

    /// The better copy of each batch, in order.
    fn batches(&self, secret: Secret) -> Vec<Batch<'_>> {
        let both = self.own.iter().chain([&self.mirror]);
        let mut all: Vec<_> = both.flat_map(|it| batches_in(it, self.signature, secret)).collect();
        all.sort_by_key(|batch| (batch.start, !batch.is_sound));
        all.dedup_by(|next, kept| next.start < kept.end);
        all
    }
}

/// What the trailer of a batch must have. The batches that a purge writes have no trailer.
type Secret = Option<[u8; 8]>;

/// The secret in the first batch that is left.
fn find_secret(appended: &Queue) -> Result<Secret> {
    for file in appended {
        if let Some(trailer) = Copies::read(file)?.batches(None).iter().find_map(trailer_of) {
            return Ok(Some(trailer.secret));
        }
    }
    Ok(None)
}

fn batches_in(bytes: &[u8], signature: u32, secret: Secret) -> Vec<Batch<'_>> {
    let (mut batches, mut from) = (Vec::new(), 0);
    while let Some(batch) = Batch::find(bytes, from, signature) {
        let is_ours = secret.is_none() || trailer_of(&batch).map(|it| it.secret) == secret;
        from = if is_ours { batch.end } else { batch.start + 1 };
        batches.extend(is_ours.then_some(batch));
    }
    batches
}

/// Files with their numbers, oldest first.
type Queue = BTreeSet<(u64, PathBuf)>;

/// The files of one kind that are there or have a mirror.
fn queue(dir: &Path, suffix: &str) -> Result<Queue> {
    let mirrored = mirror::originals(dir).map_err(io_error)?.into_iter();
    let mirrored = mirrored.filter_map(|path| Some((files::number(&path, suffix)?, path)));
    Ok(files::numbered(dir, suffix).map_err(io_error)?.into_iter().chain(mirrored).collect())
}

fn trailer_of(batch: &Batch) -> Option<BatchTrailer> {
    let values = batch.items()?.values;
    wire::decode(values.iter().find(|it| (it.0, it.1) == (TRAILER_GROUP, KEY))?.2).ok()
}

/// Fails if the log has a batch. Without its marker, nothing shows that there were no more.
pub fn check_empty(dir: &Path) -> Result<()> {
    match find_secret(&queue(dir, APPENDED)?)? {
        Some(_) => Err(Error::Corrupt("the log has lost both copies of its sync marker".into())),
        None => Ok(()),
    }
}

/// The number of the last batch that may have been acknowledged, unless damage has hidden that.
pub fn find_last_synced(dir: &Path, marked: &Marked) -> Result<Option<u64>> {
    let Some(sequel) = &marked.sequel else { return Ok(Some(marked.count)) };
    let unknown = || Error::UnknownFormat("the log's sync marker".into());
    let space = tail::load_space(dir, Marks::decode(sequel).ok_or_else(unknown)?);
    let appended = queue(dir, APPENDED)?;
    let Some(file @ (number, path)) = appended.iter().find(|it| it.0 == space.marks.file) else {
        return Ok(None);
    };
    if path.try_exists().map_err(io_error)? {
        mirror::repair(path, *number).map_err(io_error)?;
    }
    // Each of these reads a file and its mirror, and a small node has room for only one pair.
    let secret = find_secret(&appended)?;
    let copies = Copies::read(file)?;
    let batches = copies.batches(secret);
    let is_unwritten = |at: usize| {
        let mut both = copies.own.iter().chain([&copies.mirror]);
        both.any(|bytes| bytes.get(at..).is_some_and(|rest| space.is_unwritten(rest, at)))
    };
    // Batches that were never synced can lie beyond a torn one, so the first such place counts.
    Ok(batches.iter().enumerate().find_map(|(place, batch)| {
        let next = batches.get(place + 1).filter(|next| next.start == batch.end && next.is_sound);
        if next.is_some() || !is_unwritten(batch.end) {
            return None;
        }
        trailer_of(batch).map(|trailer| trailer.number).filter(|last| *last >= marked.count)
    }))
}

/// Recovery cuts each queue's newest file off at the first bad batch, as if that were torn. This
/// fails instead if the batch was synced, or if that file has gone. `synced` is the last that was.
pub fn check_ends(dir: &Path, synced: u64) -> Result<()> {
    if let Some((number, path)) = files::numbered(dir, REWRITTEN).map_err(io_error)?.iter().max() {
        let bytes = repair_and_read(path, *number)?;
        if !beyond_recovery(&bytes, *number, None).is_empty() {
            // A header is synced before any batch. Recovery would start both copies afresh.
            if file_header(&bytes, *number).is_none() {
                return Err(Error::Corrupt(format!("{} has a damaged header", path.display())));
            }
            // Only the digest will show whether these were needed, so the mirror keeps them till then.
            mirror::extend(path, &bytes).map_err(io_error)?;
        }
    }
    let appended = queue(dir, APPENDED)?;
    for file @ (number, path) in appended.iter().rev() {
        let damaged = |what| Err(Error::Corrupt(format!("{} {what}", path.display())));
        if !path.try_exists().map_err(io_error)? {
            // A mirror with no batch may be of a file that a power cut kept from being made.
            if Copies::read(file)?.batches(None).is_empty() {
                continue;
            }
            return damaged("is missing");
        }
        let bytes = repair_and_read(path, *number)?;
        if beyond_recovery(&bytes, *number, None).is_empty() {
            break;
        }
        drop(bytes);
        let (secret, bytes) = (find_secret(&appended)?, fs::read(path).map_err(io_error)?);
        let beyond = beyond_recovery(&bytes, *number, secret);
        // A batch with entries is synced before the next is written.
        let was_synced = beyond.iter().rev().skip(1).any(Batch::has_entries)
            || beyond.iter().filter_map(trailer_of).any(|trailer| trailer.number <= synced);
        return if was_synced { damaged("has a damaged batch") } else { Ok(()) };
    }
    Ok(())
}

fn repair_and_read(path: &Path, number: u64) -> Result<Vec<u8>> {
    mirror::repair(path, number).and_then(|()| fs::read(path)).map_err(io_error)
}

/// The batches that recovery would cut off: all after a gap, and the last before it if its entries
/// are bad.
fn beyond_recovery(bytes: &[u8], number: u64, secret: Secret) -> Vec<Batch<'_>> {
    let (mut end, signature) = file_header(bytes, number).unwrap_or((0, number as u32));
    let mut all = batches_in(bytes, signature, secret);
    let joins = |batch: &&Batch| std::mem::replace(&mut end, batch.end) == batch.start;
    let joined = all.iter().take_while(joins).count();
    let is_torn = all[..joined].last().is_some_and(|last| !last.is_sound);
    all.split_off(joined - usize::from(is_torn))
}

/// See [`DiskLog::peek`].
pub fn peek(
    dir: &Path,
    newest: usize,
    mut visit: impl FnMut(RangeId, &Entry) -> Result<()>,
) -> Result<()> {
    let files = [files::numbered(dir, REWRITTEN), files::numbered(dir, APPENDED)];
    for mut queue in files.into_iter().collect::<io::Result<Vec<_>>>().map_err(io_error)? {
        queue.sort_unstable();
        for (number, path) in queue.iter().rev().take(newest) {
            let bytes = fs::read(path).map_err(io_error)?;
            let Some((start, signature)) = file_header(&bytes, *number) else { continue };
            // It stops at a gap, beyond which users' data could pass for a batch.
            let at = |start| Batch::at(&bytes, start, signature);
            for batch in iter::successors(at(start), |batch| at(batch.end)) {
                Outline::default().add(&batch)?;
                for (group, entry) in batch.entries().unwrap_or_default() {
                    visit(RangeId(group), &entry)?;
                }
            }
        }
    }
    Ok(())
}

/// See [`DiskLog::salvage`].
pub fn copy(dir: &Path, new: &DiskLog, record: RangeId) -> Result<bool> {
    let (rewritten, appended) = (queue(dir, REWRITTEN)?, queue(dir, APPENDED)?);
    let secret = find_secret(&appended)?;
    let mut outline = Outline::read(&rewritten, None)?;
    outline.update(Outline::read(&appended, secret)?);
    let synced = SyncMarker::open(dir)?.1.map_or(Ok(None), |it| find_last_synced(dir, &it))?;
    let is_whole = synced.is_some_and(|synced| outline.is_whole(synced));

    let logs = outline.ranges.into_iter().map(|(group, it)| (RangeId(group), it.describe()));
    let mut copy = NewLog::new(logs.collect());
    let mut last_record = None;
    let rewritten = rewritten.iter().map(|file| (file, None));
    for (file, secret) in rewritten.chain(appended.iter().map(|file| (file, secret))) {
        for batch in Copies::read(file)?.batches(secret) {
            for (group, entry) in batch.entries().unwrap_or_default() {
                if RangeId(group) != record {
                    copy.add(RangeId(group), entry);
                } else if copy.logs.get(&record).is_some_and(|it| it.0.last_index == entry.index) {
                    last_record = Some(entry);
                }
            }
            copy.write(new, BATCH_BYTES)?;
        }
    }
    let is_whole = is_whole && last_record.is_some() == copy.logs.contains_key(&record);
    match last_record.filter(|_| is_whole) {
        Some(entry) => copy.add(record, entry),
        None => _ = copy.logs.remove(&record),
    }
    copy.finish(new).map(|()| is_whole)
}

/// The newest of all that the footers say.
#[derive(Default)]
struct Outline {
    ranges: BTreeMap<u64, LogMetadata>,
    trailer: BatchTrailer,
    /// If only its mirror is left of the newest file, the last batch there that is known to be synced.
    mirrored_through: Option<u64>,
}

impl Outline {
    fn read(files: &Queue, secret: Secret) -> Result<Self> {
        let mut outline = Self::default();
        for file in files {
            let copies = Copies::read(file)?;
            let batches = copies.batches(secret);
            batches.iter().try_for_each(|batch| outline.add(batch))?;
            if !batches.is_empty() {
                let synced = batches.iter().rfind(|it| it.has_entries()).and_then(trailer_of);
                let number = synced.map_or(outline.trailer.number, |trailer| trailer.number);
                outline.mirrored_through = copies.own.is_none().then_some(number);
            }
        }
        Ok(outline)
    }

    fn add(&mut self, batch: &Batch) -> Result<()> {
        for (group, key, value) in batch.items().unwrap_or_default().values {
            match group {
                _ if key != KEY => {}
                TRAILER_GROUP => self.trailer = wire::decode(value)?,
                _ => _ = self.ranges.insert(group, wire::decode(value)?),
            }
        }
        Ok(())
    }

    /// A file that is kept for reuse can be older than what a purge has copied.
    fn update(&mut self, appended: Self) {
        for (group, metadata) in appended.ranges {
            if self.ranges.get(&group).is_none_or(|copied| copied.rank() <= metadata.rank()) {
                self.ranges.insert(group, metadata);
            }
        }
        (self.trailer, self.mirrored_through) = (appended.trailer, appended.mirrored_through);
    }

    /// A mirror's writes may fail. So it is taken to end where its file did only if the marker ends
    /// there too.
    fn is_whole(&self, synced: u64) -> bool {
        let hashes = self.ranges.iter().map(|(group, metadata)| metadata.encode(*group).1);
        self.trailer.number > 0
            && hashes.fold(0, |digest, hash| digest ^ hash) == self.trailer.digest
            && (self.mirrored_through.unwrap_or(0)..=self.trailer.number).contains(&synced)
    }
}

/// The new log, in the making.
struct NewLog {
    /// What each range's log is to be, and its next index, or zero until it is begun.
    logs: BTreeMap<RangeId, (StoredLog, u64)>,
    writes: Vec<(RangeId, LogWrite)>,
    bytes: usize,
}

impl NewLog {
    fn new(logs: Vec<(RangeId, StoredLog)>) -> Self {
        let logs = logs.into_iter().map(|(range, log)| (range, (log, 0))).collect();
        Self { logs, writes: Vec::new(), bytes: 0 }
    }

    /// Takes an entry, if the range's log is to have one with its index and term.
    fn add(&mut self, range: RangeId, entry: Entry) {
        let is_wanted = |(log, next): &(StoredLog, u64)| {
            entry.index >= (*next).max(log.base.index + 1)
                && log.term_at(entry.index) == Some(entry.term)
        };
        if self.logs.get(&range).is_some_and(is_wanted) {
            self.bytes += entry.data.len() + size_of::<Entry>();
            self.extend(range, entry.index, Some(entry));
        }
    }

    /// Adds placeholders up to `end`, and then `entry`.
    fn extend(&mut self, range: RangeId, end: u64, entry: Option<Entry>) {
        let (log, next) = self.logs.get_mut(&range).expect("it is in the outline");
        if *next == 0 {
            *next = log.base.index + 1;
            let writes = [LogWrite::Reset(log.base), LogWrite::HardState(log.hard_state.clone())];
            self.writes.extend(writes.map(|write| (range, write)));
        }
        let placeholder = |index| {
            let term = log.term_at(index).expect("it is within the log");
            Entry { index, term, sync_log: true, ..Entry::default() }
        };
        let entries: Vec<_> = (*next..end).map(placeholder).chain(entry).collect();
        *next += entries.len() as u64;
        if !entries.is_empty() {
            self.writes.push((range, LogWrite::Append(entries)));
        }
    }

    /// Writes what has been added, if that is at least `bytes`.
    fn write(&mut self, new: &DiskLog, bytes: usize) -> Result<()> {
        if self.bytes >= bytes {
            self.writes.sort_by_key(|(range, _)| *range);
            new.write(&std::mem::take(&mut self.writes), true)?;
            self.bytes = 0;
        }
        Ok(())
    }

    fn finish(mut self, new: &DiskLog) -> Result<()> {
        let ends = self.logs.iter().map(|(range, (log, _))| (*range, log.last_index + 1));
        for (range, end) in ends.collect::<Vec<_>>() {
            self.extend(range, end, None);
        }
        self.write(new, 0)
    }
}
