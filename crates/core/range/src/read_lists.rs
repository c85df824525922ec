//! Clients' strong reads, and their answers, as lists that the node's thread passes on unopened.
//!
//! There are several reads for each commit. All that the node must decide about a read is the same for
//! every read of one list: which round of leader checks it awaits, and later which entry, which ceiling
//! and which end of commit wait. So only the threads of the sessions and the tenures see single reads.

use tally_txn::{Caller, Effect, Origin, Reveals};
use tally_types::{CallId, DataRequest, Head, Key, Reply, Request, Response, Row, Timestamp, When};

/// A client's strong read of one row.
#[derive(Debug)]
pub struct StrongRead {
    /// The client's connection.
    pub client: u64,
    /// The client's number for the call.
    pub id: CallId,
    /// The row.
    pub key: Key,
}

impl StrongRead {
    /// Whom to answer.
    pub fn caller(&self) -> Caller {
        Caller::new(Origin::Client(self.client), self.id)
    }

    /// The read as any other call.
    pub fn into_call(self) -> (Caller, Request) {
        (self.caller(), DataRequest::Read { key: self.key, when: When::Now }.into())
    }
}

/// The answer to a client's read of a row.
#[derive(Debug)]
pub struct RowAnswer {
    /// The client's connection.
    pub client: u64,
    id: CallId,
    at: Timestamp,
    head: Head,
    reveals: Reveals,
}

impl RowAnswer {
    /// Whether [`RowAnswers`] can take the effect. A large row may have to be shed, so it goes alone.
    pub(crate) fn can_be(effect: &Effect) -> bool {
        let Effect::Reply(caller, Ok(Response::Row { head, .. }), _) = effect else { return false };
        let is_small = head.row.as_ref().is_none_or(|row| row.bytes() <= Reply::MAX_SMALL_BYTES);
        is_small && matches!(caller.origin, Origin::Client(_))
    }

    fn from_effect(effect: Effect) -> Self {
        match effect {
            Effect::Reply(
                Caller { origin: Origin::Client(client), id, .. },
                Ok(Response::Row { at, head }),
                reveals,
            ) => Self { client, id, at, head, reveals },
            _ => panic!("{effect:?} is not a row for a client"),
        }
    }

    /// Whom it is for.
    pub fn caller(&self) -> Caller {
        Caller::new(Origin::Client(self.client), self.id)
    }

    /// What it reveals by itself.
    pub fn reveals(&self) -> Reveals {
        self.reveals
    }

    /// The answer as it is sent.
    #[inline]
    pub fn into_reply(self) -> Reply {
        Reply { id: self.id, result: Ok(Response::Row { at: self.at, head: self.head }) }
    }
}

/// Answers that wait for the same log entry, with what the node needs to know of them all.
#[derive(Debug)]
pub struct RowAnswers {
    answers: Vec<RowAnswer>,
    highest_read: Timestamp,
    newest_revealed: Timestamp,
    newest_written: Timestamp,
    bytes_read: usize,
}

impl RowAnswers {
    fn with_capacity(capacity: usize) -> Self {
        let (highest_read, newest_revealed, newest_written, bytes_read) = Default::default();
        let answers = Vec::with_capacity(capacity);
        Self { answers, highest_read, newest_revealed, newest_written, bytes_read }
    }

    #[inline]
    fn push(&mut self, answer: RowAnswer) {
        self.highest_read = self.highest_read.max(answer.at);
        self.newest_revealed =
            self.newest_revealed.max(answer.reveals.newest().unwrap_or_default());
        self.newest_written = self.newest_written.max(answer.head.written);
        self.bytes_read += answer.head.row.as_ref().map_or(0, Row::bytes);
        self.answers.push(answer);
    }

    /// The highest timestamp at which any of the rows was read.
    pub(crate) fn highest_read(&self) -> Timestamp {
        self.highest_read
    }

    /// What the answers reveal together.
    pub fn reveals(&self) -> Reveals {
        Reveals::up_to(self.newest_revealed)
    }

    /// When the newest of the rows was written, by the rows themselves.
    pub fn newest_written(&self) -> Timestamp {
        self.newest_written
    }

    /// The sum of [`Reply::bytes_read`].
    pub fn bytes_read(&self) -> usize {
        self.bytes_read
    }

    /// The answers, in the order in which they were made.
    pub fn into_answers(self) -> Vec<RowAnswer> {
        self.answers
    }
}

/// Sorts answers into lists by what they wait for, so that none waits for the sake of another.
#[derive(Debug)]
pub(crate) struct AnswerSorter {
    /// The log was applied up to this index, and this timestamp was not yet in the past.
    applied: u64,
    earliest: Timestamp,
    /// Each list, with the index that it waits for, and whether it may need commit wait too.
    lists: Vec<((u64, bool), RowAnswers)>,
}

impl AnswerSorter {
    /// The room that a list of answers which must wait begins with.
    const FEW: usize = 16;

    pub fn new(applied: u64, earliest: Timestamp) -> Self {
        Self { applied, earliest, lists: Vec::new() }
    }

    /// Adds an effect that [can be](RowAnswer::can_be) an answer, one of about `expected`.
    #[inline]
    pub fn add(&mut self, index: u64, effect: Effect, expected: usize) {
        let answer = RowAnswer::from_effect(effect);
        let index = if index > self.applied { index } else { 0 };
        let awaited = (index, answer.reveals.newest() >= Some(self.earliest));
        let place = self.lists.iter().position(|(it, _)| *it == awaited).unwrap_or_else(|| {
            let room = if awaited == (0, false) { expected } else { Self::FEW };
            self.lists.push((awaited, RowAnswers::with_capacity(room)));
            self.lists.len() - 1
        });
        self.lists[place].1.push(answer);
    }

    /// The lists, each with the index that must commit first.
    pub fn into_lists(self) -> impl Iterator<Item = (u64, RowAnswers)> {
        self.lists.into_iter().map(|((index, _), answers)| (index, answers))
    }
}
