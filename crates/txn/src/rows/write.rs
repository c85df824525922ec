//! Judging a write: admitting it, refusing it, or having it wait and try again.

use tally_storage::Change;
use tally_types::{
    Attempt, Head, Key, Op, Refusal, Rejection, Timestamp, Uptime, Vote, probe::reached,
};

use super::{
    Fate, Held, IDLE, LONGEST_INTENT_WAIT, MOST_INTENTS, Rows,
    line::{Line, knob},
    work::{Waiter, Work, Write, Writer},
};
use crate::{
    Turn,
    escrow::Escrow,
    locks::Intent,
    outbox::Outbox,
    row::{Judgement, is_crowded, is_stale, judge, perform},
};

/// How far a write has come.
#[derive(Clone, Copy)]
pub(super) enum Try {
    /// If it must wait, it waits only for the intents that are there now.
    First,
    /// It has done that in vain, and now closes the line behind this attempt or a later one.
    Again(Attempt),
    /// It may only be refused.
    Refusal,
}

impl Rows {
    /// Prepares an operation, or does a lone write.
    pub fn write(&mut self, turn: &mut Turn, writer: Writer, op: &Op, out: &mut Outbox) {
        if self.held.len() >= MOST_INTENTS || !self.has_room_to_wait() || out.draft.is_full() {
            return writer.give_up(Rejection::Overloaded, out);
        }
        self.attempt(turn, writer, op, (turn.uptime, Try::First), out);
    }

    fn attempt(
        &mut self,
        turn: &mut Turn,
        writer: Writer,
        op: &Op,
        (since, how): (Uptime, Try),
        out: &mut Outbox,
    ) -> Option<Writer> {
        let attempt = writer.transaction().map(|(_, attempt)| attempt);
        if let Some(vote @ Vote::Prepared(_)) = attempt.map(|attempt| self.probe(&op.key, attempt))
        {
            reached("prepare repeated");
            writer.vote(vote, out);
            return None;
        }
        let row = self.cache.fetch(&op.key, out);
        let Some(head) = &mut row.head else {
            let work = Work::Load(Box::new(Write { writer, op: op.clone(), since }));
            self.waiters += 1;
            row.timeline().wait(Timestamp::ZERO, Waiter { since, work });
            return None;
        };

        // The coordinator's timestamp is the oldest that will do, and so the least to wait out.
        let floor = self.floor.max(row.floor).max(head.written);
        let offered = attempt.map(|attempt| attempt.0).filter(|offered| *offered > floor);
        let at = offered.unwrap_or_else(|| turn.stamper.stamp(turn.clock.latest, floor));
        let age = attempt.unwrap_or(Attempt(at));
        let escrow = row.timeline.as_ref().map_or(IDLE, |timeline| &timeline.escrow);
        let is_behind = self.lines.closed_after(&op.key).is_some_and(|last| age > last);
        let is_behind = is_behind && attempt.is_some() | matches!(how, Try::First);
        match (weigh(op, at, head, escrow, self.horizon), writer.transaction()) {
            (Judgement::Refuse(why), _) => {
                row.floor = at;
                writer.answer(at, Some(why), out);
            }
            _ if matches!(how, Try::Refusal) => return Some(writer),
            (Judgement::Admit, Some((id, attempt))) if !is_behind => {
                // It may be spending a reservation that has lapsed, so none may release that now.
                row.floor = row.floor.max(head.changed_by(at));
                let intent = Intent { id: id.clone(), prepared: at, action: op.action.clone() };
                let spare = || self.spare.pop().unwrap_or_default();
                row.timeline.get_or_insert_with(spare).hold(at, attempt, &intent.action);
                out.draft.locks.hold(attempt, &op.key, &intent);
                let held = Held { intent, fate: Fate::Awaited, since: turn.uptime };
                self.held.insert((attempt, op.key.clone()), held);
                writer.answer(at, None, out);
            }
            (Judgement::Admit, None) if !is_behind => {
                self.recent.keep(head.clone(), at, &mut row.before);
                let version = perform(head, op.action.clone(), at, None);
                let version = version.expect("a lone write is a put or a delete");
                out.draft.write(&Change::Version(op.key.clone(), version));
                row.changed_in = out.draft.so_far();
                writer.answer(at, None, out);
            }
            _ => self.wait(turn, Write { writer, op: op.clone(), since }, at, how, out),
        }
        None
    }

    /// Puts a write that could not be judged at `at` in its row's line.
    #[cold]
    fn wait(&mut self, turn: &Turn, write: Write, at: Timestamp, how: Try, out: &mut Outbox) {
        reached("write waits on escrow");
        let Write { writer, op, since } = &write;
        let age = writer.transaction().map_or(Attempt(at), |(_, attempt)| attempt);
        let row = self.cache.get(&op.key).expect("it was just judged");
        let youngest = row.timeline().youngest;
        let closed_after = self.lines.closed_after(&op.key).or(match how {
            Try::Again(last) => Some(last.max(youngest).max(age)),
            _ => (op.action.is_exclusive() || knob("CLOSE", 0) == 1).then_some(youngest.max(age)),
        });
        if closed_after.is_none() {
            // Later arrivals go above it, so it waits only for those already here.
            row.floor = at;
            row.timeline().wait(at, Waiter { since: *since, work: Work::Turn(age) });
            self.waiters += 1;
        }
        let always = knob("ALWAYS", 0) == 1 && op.action.delta() < 0;
        if (always || age < closed_after.unwrap_or(youngest)) && writer.may_hold_rows() && !op.action.is_amendment() {
            self.lines.watch(turn.uptime, &op.key, age);
        }
        if let Some(copy) = self.lines.join(age, write, closed_after) {
            copy.writer.give_up(Rejection::Unavailable, out);
        }
    }

    /// Tries a write that has waited.
    pub(super) fn retry(&mut self, turn: &mut Turn, write: Write, how: Try, out: &mut Outbox) {
        let Write { writer, op, since } = write;
        if turn.uptime - since < LONGEST_INTENT_WAIT && !out.draft.is_full() {
            self.attempt(turn, writer, &op, (since, how), out);
        } else {
            // Its attempt may be long over. A queue of such would each hold the row in turn.
            writer.give_up(Rejection::Unavailable, out);
        }
    }

    /// Goes through a closed line, once there is nothing left for it to wait for.
    #[inline]
    pub(super) fn serve_line(&mut self, turn: &mut Turn, key: &Key, out: &mut Outbox) {
        if self.lines.closed_after(key).is_none() {
            return;
        }
        let timeline = self.cache.get(key).and_then(|row| row.timeline.as_ref());
        let is_drained = timeline.is_none_or(|timeline| timeline.escrow.holders == 0);
        let Some(Line { writes, closed_after: Some(last) }) =
            self.lines.take_if_due(key, is_drained)
        else {
            return;
        };
        reached("closed line served");
        let mut rest = Vec::new();
        for (age, write) in writes {
            if knob("REFUSE", 1) == 0 { rest.push((age, write)); continue; }
            let Write { writer, op, since } = write;
            if let Some(writer) = self.attempt(turn, writer, &op, (since, Try::Refusal), out) {
                rest.push((age, Write { writer, op, since }));
            }
        }
        for (age, write) in rest {
            let how = if age <= last { Try::Again(last) } else { Try::First };
            self.retry(turn, write, how, out);
        }
    }
}

/// Judges an operation against the row's head and its intents.
fn weigh(op: &Op, at: Timestamp, head: &Head, escrow: &Escrow, horizon: Timestamp) -> Judgement {
    match judge(op, at, head.row.as_ref(), escrow) {
        _ if is_stale(op, head, horizon) => Judgement::Refuse(Refusal::Changed),
        Judgement::Admit if is_crowded(at, head.row.as_ref(), escrow) => Judgement::Wait,
        judgement => judgement,
    }
}
