//! An index of reservations that a reader brings up to date from the row's history.

use super::{Rebuild, ReservationIndex};
use crate::{DataRequest, Failure, Head, Key, Response, Timestamp};

/// The index of one row, as of the last version that it has reached. It reads only the versions since then.
#[derive(Debug, Default)]
pub struct IndexFollower {
    index: ReservationIndex,
    /// That version, and how many of its notes are in the index. A tied write can add more to it.
    reached: Option<(Timestamp, usize)>,
    reading: Option<Rebuild>,
}

impl IndexFollower {
    /// Sets out for this version, whose row must be [summarized](super::Reservations::is_summarized).
    pub fn aim_at(&mut self, key: &Key, head: &Head) {
        let mut rebuild = Rebuild::new(key, head).expect("the row is summarized");
        if !self.reached.is_some_and(|(version, _)| rebuild.stop_at(version)) {
            *self = Self::default();
        }
        self.reading = Some(rebuild);
    }

    /// The request for the next page of up to `limit` versions, unless it has arrived.
    pub fn request(&self, limit: u32) -> Option<DataRequest> {
        Some(self.reading.as_ref()?.request(limit))
    }

    /// Takes the answer. If that is not the row's history, it fails, and has then forgotten everything.
    pub fn add_page(&mut self, response: Response) -> Result<(), Failure> {
        let mut rebuild = self.reading.take().expect("a page was asked for");
        if !rebuild.add_page(response).inspect_err(|_| *self = Self::default())? {
            self.reading = Some(rebuild);
            return Ok(());
        }
        let (version, notes) = rebuild.into_notes();
        let in_last = notes.iter().rev().take_while(|(written, _)| *written == version).count();
        let known = self.reached.replace((version, in_last)).map_or(0, |(_, known)| known);
        for (written, note) in notes.into_iter().skip(known) {
            self.index.apply(note, written);
            self.index.forget_checkpoint();
        }
        self.index.drop_lapsed(version);
        Ok(())
    }

    /// The index, as of the last version that it has reached.
    pub fn index(&self) -> &ReservationIndex {
        &self.index
    }
}
