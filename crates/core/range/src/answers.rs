//! Rows and the records of commits, on their way from a tenure to clients, as lists.
//!
//! The tenure's thread encodes the answers, and sorts them by the log entry that they wait for. The node then
//! only gives their permits back, and deals their bytes out to the links that they leave by.

use std::{cmp::Reverse, num::NonZeroU32};

use tally_txn::{Caller, Effect, Origin, Reveals};
use tally_types::{PackedReplies, PackedReply, Response, Timestamp, prefetch};

/// Answers that wait for the same log entry.
#[derive(Debug)]
pub struct Answers {
    replies: PackedReplies,
    /// One for each of those that has yet to leave.
    addresses: Vec<Address>,
    /// How many were records.
    records: u32,
    highest_read: Timestamp,
}

/// All that the node knows of one of [`Answers`].
#[derive(Clone, Copy, Debug)]
pub struct Address {
    /// Whom it is for.
    pub origin: Origin,
    /// See [`Caller::permit`].
    pub permit: Option<NonZeroU32>,
    /// What its maker says that it reveals.
    pub reveals: Reveals,
    /// When its row or record was written, by the answer itself.
    pub written: Timestamp,
    /// Where its bytes begin.
    start: u32,
}

impl Answers {
    /// Whether a list can take the effect. A large answer may have to be shed, so it goes alone.
    pub(crate) fn takes(effect: &Effect) -> bool {
        let Effect::Reply(caller, Ok(response), _) = effect else { return false };
        caller.passes_replies_on() && PackedReplies::takes(response)
    }

    fn with_capacity(capacity: usize) -> Self {
        let replies = PackedReplies::with_room(capacity * PackedReplies::USUAL_BYTES);
        let addresses = Vec::with_capacity(capacity);
        Self { replies, addresses, records: 0, highest_read: Timestamp::ZERO }
    }

    #[inline]
    fn push(
        &mut self,
        &Caller { origin, id, permit, .. }: &Caller,
        it: &Response,
        reveals: Reveals,
    ) {
        let written = match it {
            Response::Row { at, head } => {
                self.highest_read = self.highest_read.max(*at);
                head.written
            }
            Response::Record(Some(record)) => {
                self.records += 1;
                record.timestamp
            }
            other => panic!("{other:?} is neither a row nor a record"),
        };
        let start = self.replies.bytes().try_into().expect("a batch has far fewer answers");
        self.replies.pack(id, it);
        self.addresses.push(Address { origin, permit, reveals, written, start });
    }

    /// The highest timestamp at which any of the rows was read.
    pub(crate) fn highest_read(&self) -> Timestamp {
        self.highest_read
    }

    /// How many answers there are.
    pub fn count(&self) -> usize {
        self.addresses.len()
    }

    /// How many of the answers that it began with were the records of commits.
    pub fn records(&self) -> u32 {
        self.records
    }

    /// Starts bringing it into the processor's cache, from that of the thread that made it.
    pub fn prefetch(&self) {
        prefetch(&self.addresses[..]);
        self.replies.prefetch();
    }

    /// The permits of the calls that it answers.
    pub fn permits(&self) -> impl Iterator<Item = NonZeroU32> {
        self.addresses.iter().filter_map(|address| address.permit)
    }

    /// Whom it answers.
    pub(crate) fn callers(&self) -> impl Iterator<Item = Caller> {
        self.addresses.iter().map(|it| Caller {
            permit: it.permit,
            ..Caller::new(it.origin, self.replies.at(it.start as usize).id)
        })
    }

    /// Offers every answer to `send`, and keeps those for which that returns false. Returns the least that any of
    /// those reveals.
    #[inline]
    pub fn offer_all(
        &mut self,
        mut send: impl FnMut(&Address, PackedReply) -> bool,
    ) -> Option<Reveals> {
        self.addresses.retain(|it| !send(it, self.replies.at(it.start as usize)));
        self.addresses.sort_unstable_by_key(|it| Reverse(it.reveals.newest()));
        self.addresses.last().map(|it| it.reveals)
    }

    /// The same for those that were kept, from the least revealing on, until one is refused.
    #[inline]
    pub fn offer_kept(
        &mut self,
        mut send: impl FnMut(&Address, PackedReply) -> bool,
    ) -> Option<Reveals> {
        while self.addresses.pop_if(|it| send(it, self.replies.at(it.start as usize))).is_some() {}
        self.addresses.last().map(|it| it.reveals)
    }
}

/// What the answers of one list wait for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Awaited {
    /// The index that must commit first, or zero if it has.
    index: u64,
    /// They may need a higher ceiling in the log.
    ceiling: bool,
    /// They may need commit wait. A list is kept whole until its last answer has left.
    clock: bool,
}

/// Sorts answers into lists by what they wait for, so that none waits for the sake of another.
#[derive(Debug)]
pub(crate) struct AnswerSorter {
    /// The log was applied up to this index, and covered reads up to this timestamp.
    applied: u64,
    covered: Timestamp,
    /// This timestamp was not yet in the past.
    earliest: Timestamp,
    lists: Vec<(Awaited, Answers)>,
}

impl AnswerSorter {
    /// The room that a list of answers which must wait begins with.
    const FEW: usize = 8;

    pub fn new(applied: u64, covered: Timestamp, earliest: Timestamp) -> Self {
        Self { applied, covered, earliest, lists: Vec::new() }
    }

    /// Adds an effect that a list [takes](Answers::takes), one of about `expected`.
    #[inline]
    pub fn add(&mut self, index: u64, effect: &Effect, expected: usize) {
        let Effect::Reply(caller, Ok(response), reveals) = effect else {
            panic!("{effect:?} is not an answer")
        };
        let awaited = Awaited {
            index: if index > self.applied { index } else { 0 },
            ceiling: matches!(response, Response::Row { at, .. } if *at > self.covered),
            clock: reveals.newest() >= Some(self.earliest),
        };
        let place = self.lists.iter().position(|(it, _)| *it == awaited).unwrap_or_else(|| {
            let room = if awaited == Awaited::default() { expected } else { Self::FEW };
            self.lists.push((awaited, Answers::with_capacity(room)));
            self.lists.len() - 1
        });
        self.lists[place].1.push(caller, response, *reveals);
    }

    /// The lists, each with the index that must commit first.
    pub fn into_lists(self) -> impl Iterator<Item = (u64, Answers)> {
        self.lists.into_iter().map(|(awaited, answers)| (awaited.index, answers))
    }
}
