//! The row that says whether the books came from an export, and which. It is an import's first write, and its last.
//! A node writes it too, before the first write of any client.
//!
//! All these are compare-and-swaps, so of the imports and clients that find the same books empty only one side gets in.

use serde::{Deserialize, Serialize};
use tally_types::{Action, DataRequest, Expect, History, Op, Request, Response, Value, When, wire};

use crate::{AsOf, Error, keys};

/// Who first wrote to the books.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    /// Clients did, so the books will take no export. The row is empty.
    Clients,
    /// An import did. This also says when it last wrote the row.
    Export(AsOf<Origin>),
}

impl Source {
    /// The request that reads it.
    pub fn request(when: When) -> Request {
        DataRequest::Read { key: keys::origin(), when }.into()
    }

    /// Reads the answer to [`Self::request`].
    pub fn from_response(response: Response) -> Result<Option<Self>, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        let Some(row) = head.row else { return Ok(None) };
        if row.value.is_empty() {
            return Ok(Some(Self::Clients));
        }
        let value = wire::decode(&row.value).or(Err(Error::Unintelligible))?;
        Ok(Some(Self::Export(AsOf { timestamp: head.written, value })))
    }

    /// The write that stores [`Self::Clients`], in books that have no such row.
    pub fn give_to_clients() -> Request {
        let action = Action::Put { value: Value::default(), minimum: 0 };
        DataRequest::Write(Box::new(Op { key: keys::origin(), expect: Expect::Absent, action }))
            .into()
    }
}

/// The export that some books were filled from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// The id of the history that it is of.
    pub history: String,
    /// A hash of its changes and records. Two exports of books that did not change in between have the same.
    pub contents: [u8; 16],
    /// Whether all of it was in when the row was written.
    pub is_finished: bool,
}

impl Origin {
    /// Whether books with this row and this history have all of the export. A recovery may have kept a
    /// row that was written in its gap, and lost lines.
    pub fn is_whole(stored: &AsOf<Self>, history: &History) -> bool {
        stored.value.is_finished && history.gap_at(stored.timestamp).is_none()
    }

    /// The write that stores it, in books that have no such row.
    pub fn begin(&self) -> Request {
        DataRequest::Write(Box::new(self.op(false, Expect::Absent))).into()
    }

    /// The write that replaces this row with one that says that the import is finished.
    pub fn finish(&self) -> Request {
        DataRequest::Write(Box::new(self.op(true, Expect::Value(self.encode())))).into()
    }

    /// Whether this is the operation of [`Self::begin`] or of [`Self::finish`].
    pub(crate) fn admits(op: &Op) -> bool {
        let ((Expect::Value(value), _) | (_, Action::Put { value, .. })) = (&op.expect, &op.action)
        else {
            return false;
        };
        wire::decode::<Self>(value).is_ok_and(|origin| {
            [origin.begin(), origin.finish()]
                .contains(&DataRequest::Write(op.clone().into()).into())
        })
    }

    fn op(&self, is_finished: bool, expect: Expect) -> Op {
        let value = Self { is_finished, ..self.clone() }.encode();
        Op { key: keys::origin(), expect, action: Action::Put { value, minimum: 0 } }
    }

    fn encode(&self) -> Value {
        Value::new(&wire::encode(self))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_row_is_never_given_to_another_export() {
        let origin =
            |byte| Origin { history: "old@1".into(), contents: [byte; 16], is_finished: false };
        let admit = |op| crate::admit(&DataRequest::Write(Box::new(op)).into()).is_ok();
        assert!(admit(origin(1).op(false, Expect::Absent)));
        assert!(admit(origin(1).op(true, Expect::Value(origin(1).encode()))));
        assert!(!admit(origin(2).op(true, Expect::Value(origin(1).encode()))));
        assert!(!admit(origin(2).op(false, Expect::Anything)));
        assert!(!admit(origin(2).op(true, Expect::Value(Value::default()))));
        assert!(crate::admit(&Source::give_to_clients()).is_err());
        assert!(!admit(Op { action: Action::Delete, ..origin(1).op(false, Expect::Anything) }));
    }

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<Origin>("import-origin");
    }
}
