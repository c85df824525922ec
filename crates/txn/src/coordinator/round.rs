//! One attempt at a transaction: asking its rows, and counting their votes.

use std::sync::Arc;

use tally_types::{Attempt, Key, Outcome, Request, Span, Timestamp, Transaction, Uptime, Verdict};

use super::{Ground, Recheck};
use crate::{
    locks::Claim,
    outbox::{Asked, Ballot, Effect, Laps, Question},
    rows::Writer,
};

#[derive(Debug)]
enum Phase {
    /// Preparing this range's rows. Nothing else is held yet, so a payer can wait here cheaply.
    Local(Arc<Transaction>),
    /// The claim is in this log entry, and the other rows have been asked.
    Remote(u64),
    /// The other rows have been asked with no claim, since their intents alone will not commit it.
    Unclaimed(Arc<Transaction>),
    /// Every row has voted, and the spans that it scanned are being read again.
    Rechecking,
    /// An earlier tenure logged the claim, and may have told the client that it committed.
    Recovery,
}

#[derive(Debug)]
pub(super) struct Round {
    pub claim: Claim,
    phase: Phase,
    /// Votes asked for and not yet had.
    missing: usize,
    /// The highest prepare timestamp so far.
    highest: Timestamp,
    /// A refusal that counts only if the other votes show that the transaction's reads were good.
    pub refused: Option<Box<(Timestamp, Outcome)>>,
    began: Uptime,
    /// When this range's rows were prepared, once they are.
    locked: Uptime,
}

impl Round {
    /// `stamped` is a timestamp taken when the transaction arrived, and not yet used.
    pub fn start(
        transaction: Arc<Transaction>,
        stamped: Option<Timestamp>,
        ground: &mut Ground,
    ) -> Self {
        let Ground { span, rows, turn, out } = ground;
        let stamped = stamped.filter(|stamped| *stamped > rows.floor());
        let attempt =
            Attempt(stamped.unwrap_or_else(|| turn.stamper.stamp(turn.clock.latest, rows.floor())));
        let mut missing = 0;
        for (op, number) in transaction.ops.iter().zip(0..) {
            if span.contains_key(&op.key) {
                missing += 1;
                let ballot =
                    Ballot { id: transaction.id.clone(), attempt, op: number, row: op.key.clone() };
                rows.write(turn, Writer::Local(Box::new(ballot)), op, out);
            }
        }
        let rows = transaction.ops.iter().map(|op| op.key.clone()).collect();
        let claim = Claim { attempt, memo: transaction.memo.clone(), rows };
        let (phase, began, locked) = (Phase::Local(transaction), turn.uptime, Uptime::MAX);
        let mut round =
            Self { claim, phase, missing, highest: attempt.0, refused: None, began, locked };
        round.ask_others(ground);
        round
    }

    pub fn recover(id: &Key, claim: Claim, ground: &mut Ground) -> Self {
        for (row, op) in claim.rows.iter().cloned().zip(0..) {
            probe(Ballot { id: id.clone(), attempt: claim.attempt, op, row }, ground);
        }
        let (missing, highest) = (claim.rows.len(), claim.attempt.0);
        let now = ground.turn.uptime;
        Self {
            claim,
            phase: Phase::Recovery,
            missing,
            highest,
            refused: None,
            began: now,
            locked: now,
        }
    }

    pub fn is_recovery(&self) -> bool {
        matches!(self.phase, Phase::Recovery)
    }

    /// Counts a vote, and returns the outcome if it was the last.
    pub fn count(
        &mut self,
        prepared: Timestamp,
        ground: &mut Ground,
    ) -> Option<(Timestamp, Outcome)> {
        self.highest = self.highest.max(prepared);
        self.missing -= 1;
        self.ask_others(ground);
        self.recheck(ground);
        let committed = (self.highest, Outcome::Committed);
        (self.missing == 0).then(|| self.refused.take().map_or(committed, |refused| *refused))
    }

    /// Once every row has voted the commit timestamp is known, and spans can be read at it.
    fn recheck(&mut self, ground: &mut Ground) {
        let (Phase::Unclaimed(transaction), 0) = (&self.phase, self.missing) else { return };
        let scanned = transaction.scanned.as_ref().expect("only then is there no claim");
        for Span { start, end } in scanned.spans.iter().cloned() {
            let (id, attempt) = (transaction.id.clone(), self.claim.attempt);
            let ballot = Ballot { id, attempt, op: 0, row: start.key.clone() };
            Recheck { ballot, read: scanned.at, at: self.highest, end }.ask(start, ground.out);
        }
        (self.missing, self.phase) = (scanned.spans.len(), Phase::Rechecking);
    }

    /// Once this range's rows are prepared, claims the id and asks the rest, in the same breath.
    fn ask_others(&mut self, Ground { span, turn, out, .. }: &mut Ground) {
        let (Phase::Local(transaction), 0) = (&self.phase, self.missing) else { return };
        self.locked = turn.uptime;
        let (id, attempt) = (&transaction.id, self.claim.attempt);
        for (op, number) in transaction.ops.iter().zip(0..) {
            if !span.contains_key(&op.key) {
                self.missing += 1;
                let question = Question(Asked::Vote(Box::new(Ballot {
                    id: id.clone(),
                    attempt,
                    op: number,
                    row: op.key.clone(),
                })));
                let prepare =
                    Request::Prepare { id: id.clone(), attempt, op: Box::new(op.clone()) };
                out.at_once(Effect::Ask(question, prepare));
            }
        }
        if transaction.scanned.is_some() {
            self.phase = Phase::Unclaimed(transaction.clone());
        } else if self.missing > 0 {
            out.draft.locks.claim(id, &self.claim);
            self.phase = Phase::Remote(out.draft.so_far());
        }
    }

    /// The log entry whose commit, with every vote in, commits the transaction without its record.
    pub fn claimed_in(&self) -> Option<u64> {
        match self.phase {
            Phase::Local(_) | Phase::Unclaimed(_) | Phase::Rechecking => None,
            Phase::Remote(index) => Some(index),
            Phase::Recovery => Some(0),
        }
    }

    /// The way so far of a commit that has just got its outcome.
    pub fn laps(&self, arrived: Uptime, timestamp: Timestamp, now: Uptime) -> Laps {
        Laps { arrived, looked_up: self.began, locked: self.locked.min(now), timestamp }
    }

    /// Gives up the claim and tells the rows. A record, if there is to be one, is in the draft.
    pub fn end(self, id: &Key, verdict: Verdict, Ground { span, rows, turn, out }: &mut Ground) {
        let (asked, attempt) = (!matches!(self.phase, Phase::Local(_)), self.claim.attempt);
        if self.claimed_in().is_some() {
            out.draft.locks.unclaim(id);
        }
        for key in self.claim.rows {
            if span.contains_key(&key) {
                rows.resolve(turn, &key, attempt, verdict, out);
            } else if asked {
                // A row that settled any sooner could be found bare by a recovery, and abort it.
                out.once_durable(Effect::Tell(Request::Resolve { key, attempt, verdict }));
            }
        }
    }
}

pub(super) fn probe(ballot: Ballot, ground: &mut Ground) {
    let request = Request::Probe { key: ballot.row.clone(), attempt: ballot.attempt };
    ground.out.at_once(Effect::Ask(Question(Asked::Vote(Box::new(ballot))), request));
}
