//! The write batches that the node has given its log and its engine, and when the next are due.
//!
//! All ranges share each batch. A batch is *filled* with writes, *cut* and handed to the driver,
//! and later reported done. An engine batch is first *written*, which makes it visible to queries,
//! and later *flushed*, which makes it durable. Until then the log is what survives a crash.

use std::{collections::VecDeque, time::Duration};

use tally_range::Host;
use tally_storage::{LogWrite, Write};
use tally_types::{Histogram, RangeId, Uptime};

use crate::{
    EngineBatch, Limits, LogBatch,
    cadence::{Cadence, TIME_SLOT},
    replicas::table::ReplicaTable,
};

/// A range's applied entries go to the engine this often. Large batches cost it less, and
/// most intents come and go between two of them without ever being written.
const WRITE_EVERY: Duration = Duration::from_millis(100);
/// Each time, a range's state is saved and its open locks are read again, however little it has applied. So a node with
/// more ranges than this goes round them more slowly, but by at most this factor. Whatever waits for a range hurries it.
const RANGES_PER_ROUND: usize = 160;
const MAX_SLOWING: usize = 4;
/// Ranges are spread by id over slots of this length, so that they do not all write at once.
const WRITE_SLOT: Duration = Duration::from_millis(10);
/// A batch can be this soon after the last, when a read or a new tenure is waiting.
const HURRIED_EVERY: Duration = Duration::from_millis(4);
/// Each batch saves its ranges' locks. When they pile up, batches are spaced out to keep
/// to this many bytes of them a second. That must be far more than a busy node needs: late batches
/// are large, and then pass for a backlog (bug 195).
const STATE_RATE: f64 = 480e6;
/// The engine is flushed at least this often, so that the log can be truncated.
const FLUSH_EVERY: Duration = Duration::from_secs(60);
/// When ranges have changed shape, the engine is flushed sooner, but at most this often.
const PROMPT_FLUSH_EVERY: Duration = Duration::from_secs(1);
/// Or this often, while a new cluster's ranges or a move wait for that.
const AWAITED_FLUSH_EVERY: Duration = Duration::from_millis(100);
/// Or this often, while there are files of the archive that the engine may evict for once it has
/// been flushed.
const EVICTING_FLUSH_EVERY: Duration = Duration::from_secs(10);

/// Log batches that have not been reported done.
#[derive(Debug, Default)]
pub(crate) struct LogQueue {
    /// Each batch's number, when it was cut, and the ranges that wait for it.
    batches: VecDeque<(u64, Uptime, Vec<RangeId>)>,
    /// The ranges that wait for the batch being filled.
    waiting: Vec<RangeId>,
    /// Whether one of those is a follower or a candidate, so that another node waits too.
    is_urgent: bool,
    /// When the batch being filled must be cut, if it is being held back.
    held_until: Option<Uptime>,
    /// The number of the last batch that was reported done.
    pub last_done: u64,
    /// A moving average of how long a batch takes.
    pub sync_time: Duration,
    /// The longest that a batch has taken since [`Self::take_slowest`].
    slowest: Duration,
}

impl LogQueue {
    /// Notes that a range waits for a batch that is not done.
    pub fn wait(&mut self, range: RangeId, batch: u64, leads: bool) {
        match self.batches.iter_mut().rev().take_while(|it| it.0 >= batch).last() {
            Some((_, _, waiting)) => waiting.push(range),
            None => {
                self.waiting.push(range);
                self.is_urgent |= !leads;
            }
        }
    }

    /// Notes that another node waits for the batch being filled.
    pub fn hurry(&mut self) {
        self.is_urgent = true;
    }

    /// Whether another node waits for the batch being filled.
    pub fn is_urgent(&self) -> bool {
        self.is_urgent
    }

    /// Takes the batch being filled, if it is due.
    ///
    /// Nothing waits for a new commit index, so that goes with the next entries, or at the next
    /// tick. A leader does not need its own entries synced until its followers answer. So while the
    /// node is in step they are held back, to share a sync with the entries that other leaders
    /// proposed at the same moment.
    pub fn cut(
        &mut self,
        filling: &mut LogBatch,
        is_tick: bool,
        cadence: &mut Cadence,
        now: Uptime,
    ) -> Option<LogBatch> {
        let LogBatch { number, writes, sync } = &*filling;
        let can_wait =
            !sync && writes.iter().all(|(_, write)| matches!(write, LogWrite::HardState(_)));
        if can_wait && (writes.is_empty() || !is_tick || cadence.is_in_step()) {
            return None;
        }
        let may_hold = cadence.is_in_step() && !self.is_urgent;
        if may_hold && cadence.horizon() < *self.held_until.get_or_insert(now + TIME_SLOT) {
            return None;
        }
        (self.is_urgent, self.held_until) = (false, None);
        writes.iter().for_each(|(_, write)| cadence.note_logged(write));
        self.batches.push_back((*number, now, std::mem::take(&mut self.waiting)));
        Some(filling.cut())
    }

    /// When the batch being filled must be cut, if it is being held back.
    pub fn held_until(&self) -> Option<Uptime> {
        self.held_until
    }

    /// Returns the ranges that waited for the batches up to `number`.
    pub fn done(&mut self, number: u64, now: Uptime, timings: &mut Histogram) -> Vec<RangeId> {
        self.last_done = self.last_done.max(number);
        let mut ranges = Vec::new();
        while let Some((_, began, waiting)) = self.batches.pop_front_if(|next| next.0 <= number) {
            self.sync_time = (self.sync_time * 7 + (now - began)) / 8;
            self.slowest = self.slowest.max(now - began);
            timings.add(now - began, 1);
            ranges.extend(waiting);
        }
        ranges
    }

    /// Takes a stall of the node's own off the time that the disk seems to be taking.
    pub fn discount_stall(&mut self, stall: Duration) {
        self.batches.iter_mut().for_each(|(_, began, _)| *began = *began + stall);
    }

    /// The longest that a batch has taken since this was last asked.
    pub fn take_slowest(&mut self) -> Duration {
        std::mem::take(&mut self.slowest)
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty()
    }

    /// The age of the oldest unfinished batch.
    pub fn stalled(&self, now: Uptime) -> Duration {
        self.batches.front().map_or(Duration::ZERO, |(_, began, _)| now - *began)
    }

    /// Lets the average of an idle disk recover, since nothing else would measure it again.
    pub fn decay_sync_time(&mut self) {
        if self.batches.is_empty() {
            self.sync_time = self.sync_time * 7 / 8;
        }
    }
}

/// The size of a batch that is not yet written.
#[derive(Debug)]
struct Unwritten {
    number: u64,
    change_bytes: u64,
    state_bytes: u64,
}

/// Engine batches, from being filled to being flushed.
#[derive(Debug, Default)]
pub(crate) struct EngineQueue {
    last: u64,
    cut_at: Uptime,
    /// How much of the last batch was ranges' states.
    state_bytes: u64,
    unwritten: VecDeque<Unwritten>,
    /// See [`Limits::backlog_bytes`].
    backlog_bytes: u64,
    /// The last batch that asked for a flush, and when.
    flushing: (u64, Uptime),
    unflushed_bytes: u64,
    /// The engine is flushed once `unflushed_bytes` reaches this.
    pub flush_bytes: u64,
    /// Flush soon, even if there is little to flush.
    pub flush_wanted: bool,
    /// Some range serves only after the next flushes. See `tally_range`'s `adoption.rs`.
    pub is_founding: bool,
    /// A learner becomes a voter only after the next flush.
    pub holds_up_move: bool,
    has_unflushed_files: bool,
    pub ready: Vec<EngineBatch>,
}

impl EngineQueue {
    pub fn new(&Limits { flush_bytes, backlog_bytes, .. }: &Limits) -> Self {
        Self { flush_bytes, backlog_bytes, ..Self::default() }
    }

    /// The number that the batch being filled will get.
    pub fn filling(&self) -> u64 {
        self.last + 1
    }

    /// The number of the last batch that was cut.
    pub fn last_cut(&self) -> u64 {
        self.last
    }

    /// Bytes that the engine has been given and has not written. Each batch has a copy of its ranges' locks.
    /// The largest does not count, since an engine that keeps up has that one too.
    pub fn backlog(&self) -> u64 {
        let all: u64 = self.unwritten.iter().map(|it| it.change_bytes + it.state_bytes).sum();
        all - self.unwritten.iter().map(|it| it.state_bytes).max().unwrap_or(0)
    }

    /// Whether the backlog is over so many eighths of its limit.
    pub fn is_backlog_over(&self, eighths: u64) -> bool {
        self.backlog() > self.backlog_bytes / 8 * eighths
    }

    /// The first batch that is not yet written.
    pub fn first_unwritten(&self) -> Option<u64> {
        self.unwritten.front().map(|it| it.number)
    }

    /// When to cut the next batch.
    pub fn due_at(&self, hurry: bool) -> Uptime {
        let every = if hurry && self.unwritten.is_empty() { HURRIED_EVERY } else { WRITE_SLOT };
        self.cut_at + every.max(Duration::from_secs_f64(self.state_bytes as f64 / STATE_RATE))
    }

    /// Tells which of a node's so many `ranges` have had their write slots since the last batch.
    pub fn due_ranges(&self, ranges: usize, now: Uptime) -> impl Fn(RangeId) -> bool + use<> {
        let [last, slot] = [self.cut_at, now].map(|time| time.0 / WRITE_SLOT.as_nanos() as u64);
        let slowing = (ranges / RANGES_PER_ROUND).clamp(1, MAX_SLOWING) as u64;
        let slots = (WRITE_EVERY.as_nanos() / WRITE_SLOT.as_nanos()) as u64 * slowing;
        move |range| (last + range.0 % slots) / slots < (slot + range.0 % slots) / slots
    }

    fn wants_flush(&self, flushed: u64, now: Uptime) -> bool {
        let (batch, at) = self.flushing;
        let every = match (self.flush_wanted, self.has_unflushed_files) {
            (true, _) if self.is_founding || self.holds_up_move => AWAITED_FLUSH_EVERY,
            (true, _) => PROMPT_FLUSH_EVERY,
            (false, true) => EVICTING_FLUSH_EVERY,
            (false, false) => FLUSH_EVERY,
        };
        flushed >= batch
            && self.last > batch
            && (self.unflushed_bytes >= self.flush_bytes || now - at >= every)
    }

    /// Hands the engine all that the due ranges have applied, with the states that match it.
    pub fn cut_applied(
        &mut self,
        is_due: impl Fn(RangeId) -> bool,
        replicas: &mut ReplicaTable,
        host: &mut Host,
    ) {
        let (mut writes, goes) = host.out.engine.take(is_due);
        let going = replicas.chosen_mut(goes);
        writes.extend(going.filter_map(|replica| replica.save(self.filling(), host)));
        self.cut(writes, self.wants_flush(host.stores.flushed, host.uptime), host.uptime);
    }

    pub fn cut(&mut self, writes: Vec<Write>, flush: bool, now: Uptime) {
        (self.cut_at, self.state_bytes) = (now, 0);
        if writes.is_empty() && !flush {
            return;
        }
        self.last += 1;
        let mut bytes = 0;
        for write in &writes {
            match write {
                Write::Changes(data) | Write::Import(data) => bytes += data.len() as u64,
                Write::Implied(implied) => bytes += implied.0.bytes() as u64,
                Write::State(_, Some(state)) => self.state_bytes += state.len() as u64,
                Write::Archived(_, file) => self.has_unflushed_files |= file.is_some(),
                _ => {}
            }
        }
        self.unwritten.push_back(Unwritten {
            number: self.last,
            change_bytes: bytes,
            state_bytes: self.state_bytes,
        });
        self.unflushed_bytes += bytes;
        if flush {
            (self.flushing, self.unflushed_bytes, self.flush_wanted) = ((self.last, now), 0, false);
            self.has_unflushed_files = false;
        }
        self.ready.push(EngineBatch { number: self.last, writes, flush });
    }

    pub fn written(&mut self, number: u64) {
        while self.unwritten.pop_front_if(|next| next.number <= number).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::admission::limits::{BACKLOG_STOPS_ENTRIES, BACKLOG_STOPS_LEASES};

    #[test]
    fn each_range_has_its_turn_at_the_engine_once_in_a_round_that_grows_with_their_number() {
        for (ranges, turns) in [(64, 12), (319, 12), (320, 6), (640, 3), (6000, 3)] {
            let (mut queue, mut counts) = (EngineQueue::default(), vec![0; ranges]);
            for now in (1..=120).map(|slot| Uptime::ZERO + WRITE_SLOT * slot) {
                let is_due = queue.due_ranges(ranges, now);
                (0..)
                    .zip(&mut counts)
                    .for_each(|(id, count)| *count += u32::from(is_due(RangeId(id))));
                queue.cut(Vec::new(), false, now);
            }
            assert_eq!(counts, vec![turns; ranges]);
        }
    }

    #[test]
    fn copies_of_locks_that_pile_up_are_a_backlog_but_one_copy_is_not() {
        let mut queue = EngineQueue::new(&Limits { backlog_bytes: 1600, ..Limits::default() });
        let save = |queue: &mut EngineQueue| {
            let state = Write::State(RangeId(1), Some(vec![0; 1000].into()));
            queue.cut(vec![state], false, Uptime::ZERO);
        };
        save(&mut queue);
        assert!(!queue.is_backlog_over(BACKLOG_STOPS_LEASES));
        save(&mut queue);
        save(&mut queue);
        assert!(queue.is_backlog_over(BACKLOG_STOPS_ENTRIES));
        queue.written(2);
        assert_eq!(queue.backlog(), 0);
    }
}
