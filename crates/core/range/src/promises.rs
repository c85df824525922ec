//! A follower's side of the leader lease: what the replica has promised to its leaders.

use tally_types::Timestamp;

/// The furthest lease ends that a replica has promised, in the present term and before it.
#[derive(Debug)]
pub(crate) struct Promises {
    term: u64,
    in_term: Timestamp,
    before_term: Timestamp,
    /// The furthest lease end that a leader has said it asked for earlier.
    heard_of: Timestamp,
    /// A bound on the reads that rest on promises from before the replica opened. It needs no clock,
    /// and is known once the replica has caught up. See `leader/ceiling.rs`.
    pub forgotten: Option<Timestamp>,
}

impl Promises {
    /// For a replica that may have promised any leader anything up to `bound`.
    pub fn assuming(bound: Timestamp) -> Self {
        let (term, heard_of, forgotten) = Default::default();
        Self { term, in_term: bound, before_term: bound, heard_of, forgotten }
    }

    /// Notes that the leader once asked for a lease until `asked`, which the replica may have promised.
    pub fn hear_of(&mut self, asked: Timestamp) {
        self.heard_of = self.heard_of.max(asked);
    }

    /// Notes that the replica has caught up, on a log with this `ceiling`. That bounds the reads so
    /// far. But the leader may serve more on a forgotten promise, as far as it had asked.
    pub fn caught_up(&mut self, ceiling: Timestamp) {
        self.forgotten.get_or_insert(ceiling.max(self.heard_of));
    }

    /// Promises the leader of `term` a lease until `until`. Returns the furthest lease end that was
    /// promised in earlier terms.
    pub fn give(&mut self, term: u64, until: Timestamp) -> Timestamp {
        assert!(term >= self.term, "a replica never promises a lease to an older term");
        if term > self.term {
            (self.term, self.before_term) = (term, self.in_term);
        }
        self.in_term = self.in_term.max(until);
        self.before_term
    }
}
