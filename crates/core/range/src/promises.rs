//! A follower's side of the leader lease: what the replica has promised to its leaders.

use tally_types::Timestamp;

/// The furthest lease ends that a replica has promised, in the present term and before it.
#[derive(Debug)]
pub(crate) struct Promises {
    term: u64,
    in_term: Timestamp,
    before_term: Timestamp,
    /// A bound on the reads that were served before the replica opened, which rests on no clock. It
    /// is the range's ceiling at the time when the replica had caught up. See `leader/ceiling.rs`.
    pub forgotten: Option<Timestamp>,
}

impl Promises {
    /// For a replica that may have promised any leader anything up to `bound`.
    pub fn assuming(bound: Timestamp) -> Self {
        Self { term: 0, in_term: bound, before_term: bound, forgotten: None }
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
