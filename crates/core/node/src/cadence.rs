//! Batching on a timer: a busy node works in time slots, for which commit wait leaves room.
//!
//! A turn, a packet, a log entry and a sync each cost about the same however little they carry. A
//! node that reacts to every input spends whatever time it has on ever smaller batches. But no
//! commit can be answered until 2ε after it was stamped, and replication needs only part of that.
//! The node spends the rest on letting inputs gather, as a database's group commit timer does
//! (Helland et al., "Group Commit Timers and High Volume Transaction Systems", 1987).
//!
//! Slots begin at whole multiples of their length *by the interval clock*, so all nodes keep the
//! same timetable without a word about it. Frames then arrive together, just before the next slot,
//! and one sync serves the entries of every leader. Here is a transfer with zones 1 ms apart:
//!
//! ```text
//! ms    0         1.5        3          4.5        6         7.5      9
//!       stamp ──▶ propose ─▶ followers  they ────▶ commit ─▶ decide   reply, as
//!       prepare              sync       answer     vote               2ε is over
//! ```
//!
//! The node batches only as much as it has reason to:
//!
//! | The node | Takes turns | Proposes |
//! |---|---|---|
//! | Is quiet: it logs few entries | At once | At once, but a slot's length apart |
//! | Is busy, with no slack | At once | As each slot begins |
//! | The same, and its thread is loaded | At once | As every other slot begins |
//! | Is busy, with slack | As each slot begins | As every other slot begins |
//! | Is under heavy load | The same | The same |
//!
//! There is *slack* while three commits in four are durable in little more than 2ε, as measured.
//! Distant zones, slow disks, contention and precise clocks all use it up. Under *heavy load*, which
//! is a second or so of very many writes, slots make commits some milliseconds slower than commit
//! wait alone would. They also save a fifth of the node's CPU, which by then matters more.
//!
//! Nothing here bears on safety. Clocks that disagree only make the batches worse.

use std::{mem, time::Duration};

use tally_range::timing::HEARTBEAT_INTERVAL;
use tally_types::{Interval, Uptime};

/// A little longer than a frame takes between zones, so that a frame which leaves as one slot begins
/// is there for the next.
pub(crate) const TIME_SLOT: Duration = Duration::from_micros(1500);
/// About how much slower a node's commits get when it too takes one turn a slot. Most of a commit's
/// steps wait for the network, or for other nodes.
const COST_OF_SLOTS: Duration = Duration::from_micros(1000);
/// A turn does what falls due this soon after it, which would otherwise wait for a whole slot.
const TOLERANCE: Duration = Duration::from_micros(200);

/// The node is busy from when it logs this many entries between two reviews, until it logs
/// fewer than half as many. One client that commits transfers one after another stays below both.
const BUSY_ENTRIES: usize = 120;
/// The slack is judged afresh after this many sampled commits.
const SAMPLES_PER_JUDGEMENT: u32 = 32;
/// The node's thread is short of time once it works this long between two reviews.
const LOADED_WORK: Duration = HEARTBEAT_INTERVAL.checked_div(3).unwrap();
/// The load is heavy from when the node takes this many commits and prepares between two reviews, on
/// average, until it takes an eighth fewer. That is 64,000 a second.
const HEAVY_WRITES: usize = 6400;
/// The average is over about this many reviews, so that a short burst does not count.
const REVIEWS_AVERAGED: usize = 8;

#[derive(Debug, Default)]
pub(crate) struct Cadence {
    is_busy: bool,
    is_loaded: bool,
    /// The entries logged since the last review, as leader or as follower.
    entries: usize,
    /// How long the node's thread has worked since then.
    worked: Duration,
    /// The commits and prepares taken since then, and the moving average of that.
    writes: usize,
    average_writes: usize,
    is_heavy: bool,
    has_slack: bool,
    /// The commits sampled since the slack was judged, and how many of them had some.
    samples: u32,
    samples_with_slack: u32,
    /// When the present turn began, and the clock's reading then.
    now: Uptime,
    clock: Option<Interval>,
}

impl Cadence {
    pub fn begin_turn(&mut self, now: Uptime, clock: Option<Interval>) {
        (self.now, self.clock) = (now, clock);
    }

    pub fn note_turn(&mut self, worked: Duration) {
        self.worked += worked;
    }

    pub fn note_entries(&mut self, count: usize) {
        self.entries += count;
    }

    /// Notes a commit or a prepare that the node has taken.
    pub fn note_write(&mut self) {
        self.writes += 1;
    }

    /// Notes that commits wait at some account's bulkhead. The delay of each commit then limits that
    /// account's rate, so the node stops trading delay for CPU.
    pub fn note_crowding(&mut self) {
        (self.is_heavy, self.average_writes) = (false, 0);
    }

    /// Notes how long a commit took from its arrival until it was durable.
    pub fn note_commit(&mut self, took: Duration) {
        let in_slots = if self.uses_slots() { took } else { took + COST_OF_SLOTS };
        self.samples += 1;
        // The limit is 11 ms at the usual ε. Slots round commit wait itself up to 9 ms.
        self.samples_with_slack += u32::from(in_slots <= self.commit_wait() * 11 / 8);
        if self.samples == SAMPLES_PER_JUDGEMENT {
            self.has_slack = self.is_busy && self.samples_with_slack * 4 >= self.samples * 3;
            (self.samples, self.samples_with_slack) = (0, 0);
        }
    }

    /// Decides whether the node is busy. Call it at each heartbeat.
    pub fn review(&mut self) {
        let enough = if self.is_busy { BUSY_ENTRIES / 2 } else { BUSY_ENTRIES };
        self.is_busy = mem::take(&mut self.entries) >= enough;
        if !self.is_busy {
            // The next load may be nothing like the last.
            (self.has_slack, self.samples, self.samples_with_slack) = Default::default();
        }
        self.is_loaded = mem::take(&mut self.worked) >= LOADED_WORK;
        let writes = mem::take(&mut self.writes);
        self.average_writes =
            (self.average_writes * (REVIEWS_AVERAGED - 1) + writes) / REVIEWS_AVERAGED;
        let enough = if self.is_heavy { HEAVY_WRITES * 7 / 8 } else { HEAVY_WRITES };
        self.is_heavy = self.is_busy && self.average_writes >= enough;
    }

    /// Whether the node takes only one turn in each slot.
    fn uses_slots(&self) -> bool {
        self.has_slack || self.is_heavy
    }

    /// Whether the node proposes at the same moments as its peers.
    pub fn is_in_step(&self) -> bool {
        self.is_busy && self.clock.is_some()
    }

    /// Whatever is due by this time should be done in the present turn.
    pub fn horizon(&self) -> Uptime {
        if self.uses_slots() { self.now + TOLERANCE } else { self.now }
    }

    /// The earliest time for the next turn.
    pub fn next_turn(&self) -> Uptime {
        self.next_multiple(TIME_SLOT).filter(|_| self.uses_slots()).unwrap_or(self.now)
    }

    /// The earliest time for the proposals that follow this turn's.
    pub fn next_proposals(&self) -> Uptime {
        let interval = if self.uses_slots() || self.is_loaded { TIME_SLOT * 2 } else { TIME_SLOT };
        self.next_multiple(interval).unwrap_or(self.now + TIME_SLOT)
    }

    /// When the clock next shows a multiple of `interval`, if the node is in step.
    fn next_multiple(&self, interval: Duration) -> Option<Uptime> {
        let shown = self.clock.filter(|_| self.is_busy)?.middle() + TOLERANCE;
        let past = Duration::from_nanos(shown.0 % interval.as_nanos() as u64);
        Some(self.now + TOLERANCE + (interval - past))
    }

    /// The length of commit wait, 2ε.
    fn commit_wait(&self) -> Duration {
        self.clock.map_or(Duration::ZERO, |clock| clock.latest - clock.earliest)
    }
}

#[cfg(test)]
mod tests {
    use tally_types::Timestamp;

    use super::*;

    fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    /// A busy node, in a turn that began when its clock showed `shown` µs past a whole minute.
    fn busy(uptime: Duration, shown: u64, epsilon: Duration) -> Cadence {
        let middle = Timestamp::ZERO + Duration::from_secs(60) + us(shown);
        let mut cadence = Cadence::default();
        let clock = Interval { earliest: middle - epsilon, latest: middle + epsilon };
        cadence.begin_turn(Uptime::ZERO + uptime, Some(clock));
        cadence.note_entries(BUSY_ENTRIES);
        cadence.review();
        cadence
    }

    fn has_slack_after(cadence: &mut Cadence, took: Duration) -> bool {
        (0..SAMPLES_PER_JUDGEMENT).for_each(|_| cadence.note_commit(took));
        cadence.next_turn() > cadence.now
    }

    #[test]
    fn nodes_share_a_timetable_whatever_their_uptimes_and_slack() {
        let (mut one, other) = (busy(us(777), 1600, us(4000)), busy(us(12_345), 2600, us(4000)));
        assert!(has_slack_after(&mut one, us(5000)));
        assert_eq!([one.next_turn(), one.next_proposals()], [one.now + us(1400); 2]);
        assert_eq!([other.next_turn(), other.next_proposals()], [other.now, other.now + us(400)]);
    }

    #[test]
    fn a_turn_that_comes_a_little_early_counts_as_the_slots() {
        let cadence = busy(us(0), 2990, us(4000));
        assert_eq!(cadence.next_proposals(), cadence.now + us(1510));
    }

    #[test]
    fn a_quiet_node_waits_for_nothing() {
        let mut cadence = busy(us(0), 100, us(4000));
        assert!(has_slack_after(&mut cadence, us(5000)));
        cadence.note_entries(BUSY_ENTRIES / 2 - 1);
        cadence.review();
        assert_eq!([cadence.next_turn(), cadence.horizon()], [cadence.now; 2]);
    }

    #[test]
    fn turns_wait_for_a_slot_only_while_commit_wait_hides_it() {
        let mut cadence = busy(us(0), 0, us(4000));
        let slack = [10_500, 7000, 10_500, 12_000].map(|it| has_slack_after(&mut cadence, us(it)));
        assert_eq!(slack, [false, true, true, false]);

        assert!(has_slack_after(&mut busy(us(0), 0, us(250_000)), us(40_000)));
        assert!(!has_slack_after(&mut busy(us(0), 0, us(1000)), us(5000)));
    }

    #[test]
    fn a_lasting_heavy_load_works_in_slots_without_slack_and_a_burst_does_not() {
        let mut cadence = busy(us(0), 0, us(4000));
        let mut is_in_slots_after = |reviews, writes| {
            for _ in 0..reviews {
                cadence.note_entries(BUSY_ENTRIES);
                (0..writes).for_each(|_| cadence.note_write());
                cadence.review();
            }
            cadence.next_turn() > cadence.now
        };
        assert!(!is_in_slots_after(2, 3 * HEAVY_WRITES));
        assert!(is_in_slots_after(30, HEAVY_WRITES * 5 / 4));
        assert!(is_in_slots_after(30, HEAVY_WRITES * 15 / 16));
        assert!(!is_in_slots_after(30, HEAVY_WRITES / 2));
    }

    #[test]
    fn a_crowded_account_ends_the_slots_of_a_heavy_load() {
        let mut cadence = busy(us(0), 0, us(4000));
        (0..HEAVY_WRITES * REVIEWS_AVERAGED).for_each(|_| cadence.note_write());
        cadence.note_entries(BUSY_ENTRIES);
        cadence.review();
        assert!(cadence.next_turn() > cadence.now);
        cadence.note_crowding();
        assert_eq!(cadence.next_turn(), cadence.now);
    }

    #[test]
    fn without_slack_only_a_loaded_thread_proposes_less_often() {
        let mut cadence = busy(us(0), 0, us(4000));
        assert_eq!(cadence.next_proposals(), cadence.now + TIME_SLOT);
        cadence.note_turn(LOADED_WORK);
        cadence.note_entries(BUSY_ENTRIES);
        cadence.review();
        assert_eq!(cadence.next_proposals(), cadence.now + TIME_SLOT * 2);
    }
}
