//! An open id: who waits for its outcome, its attempt, and what it counts for in admission control.

use std::{mem, sync::Arc};

use smallvec::SmallVec;
use tally_types::{Timestamp, Transaction, Uptime, limits::transaction_weight};

use super::{Want, contention::Contention, round::Round};
use crate::Caller;

#[derive(Debug)]
pub(super) struct Waiting {
    pub caller: Caller,
    pub want: Want,
    pub since: Uptime,
}

/// An id whose record is being looked for, or made.
#[derive(Debug, Default)]
pub(super) struct OpenId {
    /// The attempt under way; `None` while the engine looks for the record, or the id is claimed.
    pub round: Option<Round>,
    pub is_claimed: bool,
    pub waiting: SmallVec<[Waiting; 1]>,
    /// The timestamp for the next attempt. The first is taken on arrival, so that commit wait runs
    /// while the engine looks.
    pub stamped: Option<Timestamp>,
    /// Most ids meet none.
    pub contention: Option<Box<Contention>>,
    /// How much more it counts for than a plain transfer does. Copies of a plain transfer add nothing.
    pub extra_weight: isize,
}

impl OpenId {
    pub fn contention(&mut self) -> &mut Contention {
        self.contention.get_or_insert_default()
    }

    /// The weight of all copies of the transaction that wait, or of the attempt that runs for them.
    /// A recovery or a claim weighs nothing: it lasts as long as another range is down, and is bounded
    /// by its own range's locks.
    fn weight(&self) -> usize {
        let copies = self.waiting.iter().map(|waiting| match &waiting.want {
            Want::Commit(transaction) => transaction.weight(),
            Want::Find | Want::Decision(_) | Want::Refusal(_) | Want::ClaimId(_) => 0,
        });
        let staged = match &self.round {
            Some(round) if round.is_recovery() => 0,
            Some(round) => transaction_weight(round.rows().len(), round.memo().len()),
            None => usize::from(!self.is_claimed),
        };
        staged.max(copies.sum())
    }

    /// Whether it is claimed, or in recovery.
    #[inline]
    pub fn awaits_others(&self) -> bool {
        self.is_claimed || self.round.as_ref().is_some_and(Round::is_recovery)
    }

    /// Whether it may not weigh what a plain transfer does.
    #[inline]
    pub fn is_uneven(&self) -> bool {
        self.extra_weight != 0 || self.awaits_others()
    }

    /// Has it count for its [weight](Self::weight), in the sum of all `extra` weights too.
    pub fn weigh(&mut self, extra: &mut isize) {
        let own = self.weight().cast_signed() - 1;
        *extra += own - mem::replace(&mut self.extra_weight, own);
    }
}

/// The place of the first caller that wants a commit, and its transaction. That copy runs.
pub(super) fn first_commit(waiting: &[Waiting]) -> Option<(usize, &Arc<Transaction>)> {
    waiting.iter().enumerate().find_map(|(place, waiting)| match &waiting.want {
        Want::Commit(transaction) => Some((place, transaction)),
        _ => None,
    })
}
