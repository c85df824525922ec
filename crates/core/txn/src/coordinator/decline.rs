//! The one place that decides a decline: which refusal is recorded, and at which timestamp.
//!
//! A refusal is one row's word about one timestamp, and a decline says more than that. So the first
//! refusal of an attempt only starts a [`Decline`], which then needs the votes of two kinds of row:
//!
//! - Its *premises*, which the transaction was worked out from: the rows that it read, a reservation
//!   whose rest it quotes, and the row that measures a sweep. Its claims too, which must get the outcome.
//! - The rows whose refusals would [outrank](Rank) it. If one refuses, that takes its place.
//!
//! No other row is asked or waited for. So a transfer that is bound to be declined ties up no more of
//! anybody's money, and a row that is busy or down cannot throw its refusal away.
//!
//! An intent keeps its row's vote true from its own timestamp until the decision. So the decline must lie
//! at or above all those intents. If it does not, the refusing row is asked again, above them. If that row
//! no longer refuses, the attempt aborts. Only time can change a row under an intent, so the decline must
//! also lie below the transaction's deadline, unless the deadline is its reason.
//!
//! So each of those rows must have an intent that it cannot drop. A revocable vote is pinned. A row that has
//! refused a batch's later transfer has no intent, and has vouched for the earlier ones only at the timestamp of that
//! refusal. If the decline has another, the row is asked to prepare the earlier ones alone.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    mem,
};

use tally_types::{Expect, Key, Lead, Map, Op, Refusal, Timestamp, Transaction};

use super::contention::is_precondition;

/// A row's vote against its operation.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Refused {
    pub op: u32,
    pub at: Timestamp,
    pub why: Refusal,
}

/// How far a row has got, if it has not refused.
#[derive(Clone, Copy, Debug)]
pub(super) enum Progress {
    Unasked,
    Asked,
    Prepared(Timestamp),
}

/// What a decline needs next.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    /// The vote of this operation's row.
    Ask(u32),
    /// Another vote from a row that has refused, above this timestamp.
    Confirm(u32, Timestamp),
    /// For each of these operations, a vote on only this many steps. Their rows have refused later ones.
    AskFirstSteps(Vec<(u32, usize)>),
    /// That these operations' rows stand by their revocable votes.
    Pin(Vec<u32>),
    /// A vote that has been asked for.
    Wait,
    /// Another attempt, since the refusal came at this timestamp, which is past the deadline.
    Retry(Timestamp),
    /// Another attempt, since a row's intent has fewer steps than the refusal now rests on.
    StartOver,
    /// Nothing: this refusal is the outcome.
    Record(Refused),
}

/// The order of refusals, from the one that tells the client most. Among equals, any will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// In a sequence, the earliest member comes first, whatever stops it.
    turn: Option<Reverse<Lead>>,
    kind: Kind,
    /// Which of the transaction's ids is at fault.
    place: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    /// The reservation is gone, or too little of it is left.
    Reservation,
    /// A unique key is taken.
    Taken,
    /// The sweep has no amount, so the rows that follow have nothing to judge.
    Unmeasured,
    /// An allowance is used up.
    Allowance,
    Other,
}

/// An operation's number, after the best rank that its refusal could have. A premise has `None`, and so comes first.
type Voter = (Option<Rank>, u32);

/// The votes of an attempt that some row has refused.
#[derive(Debug, Default)]
pub(super) struct Decline {
    /// The place of each id that the transaction claims. Its own has place zero.
    places: Map<Key, u32>,
    unasked: BTreeSet<Voter>,
    asked: BTreeSet<Voter>,
    prepared: BTreeMap<Voter, Timestamp>,
    refused: BTreeMap<(Rank, u32), Refused>,
    /// The operation whose row is being asked again.
    confirming: Option<u32>,
    /// Some row has been asked for only those of its steps that come before this rank.
    cut_at: Option<Rank>,
}

impl Decline {
    /// Starts from the attempt's `first` refusal, and the `progress` of each operation before it.
    pub fn new(ops: &[Op], first: Refused, progress: impl Fn(u32) -> Progress) -> Self {
        let claims = ops.iter().filter(|op| op.action.is_claim());
        let places = claims.map(|op| op.key.clone()).zip(1..).collect();
        let mut decline = Self { places, ..Self::default() };
        (0..ops.len() as u32).for_each(|op| decline.note(ops, op, progress(op)));
        decline.note_refusal(ops, first);
        decline
    }

    pub fn note(&mut self, ops: &[Op], op: u32, progress: Progress) {
        let voter = self.voter(ops, op);
        self.asked.remove(&voter);
        match progress {
            Progress::Unasked => drop(self.unasked.insert(voter)),
            Progress::Asked => drop(self.asked.insert(voter)),
            Progress::Prepared(at) => drop(self.prepared.insert(voter, at)),
        }
    }

    pub fn note_refusal(&mut self, ops: &[Op], refused: Refused) {
        let Refused { op, ref why, .. } = refused;
        self.asked.remove(&self.voter(ops, op));
        self.confirming.take_if(|confirming| *confirming == op);
        self.refused.insert((self.rank(ops, op, why.step().0), op), refused);
    }

    /// Whether this operation's row has refused, and is being asked again.
    pub fn is_confirming(&self, op: u32) -> bool {
        self.confirming == Some(op)
    }

    /// Whether this operation's row was never asked, or gave no vote.
    pub fn is_unasked(&self, ops: &[Op], op: u32) -> bool {
        self.unasked.contains(&self.voter(ops, op))
    }

    /// Whether nothing can be recorded without this operation's vote. While a refusal is being confirmed, that is known of no other row.
    pub fn needs(&self, ops: &[Op], op: u32) -> bool {
        match self.confirming {
            Some(confirming) => confirming == op,
            None => self.voter(ops, op) < self.best().0,
        }
    }

    /// What to do next. A row that this names counts as asked from then on, and a pinned one leaves `revocable`.
    pub fn next(&mut self, transaction: &Transaction, revocable: &mut Vec<u32>) -> Next {
        if self.confirming.is_some() {
            return Next::Wait;
        }
        let (needless, &Refused { op, at, .. }) = self.best();
        if self.cut_at.is_some() && self.cut_at < needless.0 {
            return Next::StartOver;
        }
        if let Some(&voter) = self.unasked.range(..needless).next() {
            self.unasked.remove(&voter);
            self.asked.insert(voter);
            return Next::Ask(voter.1);
        }
        if self.asked.range(..needless).next().is_some() {
            return Next::Wait;
        }
        // A sequence's refusal is never recorded, so its timestamp says nothing.
        let (ops, is_dated) = (&transaction.ops, transaction.first_lead().is_none());
        let highest = self.prepared.range(..needless).map(|(_, at)| *at).max().unwrap_or_default();
        if is_dated && let Some(next) = self.secure(ops, (at >= highest).then_some(at), revocable) {
            return next;
        }
        if is_dated && at < highest {
            self.refused.pop_first();
            self.confirming = Some(op);
            return Next::Confirm(op, highest);
        }
        let refused = self.best().1.clone();
        let is_late = transaction.coordinators_deadline().is_some_and(|deadline| at >= deadline);
        if is_late && refused.why != Refusal::TooLate {
            return Next::Retry(at);
        }
        Next::Record(refused)
    }

    /// Asks the rows that could outrank the best refusal, and whose word may not hold `at` the decline's timestamp.
    /// That is `None` while the refusal has yet to be confirmed.
    fn secure(
        &mut self,
        ops: &[Op],
        at: Option<Timestamp>,
        revocable: &mut Vec<u32>,
    ) -> Option<Next> {
        let pinned = Vec::from_iter(revocable.extract_if(.., |op| self.needs(ops, *op)));
        if !pinned.is_empty() {
            pinned.iter().for_each(|op| self.note(ops, *op, Progress::Asked));
            return Some(Next::Pin(pinned));
        }
        let ((best, _), &Refused { op: chosen, .. }) = self.best();
        let mut cut = Vec::new();
        for ((rank, op), refused) in mem::take(&mut self.refused) {
            let outranks = |step: &u32| Some(self.rank(ops, op, *step)) < best;
            let steps = (0..refused.why.step().0).take_while(outranks).count();
            if op == chosen || steps == 0 || Some(refused.at) == at {
                self.refused.insert((rank, op), refused);
            } else {
                self.note(ops, op, Progress::Asked);
                self.cut_at = best;
                cut.push((op, steps));
            }
        }
        (!cut.is_empty()).then_some(Next::AskFirstSteps(cut))
    }

    /// The best refusal so far, after the first voter that it has no need of.
    fn best(&self) -> (Voter, &Refused) {
        let ((rank, _), refused) = self.refused.first_key_value().expect("a row has refused");
        ((Some(*rank), 0), refused)
    }

    fn voter(&self, ops: &[Op], number: u32) -> Voter {
        let Op { expect, action, .. } = &ops[number as usize];
        let is_premise = matches!(expect, Expect::Unchanged(_))
            || action.quoted_rest().is_some()
            || action.is_sweep()
            || action.is_claim();
        ((!is_premise).then(|| self.rank(ops, number, 0)), number)
    }

    /// The rank of a refusal of this step of an operation.
    fn rank(&self, ops: &[Op], number: u32, step: u32) -> Rank {
        let op = &ops[number as usize];
        let place = self.place(op, step as usize).unwrap_or(0);
        let (kind, place) = if op.action.reservation().is_some() {
            (Kind::Reservation, place)
        } else if op.expect == Expect::Absent {
            // Each belongs to one id, so they come in the order of their ids.
            (Kind::Taken, number)
        } else if op.action.is_sweep() {
            (Kind::Unmeasured, place)
        } else if is_precondition(op) {
            (Kind::Allowance, place)
        } else {
            (Kind::Other, place)
        };
        Rank { turn: lead_at_fault(op, step).map(Reverse), kind, place }
    }

    /// The place of the id that a step belongs to, if the operation tells.
    fn place(&self, op: &Op, step: usize) -> Option<u32> {
        match &op.expect {
            Expect::Steps(steps) => Some(steps.get(step)?.place),
            _ => self.places.get(&op.action.additions()?.get(step)?.1).copied(),
        }
    }
}

/// An operation with only the first `count` of its steps.
pub(super) fn first_steps(op: &Op, count: usize) -> Op {
    let mut op = op.clone();
    if let Expect::Steps(steps) = &mut op.expect {
        *steps = steps[..count].into();
    }
    op.action.keep_steps(count);
    op
}

/// The member of a sequence that this step of `op` belongs to, if the operation has turns.
pub(super) fn lead_at_fault(op: &Op, step: u32) -> Option<Lead> {
    Some(op.action.turns().get(step as usize)?.lead)
}
