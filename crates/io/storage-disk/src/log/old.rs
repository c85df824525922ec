//! Reading the log of release 0.2.0 or earlier, which was on raft-engine, in order to convert it.
//!
//! Such a log has two queues of files, each file with a mirror. New batches were *appended* to one, and
//! purges *rewrote* what they kept to the other. A batch holds the whole [`Outline`] of every range that
//! it changes. An appended one ends with a [`BatchTrailer`], which has a digest of all outlines. If the
//! newest outlines that are left have the digest of the last batch, then no vote is lost.
//!
//! The [sync marker](crate::sync_marker) counts the batches that may have been acknowledged, or says
//! how to recognise the unwritten [`space`] after them.

mod batch;
mod files;
mod space;

use std::{collections::BTreeMap, iter, path::Path};

use serde::{Deserialize, Serialize};
use tally_storage::{Entry, Error, Folder, Import, Outline, Result, SegmentedLog};
use tally_types::{RangeId, wire};

use self::{
    batch::Batch,
    files::{APPENDED, Copies, Queue, REWRITTEN, Secret},
    space::Space,
};
use crate::sync_marker::{self, Marked};

pub const FORMAT: &str = "tallydb log 1";
/// The raft-engine group that holds the trailer. Every other group is a range.
const TRAILER_GROUP: u64 = u64::MAX;
/// The key under which a group keeps its outline, or the trailer.
const KEY: &[u8] = b"o";

#[derive(Default, Serialize, Deserialize)]
struct BatchTrailer {
    /// Counts batches.
    number: u64,
    /// The hashes of all ranges' outlines, combined with exclusive or.
    digest: u64,
    /// Random, and the same in all of a log's batches. Users' data can hold what looks like a batch.
    secret: [u8; 8],
}

type Outlines = BTreeMap<RangeId, Outline>;

/// Whether a file in the log's own folder has a name that only this format uses.
pub fn is_own(name: &str) -> bool {
    name.ends_with(APPENDED) || name.ends_with(REWRITTEN) || sync_marker::FILES.contains(&name)
}

fn trailer_of(batch: &Batch) -> Option<BatchTrailer> {
    let values = batch.items()?.values;
    wire::decode(values.iter().find(|it| (it.0, it.1) == (TRAILER_GROUP, KEY))?.2).ok()
}

/// Shows `visit` every entry that passes its checksum.
pub fn peek(dir: &Path, mut visit: impl FnMut(RangeId, &Entry) -> Result<()>) -> Result<()> {
    for queue in [Queue::list(dir, REWRITTEN)?, Queue::list(dir, APPENDED)?] {
        for number in &queue.numbers {
            let copies = queue.read(*number)?;
            // It stops at a gap, beyond which users' data could pass for a batch.
            let at = |start| Batch::at(copies.own.as_deref()?, start, copies.signature);
            for batch in iter::successors(at(copies.start), |batch| at(batch.end)) {
                Footers::default().add(&batch)?;
                for (group, entry) in batch.entries().unwrap_or_default() {
                    visit(RangeId(group), &entry)?;
                }
            }
        }
    }
    Ok(())
}

/// Copies all that can be read of the log in `dir` to the empty log `new`, but for a write that was torn.
/// Returns as [`Import::finish`] does.
pub fn copy(dir: &Path, new: &SegmentedLog<impl Folder>, record: RangeId) -> Result<bool> {
    let (rewritten, appended) = (Queue::list(dir, REWRITTEN)?, Queue::list(dir, APPENDED)?);
    let secret = find_secret(&appended)?;
    let synced = match sync_marker::read(dir)? {
        Some(marked) => find_last_synced(dir, &appended, secret, &marked)?,
        // A log with a batch and no marker is a damaged one.
        None => secret.is_none().then_some(0),
    };
    let mut old = OldLog { rewritten, appended, secret, synced, torn: None, read_failure: None };
    old.torn = old.find_torn()?;
    let (outlines, is_whole) = old.outlines()?;

    let mut import = Import::new(new, outlines, record);
    old.visit(|_, _, batches| {
        let entries = batches.iter().flat_map(|batch| batch.entries().unwrap_or_default());
        // An earlier salvage has marked the entries that it could not read.
        let mut entries = entries.filter(|(_, entry)| !entry.sync_log);
        entries.try_for_each(|(group, entry)| import.add(RangeId(group), entry))
    })?;
    let is_whole = import.finish(is_whole)?;
    match old.read_failure {
        // The next start may be able to read what is missing.
        Some(why) if !is_whole || new.lost_entries() > 0 => Err(Error::Io(why)),
        _ => Ok(is_whole),
    }
}

/// The secret in the first batch that is left.
fn find_secret(appended: &Queue) -> Result<Secret> {
    for number in &appended.numbers {
        if let Some(trailer) = appended.read(*number)?.batches(None).iter().find_map(trailer_of) {
            return Ok(Some(trailer.secret));
        }
    }
    Ok(None)
}

/// The number of the last batch that may have been acknowledged, unless damage has hidden that.
fn find_last_synced(
    dir: &Path,
    appended: &Queue,
    secret: Secret,
    marked: &Marked,
) -> Result<Option<u64>> {
    let Some(sequel) = &marked.sequel else { return Ok(Some(marked.count)) };
    let space = Space::load(dir, sequel)?;
    let copies = appended.read(space.file)?;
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

struct OldLog {
    rewritten: Queue,
    appended: Queue,
    secret: Secret,
    synced: Option<u64>,
    /// The appended file in which a write was torn, and the offset from which its batches do not count.
    torn: Option<(u64, usize)>,
    read_failure: Option<String>,
}

impl OldLog {
    /// Finds the first gap or bad batch of the newest file, unless it or a later batch was synced.
    fn find_torn(&self) -> Result<Option<(u64, usize)>> {
        let Some((&number, synced)) = self.appended.numbers.last().zip(self.synced) else {
            return Ok(None);
        };
        let copies = self.appended.read(number)?;
        let (batches, mut end) = (copies.batches(self.secret), copies.start);
        let is_synced = |batch: &Batch| trailer_of(batch).is_none_or(|it| it.number <= synced);
        for (place, batch) in batches.iter().enumerate() {
            let rest = &batches[place..];
            // A batch with entries was synced before the next was written.
            if (batch.start != end || !batch.is_sound)
                && !rest.iter().rev().skip(1).any(Batch::has_entries)
                && !rest.iter().any(is_synced)
            {
                return Ok(Some((number, end)));
            }
            end = batch.end;
        }
        Ok(None)
    }

    /// Shows `visit` each file's batches, oldest first. An appended file comes with its number.
    fn visit(
        &mut self,
        mut visit: impl FnMut(Option<u64>, &Copies, &[Batch]) -> Result<()>,
    ) -> Result<()> {
        for (queue, is_appended) in [(&self.rewritten, false), (&self.appended, true)] {
            for &number in &queue.numbers {
                let (copies, appended) = (queue.read(number)?, is_appended.then_some(number));
                let mut batches = copies.batches(self.secret.filter(|_| is_appended));
                if let Some((_, end)) = self.torn.filter(|(file, _)| Some(*file) == appended) {
                    batches.retain(|batch| batch.start < end);
                }
                visit(appended, &copies, &batches)?;
                self.read_failure = self.read_failure.take().or(copies.read_failure);
            }
        }
        Ok(())
    }

    /// The newest outlines that are left, and whether they are known to be the last ones.
    fn outlines(&mut self) -> Result<(Outlines, bool)> {
        // Purged files were kept for reuse under their old names, before a gap in the numbers.
        let numbers = self.appended.numbers.chunk_by(|a, b| a + 1 == *b);
        let first_in_use = numbers.last().map_or(0, |newest| newest[0]);
        let [mut rewritten, mut before_gap, mut in_use] = <[Footers; 3]>::default();
        let mut mirrored_through = None;
        self.visit(|appended, copies, batches| {
            let footers = match appended {
                None => &mut rewritten,
                Some(number) if number < first_in_use => &mut before_gap,
                Some(_) => &mut in_use,
            };
            batches.iter().try_for_each(|batch| footers.add(batch))?;
            if appended.is_some() && !batches.is_empty() {
                let synced = batches.iter().rfind(|it| it.has_entries()).and_then(trailer_of);
                let number = synced.map_or(footers.trailer.number, |trailer| trailer.number);
                mirrored_through = copies.own.is_none().then_some(number);
            }
            Ok(())
        })?;
        let trailer = if in_use.trailer.number > 0 { in_use.trailer } else { before_gap.trailer };
        let fits = |outlines: &Outlines| {
            let hashes = outlines.iter().map(|(range, it)| it.encode(*range, &mut Vec::new()));
            hashes.fold(0, |digest, hash| digest ^ hash) == trailer.digest
        };
        let mut outlines = rewritten.outlines.clone();
        outlines.extend(in_use.outlines.clone());
        if !fits(&outlines) {
            // The gap may be a file that is lost.
            outlines = rewritten.outlines;
            before_gap.outlines.extend(in_use.outlines);
            for (range, outline) in before_gap.outlines {
                if outlines.get(&range).is_none_or(|copied| rank(copied) <= rank(&outline)) {
                    outlines.insert(range, outline);
                }
            }
        }
        // A mirror's writes could fail. So it is taken to end where its file did only if the marker ends
        // there too.
        let possible = mirrored_through.unwrap_or(0)..=trailer.number;
        let is_whole = fits(&outlines) && self.synced.is_some_and(|it| possible.contains(&it));
        Ok((outlines, is_whole))
    }
}

/// Of two outlines of one range, the later nearly always has the higher rank.
fn rank(outline: &Outline) -> impl Ord + use<> {
    let log = outline.clone().describe();
    let hard = &log.hard_state;
    (hard.term, log.base.index, hard.commit, log.last().term, log.last_index, hard.vote)
}

/// The newest of all that some batches' footers say.
#[derive(Default)]
struct Footers {
    outlines: Outlines,
    trailer: BatchTrailer,
}

impl Footers {
    fn add(&mut self, batch: &Batch) -> Result<()> {
        for (group, key, value) in batch.items().unwrap_or_default().values {
            match group {
                _ if key != KEY => {}
                TRAILER_GROUP => self.trailer = wire::decode(value)?,
                _ => _ = self.outlines.insert(RangeId(group), wire::decode(value)?),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::stored::<super::BatchTrailer>("log-batch-trailer");
    }
}
