//! The participant's side of a tenure: reading rows, preparing them, and settling their intents.

mod cache;
mod recent;
mod scan;
mod work;

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Duration,
};

use tally_storage::Change;
use tally_types::{
    Attempt, Head, Key, Map, Op, Refusal, Rejection, Request, Row, Set, Timestamp, Uptime, Verdict,
    Vote, is_collected, probe::reached,
};

pub(crate) use self::work::{Reader, Writer};
use self::{
    cache::Cache,
    recent::Recent,
    work::{Waiter, Work},
};
use crate::{
    Turn,
    escrow::Escrow,
    locks::{Intent, Table, Tape},
    outbox::{Asked, Effect, Outbox, Question},
    row::{Judgement, is_crowded, is_stale, judge, perform},
    timeline::{ALWAYS, Slot, Timeline},
};

/// How long an attempt waits for a younger one. Every deadlock has such a wait, so it ends them.
const PATIENCE: Duration = Duration::from_millis(5);
/// An intent that has had no verdict for this long asks for it.
const INQUIRE_AFTER: Duration = Duration::from_millis(250);
/// A request that intents have held up for this long is sent back.
const LONGEST_INTENT_WAIT: Duration = Duration::from_millis(1500);
/// Intents pile up behind one that is in doubt, and requests behind them. These bound the piles.
const MOST_INTENTS: usize = 200_000;
const MOST_WAITERS: usize = 200_000;
const SPARE_TIMELINES: usize = 64;

const IDLE: &Escrow = &Escrow::NONE;

/// An intent, and how far its fate is known.
#[derive(Debug)]
struct Held {
    intent: Intent,
    fate: Fate,
    since: Uptime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Awaited,
    Inquired,
    /// Known only in memory, until it settles. A later tenure would just ask again.
    Committed,
}

#[derive(Debug)]
pub(crate) struct Rows {
    cache: Cache,
    recent: Recent,
    /// Empty timelines. Most rows need one for a single intent, and they are dear to make.
    #[allow(clippy::vec_box, reason = "the boxes are what is kept")]
    spare: Vec<Box<Timeline<Waiter>>>,
    held: Map<(Attempt, Key), Held>,
    /// The floor of every row at once.
    floor: Timestamp,
    /// The highest floor of any row.
    high: Timestamp,
    /// Below this, collected rows may have lost versions, and even their heads.
    pub horizon: Timestamp,
    waiters: usize,
    /// Attempts that wait for younger ones: when they began to, and where.
    impatient: VecDeque<(Uptime, Key, Timestamp)>,
    /// Rows that may have intents to settle, for which the draft had no room.
    put_off: BTreeSet<Key>,
}

impl Rows {
    pub fn new(floor: Timestamp, locks: &Table, now: Uptime, out: &mut Outbox) -> Self {
        let (cache, recent, spare, held, horizon, impatient, put_off) = Default::default();
        let mut rows = Self {
            cache,
            recent,
            spare,
            held,
            floor,
            high: floor,
            horizon,
            waiters: 0,
            impatient,
            put_off,
        };
        // Timelines grow cheaply only at the back and shrink only at the front. In any other order
        // a hot row's pile takes longer to inherit than the lease lasts.
        let mut intents: Vec<_> = locks.intents.iter().collect();
        intents.sort_unstable_by_key(|(_, intent)| intent.prepared);
        for ((attempt, key), intent) in intents {
            reached("intent inherited");
            rows.cache.fetch(key, out).timeline().hold(intent.prepared, *attempt, &intent.action);
            let mut held = Held { intent: intent.clone(), fate: Fate::Awaited, since: now };
            held.inquire(key, *attempt, out);
            rows.held.insert((*attempt, key.clone()), held);
        }
        rows
    }

    pub fn floor(&self) -> Timestamp {
        self.floor
    }

    pub fn high(&self) -> Timestamp {
        self.high
    }

    pub fn intents(&self) -> usize {
        self.held.len()
    }

    pub fn restate(&self, tape: &mut Tape) {
        self.held.iter().for_each(|((attempt, key), held)| tape.hold(*attempt, key, &held.intent));
    }

    pub fn cached(&self) -> usize {
        self.cache.len()
    }

    pub fn warmer<'a>(&'a self, key: &'a Key) -> impl Fn() + 'a {
        self.cache.warmer(key)
    }

    /// Starts loading a row that will soon be wanted.
    pub fn prefetch(&mut self, key: &Key, out: &mut Outbox) {
        self.cache.fetch(key, out);
    }

    /// Whether the row has a newer version than `written`, which was the engine's newest when it
    /// was asked. No row may have been evicted since.
    pub fn written_since(&mut self, key: &Key, written: Timestamp) -> bool {
        let head = self.cache.get(key).and_then(|row| row.head.as_ref());
        head.is_some_and(|head| head.written > written)
    }

    /// Reads at `at`, which the clock's `latest` has reached, or else now.
    pub fn read(
        &mut self,
        turn: &Turn,
        key: &Key,
        at: Option<Timestamp>,
        reader: Reader,
        out: &mut Outbox,
    ) {
        let row = self.cache.fetch(key, out);
        // A faster clock may have stamped the head. Reading just above it saves asking the engine.
        let written = row.head.as_ref().map_or(Timestamp::ZERO, |head| head.written);
        let at = at.unwrap_or(turn.clock.latest.max(written.min(turn.lease_end)));
        row.floor = row.floor.max(at);
        self.high = self.high.max(at);
        match &row.head {
            Some(head) if !row.timeline.as_ref().is_some_and(|timeline| timeline.blocks(at)) => {
                let head = self.recent.find(head, row.before, at).unwrap_or(head);
                out.effects.push(reader.answer(key, at, head, row.changed_in, self.horizon));
            }
            _ if self.waiters >= most_readers(key, row.head.as_ref()) => {
                out.reject(reader.caller, Rejection::Overloaded)
            }
            _ => {
                self.waiters += 1;
                row.timeline().wait(at, Waiter { since: turn.uptime, work: Work::Read(reader) });
            }
        }
    }

    /// Prepares an operation, or does a lone write.
    pub fn write(&mut self, turn: &mut Turn, writer: Writer, op: &Op, out: &mut Outbox) {
        if self.held.len() >= MOST_INTENTS || self.waiters >= MOST_WAITERS || out.draft.is_full() {
            return writer.give_up(Rejection::Overloaded, out);
        }
        self.attempt(turn, writer, op, turn.uptime, out);
    }

    fn attempt(
        &mut self,
        turn: &mut Turn,
        writer: Writer,
        op: &Op,
        since: Uptime,
        out: &mut Outbox,
    ) {
        let attempt = writer.transaction().map(|(_, attempt)| attempt);
        if let Some(vote @ Vote::Prepared(_)) = attempt.map(|attempt| self.probe(&op.key, attempt))
        {
            reached("prepare repeated");
            return writer.vote(vote, out);
        }
        let waiter = |writer| Waiter { since, work: Work::Write(Box::new((writer, op.clone()))) };
        let row = self.cache.fetch(&op.key, out);
        let Some(head) = &mut row.head else {
            self.waiters += 1;
            return row.timeline().wait(Timestamp::ZERO, waiter(writer));
        };

        // The coordinator's timestamp is the oldest that will do, and so the least to wait out.
        let floor = self.floor.max(row.floor).max(head.written);
        let offered = attempt.map(|attempt| attempt.0).filter(|offered| *offered > floor);
        let at = offered.unwrap_or_else(|| turn.stamper.stamp(turn.clock.latest, floor));
        let judgement = weigh(op, at, head, row.timeline.as_deref(), self.horizon);
        match (judgement, writer.transaction()) {
            (Judgement::Admit, Some((id, attempt))) => {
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
            (Judgement::Admit, None) => {
                self.recent.keep(head.clone(), at, &mut row.before);
                let version = perform(head, op.action.clone(), at, None);
                let version = version.expect("a lone write is a put or a delete");
                out.draft.write(&Change::Version(op.key.clone(), version));
                row.changed_in = out.draft.so_far();
                writer.answer(at, None, out);
            }
            (Judgement::Refuse(why), _) => {
                row.floor = at;
                writer.answer(at, Some(why), out);
            }
            (Judgement::Wait, _) => {
                reached("write waits on escrow");
                // Later arrivals go above it, so it waits only for those already here.
                row.floor = at;
                let older = attempt.is_some_and(|attempt| attempt < row.timeline().youngest);
                if older && !op.action.is_amendment() {
                    self.impatient.push_back((turn.uptime, op.key.clone(), at));
                }
                self.waiters += 1;
                if op.action.is_exclusive() {
                    row.timeline().wait_for_all(at, waiter(writer));
                } else {
                    row.timeline().wait(at, waiter(writer));
                }
            }
        }
    }

    /// Whether the row holds the attempt's intent.
    pub fn probe(&self, key: &Key, attempt: Attempt) -> Vote {
        let held = self.held.get(&(attempt, key.clone()));
        held.map_or(Vote::Unprepared, |held| Vote::Prepared(held.intent.prepared))
    }

    /// Acts on a verdict that is durable, or earlier in this range's own log.
    pub fn resolve(
        &mut self,
        turn: &mut Turn,
        key: &Key,
        attempt: Attempt,
        verdict: Verdict,
        out: &mut Outbox,
    ) {
        let name = (attempt, key.clone());
        let Some(held) = self.held.get_mut(&name).filter(|held| held.fate != Fate::Committed)
        else {
            return;
        };
        let row = self.cache.get(key).expect("a row with an intent stays cached");
        let Intent { prepared, action, .. } = &held.intent;
        match verdict {
            Verdict::Commit(at) if at >= *prepared => {
                row.timeline().commit(*prepared, action, at);
                row.floor = row.floor.max(at);
                held.fate = Fate::Committed;
            }
            _ => {
                match verdict {
                    Verdict::Commit(_) => reached("late copy of a prepare dropped"),
                    Verdict::Refuse(at) => {
                        row.floor = row.floor.max(at);
                        out.draft.witness(at);
                    }
                    Verdict::Abort => {}
                }
                row.timeline().abort(*prepared, action);
                self.held.remove(&name);
                out.draft.locks.release(attempt, key);
                // An abort by this range's own coordinator is not final until it is durable.
                row.changed_in = out.draft.so_far();
            }
        }
        self.advance(turn, key, out);
    }

    /// Notes that an inquiry came to nothing, so that it is made again.
    pub fn unanswered(&mut self, key: Key, attempt: Attempt) {
        let held = self.held.get_mut(&(attempt, key));
        if let Some(held) = held.filter(|held| held.fate == Fate::Inquired) {
            held.fate = Fate::Awaited;
        }
    }

    pub fn loaded(&mut self, turn: &mut Turn, key: &Key, head: Head, out: &mut Outbox) {
        let row = self.cache.get(key).expect("a loading row stays cached");
        assert!(row.head.replace(head).is_none(), "a row was loaded twice");
        self.advance(turn, key, out);
    }

    /// Works through a row's timeline, up to its first undecided intent.
    fn advance(&mut self, turn: &mut Turn, key: &Key, out: &mut Outbox) {
        // Writes that could not be refused try again last, against all that has settled by then.
        let (mut again, mut scans) = (Vec::new(), Vec::new());
        let row = self.cache.get(key).expect("a busy row stays cached");
        let (Some(head), Some(timeline)) = (&mut row.head, &mut row.timeline) else { return };
        while let Some((at, slot)) = timeline.pop(!out.draft.is_full()) {
            let Waiter { since, work } = match slot {
                Slot::Waiting(waiter) => waiter,
                Slot::Pending(_) => unreachable!("an undecided intent is never popped"),
                Slot::Committed(attempt) => {
                    let held = self.held.remove(&(attempt, key.clone()));
                    let Intent { id, action, .. } = held.expect("a slot has its intent").intent;
                    timeline.settled(&action);
                    let before = head.clone();
                    if let Some(version) = perform(head, action, at, Some(id)) {
                        self.recent.keep(before, at, &mut row.before);
                        out.draft.write(&Change::Version(key.clone(), version));
                    }
                    out.draft.locks.release(attempt, key);
                    out.draft.witness(at);
                    row.changed_in = out.draft.so_far();
                    continue;
                }
            };
            self.waiters -= 1;
            match work {
                Work::Read(reader) => {
                    out.effects.push(reader.answer(key, at, head, row.changed_in, self.horizon))
                }
                Work::Scan(caller, scan) => scans.push((caller, scan, since)),
                // A write that waited only for the row to load has no timestamp yet.
                Work::Write(write) => match judge(&write.1, at, head.row.as_ref(), IDLE) {
                    Judgement::Refuse(why) if at != Timestamp::ZERO => {
                        write.0.answer(at, Some(why), out)
                    }
                    _ => again.push((write, since)),
                },
            }
        }
        if out.draft.is_full() && !timeline.is_empty() {
            self.put_off.insert(key.clone());
        }
        if let Some(mut done) = row.timeline.take_if(|timeline| timeline.is_empty())
            && self.spare.len() < SPARE_TIMELINES
        {
            done.youngest = Attempt(Timestamp::ZERO);
            self.spare.push(done);
        }
        for (caller, scan, since) in scans {
            self.scan(turn, caller, scan, since, out);
        }
        // Whoever has waited longest goes first, wherever its last try left it.
        again.sort_by_key(|(_, since)| *since);
        for (write, since) in again {
            let (writer, op) = *write;
            if turn.uptime - since < LONGEST_INTENT_WAIT && !out.draft.is_full() {
                self.attempt(turn, writer, &op, since, out);
            } else {
                // Its attempt may be long over. A queue of such would each hold the row in turn.
                writer.give_up(Rejection::Unavailable, out);
            }
        }
    }

    /// Settles what an earlier draft had no room for.
    pub fn resume(&mut self, turn: &mut Turn, out: &mut Outbox) {
        for key in mem::take(&mut self.put_off) {
            if self.cache.get(&key).is_some() {
                self.advance(turn, &key, out);
            }
        }
    }

    /// Sends back the attempts that have waited too long for younger ones.
    pub fn break_deadlocks(&mut self, now: Uptime, out: &mut Outbox) {
        while let Some((_, key, at)) = self.impatient.pop_front_if(|next| now - next.0 >= PATIENCE)
        {
            let timeline = self.cache.get(&key).and_then(|row| row.timeline.as_mut());
            let may_deadlock = |waiter: &Waiter| waiter.work.may_deadlock();
            if let Some(waiter) = timeline.and_then(|it| it.withdraw(at..=at, may_deadlock).pop()) {
                reached("older attempt gave way");
                self.waiters -= 1;
                waiter.work.give_way(out);
            }
        }
    }

    /// Asks after overdue verdicts, and sends back what they have held up for too long.
    pub fn chase(&mut self, now: Uptime, out: &mut Outbox) {
        // Going over a map takes as long as it was ever large.
        self.held.shrink_to(self.held.len() * 4 + 256);
        let mut in_doubt = Set::default();
        for ((attempt, key), held) in &mut self.held {
            if held.fate == Fate::Awaited && now - held.since >= INQUIRE_AFTER {
                held.inquire(key, *attempt, out);
            }
            if held.fate != Fate::Committed && now - held.since >= LONGEST_INTENT_WAIT {
                in_doubt.insert(key);
            }
        }
        for key in in_doubt {
            let row = self.cache.get(key).expect("a row with an intent stays cached");
            for waiter in
                row.timeline().withdraw(ALWAYS, |waiter| now - waiter.since >= LONGEST_INTENT_WAIT)
            {
                reached("request held up by an intent in doubt");
                self.waiters -= 1;
                waiter.work.give_up(Rejection::Unavailable, out);
            }
        }
    }

    /// Raises every row's floor, and returns the timestamp up to which all of them have settled.
    pub fn close(&mut self, floor: Timestamp) -> Timestamp {
        self.floor = self.floor.max(floor);
        self.high = self.high.max(floor);
        self.recent.forget(floor);
        let below_intents = self.held.values().map(|held| held.intent.prepared.previous());
        below_intents.fold(floor, Timestamp::min)
    }

    pub fn evict(&mut self, count: usize, written: u64) {
        self.cache.evict(count, self.floor, written);
    }

    /// Sends every waiter away, and returns the highest floor that is not in the log.
    pub fn end(self, out: &mut Outbox) -> Timestamp {
        for waiter in self.cache.into_waiters() {
            waiter.work.send_away(out);
        }
        self.high
    }
}

/// Each read that waits will get a copy of the row, so fewer may wait if that can be large.
fn most_readers(key: &Key, head: Option<&Head>) -> usize {
    let bytes = head.and_then(|head| head.row.as_ref()).map_or(0, Row::bytes);
    if is_collected(key) || bytes > 1024 { MOST_WAITERS / 64 } else { MOST_WAITERS }
}

/// Judges an operation against the row's head, its intents, and whoever waits for it already.
fn weigh(
    op: &Op,
    at: Timestamp,
    head: &Head,
    timeline: Option<&Timeline<Waiter>>,
    horizon: Timestamp,
) -> Judgement {
    let escrow = timeline.map_or(IDLE, |timeline| &timeline.escrow);
    match judge(op, at, head.row.as_ref(), escrow) {
        _ if is_stale(op, head, horizon) => Judgement::Refuse(Refusal::Changed),
        Judgement::Admit if timeline.is_some_and(Timeline::is_draining) => Judgement::Wait,
        Judgement::Admit if is_crowded(at, head.row.as_ref(), escrow) => Judgement::Wait,
        judgement => judgement,
    }
}

impl Held {
    fn inquire(&mut self, key: &Key, attempt: Attempt, out: &mut Outbox) {
        self.fate = Fate::Inquired;
        let question = Question(Asked::Verdict { key: Box::new(key.clone()), attempt });
        out.at_once(Effect::Ask(
            question,
            Request::Inquire { id: self.intent.id.clone(), attempt },
        ));
    }
}

#[cfg(test)]
mod tests {
    use tally_types::Action;

    use super::*;
    use crate::{Locks, redo::Draft};

    #[test]
    fn intents_are_inherited_oldest_first() {
        let (mut locks, mut out) =
            (Table::default(), Outbox::new(Draft::new(1, &Locks::default())));
        for prepared in (1..=100).map(Timestamp) {
            let intent = Intent { id: Key::new(b"id"), prepared, action: Action::Add(1) };
            locks.intents.insert((Attempt(prepared), Key::new(b"hot")), intent);
        }
        Rows::new(Timestamp::ZERO, &locks, Uptime::ZERO, &mut out);
        let asked = out.effects.iter().filter_map(|(_, effect)| match effect {
            Effect::Ask(_, Request::Inquire { attempt, .. }) => Some(attempt.0.0),
            _ => None,
        });
        assert!(asked.eq(1..=100));
    }
}
