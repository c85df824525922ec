//! Clients' strong reads, and their answers, as lists on which the node's thread decides once.
//!
//! There are several reads for each commit. All that the node must decide about a read is the same for
//! every read of one list: which round of leader checks it awaits, and later which entry, which ceiling
//! and which end of commit wait. The tenure's thread encodes the answers, and the node only deals
//! their bytes out to the links that they leave by.

use tally_txn::{Caller, Effect, Origin, Reveals};
use tally_types::{
    CallId, DataRequest, Key, PackedReplies, PackedReply, Request, Response, Timestamp, When,
    prefetch,
};

/// A client's strong read of one row.
#[derive(Debug)]
pub struct StrongRead {
    /// The client's connection, or its relay.
    pub origin: Origin,
    /// The number that the call has there.
    pub id: CallId,
    /// The row.
    pub key: Key,
}

impl StrongRead {
    /// Whom to answer.
    pub fn caller(&self) -> Caller {
        Caller::new(self.origin, self.id)
    }

    /// The read as any other call.
    pub fn into_call(self) -> (Caller, Request) {
        (self.caller(), DataRequest::Read { key: self.key, when: When::Now }.into())
    }
}

/// Answers that wait for the same log entry, with what the node needs to know of them all.
#[derive(Debug)]
pub struct RowAnswers {
    replies: PackedReplies,
    /// For each of those, whom it is for and what it reveals by itself.
    addresses: Vec<(Origin, Reveals)>,
    highest_read: Timestamp,
    newest_revealed: Timestamp,
    newest_written: Timestamp,
}

impl RowAnswers {
    /// Whether a list can take the effect. A large row may have to be shed, so it goes alone.
    pub(crate) fn takes(effect: &Effect) -> bool {
        let Effect::Reply(caller, Ok(row @ Response::Row { .. }), _) = effect else { return false };
        caller.passes_replies_on() && PackedReplies::takes(row)
    }

    fn with_capacity(capacity: usize) -> Self {
        let (highest_read, newest_revealed, newest_written) = Default::default();
        let replies = PackedReplies::with_room(capacity * PackedReplies::USUAL_BYTES);
        let addresses = Vec::with_capacity(capacity);
        Self { replies, addresses, highest_read, newest_revealed, newest_written }
    }

    #[inline]
    fn push(&mut self, caller: Caller, row: &Response, reveals: Reveals) {
        let Response::Row { at, head } = row else { panic!("{row:?} is not a row") };
        self.highest_read = self.highest_read.max(*at);
        self.newest_revealed = self.newest_revealed.max(reveals.newest().unwrap_or_default());
        self.newest_written = self.newest_written.max(head.written);
        self.replies.pack(caller.id, row);
        self.addresses.push((caller.origin, reveals));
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

    /// Each answer, with whom it is for and what it reveals, in the order in which they were made.
    pub fn iter(&self) -> impl Iterator<Item = (Origin, PackedReply<'_>, Reveals)> {
        // Another thread made them.
        prefetch(&self.addresses[..]);
        self.replies.prefetch();
        let answers = self.addresses.iter().zip(self.replies.iter());
        answers.map(|(&(origin, reveals), reply)| (origin, reply, reveals))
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

    /// Adds an effect that a list [takes](RowAnswers::takes), one of about `expected`.
    #[inline]
    pub fn add(&mut self, index: u64, effect: &Effect, expected: usize) {
        let Effect::Reply(caller, Ok(row), reveals) = effect else {
            panic!("{effect:?} is not an answer")
        };
        let index = if index > self.applied { index } else { 0 };
        let awaited = (index, reveals.newest() >= Some(self.earliest));
        let place = self.lists.iter().position(|(it, _)| *it == awaited).unwrap_or_else(|| {
            let room = if awaited == (0, false) { expected } else { Self::FEW };
            self.lists.push((awaited, RowAnswers::with_capacity(room)));
            self.lists.len() - 1
        });
        self.lists[place].1.push(*caller, row, *reveals);
    }

    /// The lists, each with the index that must commit first.
    pub fn into_lists(self) -> impl Iterator<Item = (u64, RowAnswers)> {
        self.lists.into_iter().map(|((index, _), answers)| (index, answers))
    }
}
