//! Writing a run.

use std::mem;

use bytes::Bytes;
use tally_types::{
    Key, Position, Timestamp,
    testhooks::{Bug, planted},
    wire,
};

use super::{Kind, Page, Section, Summary};
use crate::{
    Result,
    paged::{
        Options,
        filter::Filter,
        heads::{Heads, HeadsWriter, LastRow},
        key_codec::PackedKey,
        page::{Body, Entry, Packed, Packer, PageWriter},
        table::TableWriter,
    },
};

/// A run in the making. Several can write to one table at once.
pub struct RunWriter {
    options: Options,
    summary: Summary,
    sections: Vec<Section>,
    /// The pages of the section in the making. The last is still in `page`, if that is not empty.
    pages: Vec<Page>,
    page: PageWriter,
    /// As [`Page::oldest_version`], of that page.
    oldest_version: Timestamp,
    packer: Packer,
    /// The hashes of that section's keys, and its highest id.
    hashes: Vec<u64>,
    highest_id: u128,
    last_row: LastRow,
    /// If it makes heads: those of the section in the making, and of the sections before.
    heads: Option<(Box<HeadsWriter>, Vec<Heads>)>,
}

impl RunWriter {
    pub fn new(kind: Kind, mut options: Options) -> Self {
        // A checkpoint's entries are small, and a load of a row may wait while a section's heads are made.
        if kind == Kind::Checkpoint {
            options.section_pages = options.section_pages.div_ceil(4);
        }
        let summary = Summary { kind, ..Summary::default() };
        let (sections, pages, page, packer, hashes, highest_id, last_row, heads) =
            Default::default();
        let oldest_version = Timestamp::MAX;
        Self {
            options,
            summary,
            sections,
            pages,
            page,
            oldest_version,
            packer,
            hashes,
            highest_id,
            last_row,
            heads,
        }
    }

    /// Has it make the sections' heads too, if the run is history.
    pub fn make_heads(&mut self) {
        self.heads = Some(Default::default());
    }

    /// Adds an entry, which must lie after all those before.
    pub fn add(&mut self, key: &[u8], entry: Entry, table: &mut TableWriter) -> Result<()> {
        let mut packer = mem::take(&mut self.packer);
        let added = self.add_packed(&packer.pack(key, entry), table);
        self.packer = packer;
        added
    }

    /// As [`Self::add`], for an entry from another page.
    #[inline(never)]
    pub fn add_packed(&mut self, entry: &Packed, table: &mut TableWriter) -> Result<()> {
        let is_record = matches!(entry.body, Body::Record { .. });
        let id = is_record.then(|| (entry.key.rank(), self.options.hash_packed(entry.key)));
        self.add_known(entry, id, table)
    }

    /// The same, given the rank and the hash of a record's key.
    #[inline(always)]
    pub fn add_known(
        &mut self,
        entry: &Packed,
        id: Option<(u128, u64)>,
        table: &mut TableWriter,
    ) -> Result<()> {
        if self.page.bytes() == 0 {
            self.begin_page(entry.key, entry.at());
        }
        self.summary.note_time(entry.time);
        if let Body::Record { .. } = entry.body {
            let (rank, hash) = id.expect("it is a record");
            entry.key.raise_to_name(rank, &mut self.highest_id);
            if !planted(Bug::FilterMissesIds) {
                self.hashes.push(hash);
            }
        } else {
            self.oldest_version = self.oldest_version.min(entry.time);
            if let Body::Forgotten { bytes } = entry.body {
                self.summary.forgotten_bytes += bytes;
            }
            if self.summary.kind == Kind::History && self.last_row.replace(entry.key) {
                self.hashes.push(self.options.hash_packed(entry.key));
                if let Some((heads, _)) = &mut self.heads {
                    heads.add(entry);
                }
            }
        }
        self.page.add_packed(entry);
        if self.page.bytes() >= self.options.page_bytes {
            self.end_page(table)?;
            if self.pages.len() >= self.options.section_pages {
                self.end_section(table)?;
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn begin_page(&mut self, key: PackedKey<&[u8]>, at: Timestamp) {
        let first = Position { key: key.spell(Key::new), at };
        assert!(self.pages.last().is_none_or(|last| last.first < first), "a run is sorted");
        self.pages.push(Page { first, block: 0, bytes: 0, oldest_version: Timestamp::MAX });
    }

    fn end_page(&mut self, table: &mut TableWriter) -> Result<()> {
        let page = self.pages.last_mut().expect("one is open");
        page.bytes = self.page.bytes() as u32;
        page.oldest_version = mem::replace(&mut self.oldest_version, Timestamp::MAX);
        page.block = table.add(self.page.finish())?;
        table.page_bytes += u64::from(page.bytes);
        Ok(())
    }

    fn end_section(&mut self, table: &mut TableWriter) -> Result<()> {
        let filter = match self.summary.kind {
            Kind::History => Filter::encode(&self.hashes, self.options.filter_piece_bytes),
            _ => Vec::new(),
        };
        let (first, highest_id) = (self.pages[0].first.clone(), mem::take(&mut self.highest_id));
        self.add_section(first, highest_id, filter, table)?;
        if let Some((writer, made)) = &mut self.heads {
            made.push(writer.finish());
        }
        self.pages.clear();
        self.hashes.clear();
        self.last_row = LastRow::default();
        Ok(())
    }

    /// Adds a section with the pieces of this filter, and with the pages since the last section, if there are any.
    pub fn add_section(
        &mut self,
        first: Position,
        highest_id: u128,
        filter: Vec<Bytes>,
        table: &mut TableWriter,
    ) -> Result<()> {
        let mut filter_block = None;
        for piece in filter {
            filter_block.get_or_insert(table.add(piece)?);
        }
        self.summary.highest_id = self.summary.highest_id.max(highest_id);
        let bytes = self.pages.iter().map(|page| u64::from(page.bytes)).sum();
        let blocks = (table.add(wire::encode(&self.pages).into())?, filter_block);
        self.sections.push(Section::new(first, bytes, highest_id, blocks));
        Ok(())
    }

    /// Adds all the entries of `next`, which has been writing to the same table.
    pub fn join(&mut self, mut next: Self, table: &mut TableWriter) -> Result<()> {
        self.end_open_section(table)?;
        next.end_open_section(table)?;
        let meeting = self.sections.last().zip(next.sections.first());
        assert!(meeting.is_none_or(|(last, first)| last.first < first.first), "a run is sorted");
        self.sections.extend(next.sections);
        let (own, other) = (self.summary, next.summary);
        self.summary = Summary {
            kind: own.kind,
            oldest: own.oldest.min(other.oldest),
            newest: own.newest.max(other.newest),
            highest_id: own.highest_id.max(other.highest_id),
            forgotten_bytes: own.forgotten_bytes + other.forgotten_bytes,
        };
        Ok(())
    }

    /// Writes the rest, and returns the block for [`Run::open`](super::Run::open).
    pub fn finish(self, table: &mut TableWriter) -> Result<u32> {
        self.finish_with_heads(table).map(|(root, _)| root)
    }

    /// The same, with any heads that it has [made](Self::make_heads).
    pub fn finish_with_heads(mut self, table: &mut TableWriter) -> Result<(u32, Vec<Heads>)> {
        self.end_open_section(table)?;
        let root = table.add(wire::encode(&(self.summary, self.sections)).into())?;
        Ok((root, self.heads.map(|(_, made)| made).unwrap_or_default()))
    }

    fn end_open_section(&mut self, table: &mut TableWriter) -> Result<()> {
        if self.page.bytes() > 0 {
            self.end_page(table)?;
        }
        if !self.pages.is_empty() {
            self.end_section(table)?;
        }
        Ok(())
    }
}
