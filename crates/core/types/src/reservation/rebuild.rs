//! Reading a row's index of reservations back from its history.

use std::collections::{BTreeSet, VecDeque};

use super::{FoundReservations, Note, Reservation, ReservationIndex, Summary};
use crate::{DataRequest, Failure, Head, Key, Response, Timestamp, Uptime};

/// An index in the making. It goes through the row's versions from the newest, a page at a time.
#[derive(Debug)]
pub struct Rebuild {
    key: Key,
    /// The oldest version to read, and the newest.
    from: Timestamp,
    through: Timestamp,
    /// Where the next page begins.
    next: Timestamp,
    /// Oldest first, each with its version's timestamp.
    notes: VecDeque<(Timestamp, Note)>,
    search: Option<Search>,
}

/// The reservations that a rebuild has been narrowed to.
#[derive(Debug)]
struct Search {
    sought: BTreeSet<Reservation>,
    /// Those of which no note so far says what is left.
    missing: BTreeSet<Reservation>,
}

impl Search {
    /// Takes a note, and returns whether that is worth keeping.
    fn sift(&mut self, note: &Note) -> bool {
        let is_sought = self.sought.contains(note.reservation());
        if is_sought && !matches!(note, Note::Taken(..)) {
            self.missing.remove(note.reservation());
        }
        is_sought
    }
}

fn summary(head: &Head) -> Option<&Summary> {
    head.row.as_ref()?.reserved.list().err()
}

impl Rebuild {
    /// `None` if the row needs no index.
    pub fn new(key: &Key, head: &Head) -> Option<Self> {
        let (from, through) = (summary(head)?.from, head.written);
        Some(Self {
            key: key.clone(),
            from,
            through,
            next: through,
            notes: VecDeque::new(),
            search: None,
        })
    }

    /// Makes it a *search*, which keeps only the notes of these reservations, and ends once it has met them all.
    /// A search stays as it is, since it has already passed over the notes of others.
    pub fn narrow(&mut self, sought: &BTreeSet<Reservation>) {
        if self.search.is_none() {
            let mut search = Search { sought: sought.clone(), missing: sought.clone() };
            self.notes.retain(|(_, note)| search.sift(note));
            self.notes.shrink_to_fit();
            self.search = Some(search);
        }
    }

    /// Whether it has been [narrowed](Self::narrow).
    pub fn is_search(&self) -> bool {
        self.search.is_some()
    }

    /// The request for the next page, of up to `limit` versions.
    pub fn request(&self, limit: u32) -> DataRequest {
        let (key, after) = (self.key.clone(), self.from.previous());
        DataRequest::HistoryAfter { key, at: self.next, after, limit }
    }

    /// Takes the answer, and returns whether it was the last. Fails if the history is not the row's, as a
    /// deposed leaseholder may find.
    pub fn add_page(&mut self, response: Response) -> Result<bool, Failure> {
        let Response::History { versions, next, .. } = response else {
            return Err(Failure::Unavailable);
        };
        let newest = versions.first().map(|version| version.head.written);
        if self.next == self.through && newest != Some(self.through) {
            return Err(Failure::Unavailable);
        }
        for version in &versions {
            let Head { written, .. } = version.head;
            for note in summary(&version.head).ok_or(Failure::Unavailable)?.notes.iter().rev() {
                if self.search.as_mut().is_none_or(|search| search.sift(note)) {
                    self.notes.push_front((written, *note));
                }
            }
            if written == self.from || self.search.as_ref().is_some_and(|it| it.missing.is_empty())
            {
                return Ok(true);
            }
        }
        self.next = next.filter(|next| *next >= self.from).ok_or(Failure::Unavailable)?;
        Ok(false)
    }

    /// Follows a write that came after the rebuild began. Returns false if that has ended the row's summary,
    /// and with it the use of this rebuild.
    pub fn add_write(&mut self, head: &Head) -> bool {
        let Some(summary) = summary(head) else { return false };
        // A tied write has the notes of its whole version.
        while self.notes.pop_back_if(|(written, _)| *written == head.written).is_some() {}
        let notes = summary.notes.iter();
        let kept = notes.filter(|note| self.search.as_mut().is_none_or(|search| search.sift(note)));
        self.notes.extend(kept.map(|note| (head.written, *note)));
        true
    }

    /// Has it read no version older than this one, and says whether that is among those that it would read.
    pub(super) fn stop_at(&mut self, version: Timestamp) -> bool {
        let is_among = (self.from..=self.through).contains(&version);
        if is_among {
            self.from = version;
        }
        is_among
    }

    /// The newest version that it has read, and the notes of all.
    pub(super) fn into_notes(self) -> (Timestamp, VecDeque<(Timestamp, Note)>) {
        (self.through, self.notes)
    }

    /// The index, once the last page is in.
    pub fn finish(self) -> ReservationIndex {
        assert!(!self.is_search(), "a search makes no whole index");
        let mut index = ReservationIndex::default();
        self.notes.into_iter().for_each(|(written, note)| index.apply(note, written));
        index
    }

    /// Adds the results of a search to what has been `found`, once the last page is in.
    pub fn finish_search(mut self, found: &mut FoundReservations, now: Uptime) {
        let Search { sought, .. } = self.search.take().expect("it has been narrowed");
        let index = self.finish();
        sought.into_iter().for_each(|each| found.insert(each, index.left_of(&each), now));
    }
}
