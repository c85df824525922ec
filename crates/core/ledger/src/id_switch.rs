//! The *id switch*: the moment after which each tenant has event ids of its own.
//!
//! Format 13 gave all readers the same id, however much of the event they saw. Receivers store ids, so the events of that time keep theirs. The
//! moment is the timestamp of a row that is written once, when the books are first open in format 14. So it is part of their
//! history: any backup, standby or recovery that has a later event has the row too. See `journal/event-ids.md`.

use tally_types::{Action, DataRequest, Expect, Op, Request, Response, Timestamp, Value, When};

use crate::{Error, keys};

/// The first format that has the row.
pub const FORMAT: u8 = 14;

/// What a read of the row has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The switch was made at this moment.
    Made(Timestamp),
    /// If it is ever made, that is later than this.
    NotBy(Timestamp),
}

impl Finding {
    /// The request that reads the row.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: keys::id_switch(), when }.into()
    }

    /// Reads the answer to that.
    pub fn from_response(response: Response) -> Result<Self, Error> {
        let Response::Row { at, head } = response else { return Err(Error::Unintelligible) };
        Ok(if head.row.is_some() { Self::Made(head.written) } else { Self::NotBy(at) })
    }
}

/// The write that makes the switch, unless it has been made. Only nodes send it, and any answer will do.
pub fn making() -> Request {
    let action = Action::Put { value: Value::new(&[FORMAT]), minimum: 0 };
    DataRequest::Write(Box::new(Op { key: keys::id_switch(), expect: Expect::Absent, action }))
        .into()
}
