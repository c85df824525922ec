//! The pages that a [cursor](super::cursor) reads of a stored run.

use std::{borrow::Cow, sync::Arc};

use bytes::Bytes;
use tally_types::{Position, Span, Timestamp, is_collected, testhooks::reached};

use super::{
    cursor::Wanted,
    heads::Heads,
    run::{Index, Page, Run},
};
use crate::{Error, Result};

/// The pages of a run that may have wanted entries in a span.
pub struct StoredPages<'a> {
    run: &'a Run,
    span: &'a Span,
    wanted: Wanted,
    section: usize,
    pages: SectionPages<'a>,
    /// The page of that section to read next.
    next_page: usize,
}

enum SectionPages<'a> {
    Stored(Cow<'a, Arc<Index<Page>>>),
    /// They stand in for the section's own pages.
    Heads(&'a Heads),
}

impl<'a> SectionPages<'a> {
    fn of(run: &'a Run, section: usize, span: &Span, wanted: Wanted) -> Result<Self> {
        // If the span began among a row's versions in the section, that row's head would lie outside it.
        let start = &span.start;
        let needs_only_heads = wanted.heads_only
            && run.summary.newest <= wanted.through
            && !is_collected(&start.key)
            && (start.at == Timestamp::MAX || *start <= run.sections.items[section].first);
        if needs_only_heads && let Some(heads) = run.heads(section) {
            reached("heads read in place of pages");
            return Ok(Self::Heads(heads));
        }
        run.pages(section, wanted.access).map(Self::Stored)
    }

    /// The first page that may have something at or after `position`.
    fn find(&self, position: &Position) -> Result<usize> {
        match self {
            Self::Stored(pages) => Ok(pages.find(position)),
            Self::Heads(heads) => heads.first_page_for(&position.key),
        }
    }
}

impl<'a> StoredPages<'a> {
    pub fn open(run: &'a Run, span: &'a Span, wanted: Wanted) -> Result<Self> {
        let section = run.sections.find(&span.start);
        let pages = SectionPages::of(run, section, span, wanted);
        let pages = pages.inspect_err(|error| run.table.note_damage(error, &span.start))?;
        Ok(Self { run, span, wanted, section, next_page: pages.find(&span.start)?, pages })
    }

    pub fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            let number = self.next_page;
            self.next_page += 1;
            match &self.pages {
                SectionPages::Heads(heads) if number < heads.page_count() => {
                    return Ok(Some(heads.page(number)));
                }
                SectionPages::Stored(pages) if number < pages.items.len() => {
                    let page = &pages.items[number];
                    if page.first >= self.span.end {
                        return Ok(None);
                    } else if self.wanted.may_be_on(page) {
                        let block = self.run.table.read(page.block, self.wanted.access);
                        return block.inspect_err(|it| self.note_damage(it, &page.first)).map(Some);
                    }
                }
                _ => {
                    let next = self.run.sections.items.get(self.section + 1);
                    if next.is_none_or(|next| next.first >= self.span.end) {
                        return Ok(None);
                    }
                    self.enter(self.section + 1)?;
                }
            }
        }
    }

    /// Makes the page with `target` the next, unless that is the last one read. Returns whether it did.
    #[inline]
    pub fn skip_to(&mut self, target: &Position) -> Result<bool> {
        if let SectionPages::Stored(pages) = &self.pages
            && pages.items.get(self.next_page).is_some_and(|next| next.first > *target)
        {
            return Ok(false);
        }
        let section = self.run.sections.find(target);
        if section > self.section {
            self.enter(section)?;
        }
        let page = self.pages.find(target)?;
        let is_ahead = page >= self.next_page;
        self.next_page = self.next_page.max(page);
        Ok(is_ahead)
    }

    fn enter(&mut self, section: usize) -> Result<()> {
        let (run, first) = (self.run, &self.run.sections.items[section].first);
        let pages = SectionPages::of(run, section, self.span, self.wanted);
        self.pages = pages.inspect_err(|error| self.note_damage(error, first))?;
        (self.section, self.next_page) = (section, 0);
        Ok(())
    }

    /// Takes the error of a block that begins at `first`, and notes a position within the span.
    fn note_damage(&self, error: &Error, first: &Position) {
        let noted = if self.span.contains(first) { first } else { &self.span.start };
        self.run.table.note_damage(error, noted);
    }
}
