//! What a start finds in the log's files. Finding that out changes none of them.
//!
//! Each sector is taken from whichever copy has it. A batch that then still lacks some is judged so:
//!
//! | The batch | It is |
//! |---|---|
//! | Is the last of the open segment, and has an old sector in some copy | Torn. Nobody was told of it, since that takes both copies |
//! | Has a sector that could not be read | Unknown, and the start fails |
//! | Lacks only entries | Kept, and those entries are lost |
//! | Lacks outlines | A gap. The digest of a later batch shows whether a change was lost with it |

use std::{collections::BTreeSet, ops::Range};

use super::{
    Repairs,
    batch::{Change, Prelude},
    folder::{Access, File, FileKind, Folder, PAGE, Pages},
    index::{Index, Place},
    manifest::{Manifest, Segment, SegmentFile},
    sector::{self, SECTOR, Sectors, State},
};
use crate::{Error, Result};

/// A log, as found.
#[derive(Default)]
pub struct Found {
    pub index: Index,
    pub manifest: Manifest,
    /// The files that were being made or removed, or are not to be reused.
    pub unlisted: Vec<u32>,
    pub next_file: u32,
    /// Why it may have forgotten more than the contents of some entries.
    pub doubt: Option<String>,
    /// The last batch of the open segment, after its file and its first sector.
    last_batch: Option<(u32, usize, Pages)>,
}

/// Reads a log that has forgotten no change to any outline.
pub fn recover(folder: &impl Folder, seed: u32) -> Result<Found> {
    let mut found = examine(folder)?;
    if let Some(doubt) = found.doubt {
        return Err(Error::Corrupt(doubt));
    }
    if found.index.segments.is_empty() {
        found.manifest.sequence = seed.into();
    }
    if found.repairs().files > 0 {
        found.suspect_the_rest(folder)?;
    }
    Ok(found)
}

/// Reads all that is left of a log.
pub fn examine(folder: &impl Folder) -> Result<Found> {
    let (mut found, segments) = list(folder)?;
    let (mut digest, mut has_gap) = (0, false);
    for segment in segments {
        let sectors = read_segment(folder, &segment)?;
        let number = segment.file.number;
        found.index.add_segment(segment);
        let mut last = 0..0;
        let end = walk(&segment, &sectors, |numbers, batch| {
            has_gap = batch.is_none();
            if let Some((prelude, changes)) = batch {
                (digest, last) = (prelude.digest, numbers);
                changes.into_iter().for_each(|change| found.replay(number, &sectors, change));
            }
            Ok(())
        })?;
        // A write that was torn may have ended in only one copy.
        let torn_from = if segment.end.is_none() { last.start } else { end };
        let is_damaged = sectors.states(0..torn_from).iter().any(|(_, worse)| !worse.is_written())
            || sectors.states(torn_from..segment.end.unwrap_or(usize::MAX)).iter().any(is_bad)
            || !has_both_copies(folder, segment.file)?;
        let usage = found.index.segments.get_mut(&number).expect("it was just added");
        (usage.segment.end, usage.is_damaged) = (Some(end), is_damaged);
        if segment.end.is_none() && !last.is_empty() && sectors.has(last.clone()) {
            let mut batch = Pages::zeroed(last.len() * SECTOR);
            batch.copy_from_slice(sectors.raw(last.clone()));
            found.last_batch = Some((number, last.start, batch));
        }
    }
    found.index.take_changes(&mut Vec::new(), &mut Vec::new());
    if has_gap {
        found.doubt.get_or_insert("the log has lost its end".into());
    } else if found.index.digest != digest {
        found.doubt.get_or_insert("the log has lost changes to some range".into());
    }
    Ok(found)
}

fn is_bad((_, worse): &(State, State)) -> bool {
    *worse < State::Old
}

impl Found {
    fn replay(&mut self, file: u32, sectors: &Sectors, change: Change) {
        self.index.change(change.range, |outline| *outline = change.outline);
        for (index, offsets) in change.entries {
            let place = sectors.has(sector::holding(&offsets)).then(|| Place::new(file, offsets));
            self.index.place(change.range, index, place.unwrap_or_default());
        }
    }

    /// Damage seldom keeps to one file, and a repair must leave two good copies. So this reads the second
    /// copies that a start otherwise skips, and gives up the free files.
    fn suspect_the_rest(&mut self, folder: &impl Folder) -> Result<()> {
        for usage in self.index.segments.values_mut().filter(|usage| !usage.is_damaged) {
            let Segment { sequence, file, .. } = usage.segment;
            let sectors = Sectors::read_both(folder, file.number, 0..file.sectors, Some(sequence))?;
            usage.is_damaged = sectors.states(0..file.sectors).iter().any(is_bad);
        }
        self.unlisted.extend(self.manifest.free.drain(..).map(|file| file.number));
        Ok(())
    }

    pub fn repairs(&self) -> Repairs {
        let damaged = self.index.segments.values().filter(|usage| usage.is_damaged).count();
        Repairs { files: damaged, lost_entries: self.index.lost_entries() }
    }

    /// Writes the last batch again, before anything is built on it. Its write may have been torn in one
    /// copy, or its sync may have failed, which leaves it in a cache and nowhere else (Rebello and
    /// others, "Can Applications Recover from fsync Failures?", 2020).
    pub fn secure_last_batch(&self, folder: &impl Folder) -> Result<()> {
        let Some((number, first, batch)) = &self.last_batch else { return Ok(()) };
        for name in FileKind::Segment(*number).copies() {
            let file = folder.open(name, Access::Write)?;
            let written = folder.write(file.as_slice(), batch, (first * SECTOR) as u64);
            // The entries of a damaged file are about to be copied forward anyway.
            if !self.index.segments[number].is_damaged {
                written?;
            }
        }
        Ok(())
    }
}

/// Finds the segments, oldest first: by the manifest, or else by the files themselves.
pub fn list(folder: &impl Folder) -> Result<(Found, Vec<Segment>)> {
    let numbers = folder.list()?.into_iter().filter_map(|name| match name.kind {
        FileKind::Segment(number) => Some(number),
        FileKind::Manifest => None,
    });
    let (numbers, mut found) = (BTreeSet::from_iter(numbers), Found::default());
    let (mut segments, mut doubt) = (Vec::new(), Some("has lost both copies of its manifest"));
    if let Some((manifest, listed)) = Manifest::read(folder)? {
        (found.manifest, segments, doubt) = (manifest, listed, None);
        for number in &numbers {
            let start = Sectors::read_both(folder, *number, 0..PAGE / SECTOR, None)?;
            if first_sequence(&start).is_some_and(|it| it > found.manifest.sequence) {
                doubt = Some("has a segment that is newer than its manifest");
            }
        }
    }
    if let Some(doubt) = doubt {
        segments = segments_in(folder, &numbers)?;
        // Otherwise the first start has yet to write anything.
        found.doubt = (!segments.is_empty()).then(|| format!("the log {doubt}"));
    }
    let listed = segments.iter().map(|segment| &segment.file).chain(&found.manifest.free);
    let listed = BTreeSet::from_iter(listed.map(|file| file.number));
    found.next_file = numbers.union(&listed).max().map_or(1, |last| last + 1);
    found.unlisted = numbers.difference(&listed).copied().collect();
    Ok((found, segments))
}

fn first_sequence(sectors: &Sectors) -> Option<u64> {
    Some(Prelude::at(sectors, sectors.next_batch(0)?).sequence)
}

/// The latest segment in each file, as if it were open.
fn segments_in(folder: &impl Folder, numbers: &BTreeSet<u32>) -> Result<Vec<Segment>> {
    let mut segments = Vec::new();
    for &number in numbers {
        let [first, second] = lengths(folder, number)?;
        let file = SegmentFile { number, sectors: first.max(second).div_ceil(SECTOR) };
        let sectors = Sectors::read_both(folder, number, 0..file.sectors, None)?;
        sectors.check_readable(0..file.sectors)?;
        let starts =
            (0..file.sectors).filter(|at| sectors.states(*at..at + 1)[0].0 == State::Starts);
        let sequence = starts.map(|at| Prelude::at(&sectors, at).sequence).max();
        segments.extend(sequence.map(|sequence| Segment { sequence, file, end: None }));
    }
    segments.sort_unstable_by_key(|segment| segment.sequence);
    Ok(segments)
}

/// The length of each copy of a file. One that is missing has none.
fn lengths(folder: &impl Folder, number: u32) -> Result<[usize; 2]> {
    let [first, second] = FileKind::Segment(number)
        .copies()
        .map(|name| folder.open(name, Access::Cached)?.map_or(Ok(0), |file| file.bytes()));
    Ok([first? as usize, second? as usize])
}

fn has_both_copies(folder: &impl Folder, file: SegmentFile) -> Result<bool> {
    Ok(lengths(folder, file.number)?.iter().all(|bytes| *bytes >= file.sectors * SECTOR))
}

/// Reads a closed segment from its first copy if that has all of it, and any other from both.
pub fn read_segment(folder: &impl Folder, segment: &Segment) -> Result<Sectors> {
    let (number, sequence) = (segment.file.number, Some(segment.sequence));
    if let Some(end) = segment.end {
        // This also fills the cache, for the replicas that will apply these entries again.
        let [first, _] = FileKind::Segment(number).copies();
        let sectors = Sectors::read(folder.open(first, Access::Cached)?.as_ref(), 0..end, sequence);
        if sectors.has(0..end) {
            return Ok(sectors);
        }
    }
    let end = segment.end.unwrap_or(segment.file.sectors);
    Sectors::read_both(folder, number, 0..end, sequence)
}

/// Shows `visit` the sectors of each batch of a segment and what it says, or those of each gap. Returns
/// where the segment ends.
pub fn walk(
    segment: &Segment,
    sectors: &Sectors,
    mut visit: impl FnMut(Range<usize>, Option<(Prelude, Vec<Change>)>) -> Result<()>,
) -> Result<usize> {
    let (mut at, end) = (0, segment.end.unwrap_or(segment.file.sectors));
    while at < end {
        let starts = sectors.states(at..at + 1)[0].0 == State::Starts;
        let prelude = starts.then(|| Prelude::at(sectors, at));
        let numbers = match prelude {
            Some(prelude) => at..at + prelude.sectors,
            None => at..sectors.next_batch(at).map_or(end, |next| next.min(end)),
        };
        if prelude.is_none() || !sectors.has(numbers.clone()) {
            // Of a batch whose length is unknown, only the first sector is certainly its own.
            let own = sectors.states(if starts { numbers.clone() } else { at..at + 1 });
            let later = sectors.states(numbers.end..usize::MAX);
            if segment.end.is_none()
                && own.iter().any(|states| states.0 == State::Old || states.1 == State::Old)
                && !later.iter().any(|(better, _)| better.is_written())
            {
                return Ok(at);
            }
            sectors.check_readable(numbers.clone())?;
        }
        let changes = prelude.map(|prelude| prelude.changes(sectors, at)).transpose()?.flatten();
        at = numbers.end;
        visit(numbers, prelude.zip(changes))?;
    }
    Ok(end)
}
