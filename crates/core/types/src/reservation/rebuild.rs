//! Reading a row's index of reservations back from its history.

use std::collections::VecDeque;

use super::{Note, ReservationIndex, Summary};
use crate::{DataRequest, Failure, Head, Key, Response, Timestamp};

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
}

fn summary(head: &Head) -> Option<&Summary> {
    head.row.as_ref()?.reserved.list().err()
}

impl Rebuild {
    /// `None` if the row needs no index.
    pub fn new(key: &Key, head: &Head) -> Option<Self> {
        let (from, through) = (summary(head)?.from, head.written);
        Some(Self { key: key.clone(), from, through, next: through, notes: VecDeque::new() })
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
                self.notes.push_front((written, *note));
            }
            if written == self.from {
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
        self.notes.extend(summary.notes.iter().map(|note| (head.written, *note)));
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
        let mut index = ReservationIndex::default();
        self.notes.into_iter().for_each(|(written, note)| index.apply(note, written));
        index
    }
}
