//! The one rule for batching: work gathers until it would fill a batch, or until its time slot ends.
//!
//! A turn, a packet, a log entry and a sync each cost about the same however little they carry. A
//! node that reacts to every input spends whatever time it has on ever smaller batches. But no
//! commit can be answered until 2ε after it was stamped, and replication needs only part of that.
//! The node spends the rest on letting inputs gather, as a database's group commit timer does
//! (Helland et al., "Group Commit Timers and High Volume Transaction Systems", 1987).
//!
//! So the wait before a turn follows from the rate at which the log grows:
//!
//! | The load | The next turn comes |
//! |---|---|
//! | Is so low that nothing would gather | At once |
//! | Is light | As the next slot begins |
//! | Is heavy | When a batch's worth has gathered, but at most twice in a slot |
//! | Nearly fills the node's thread | As the next slot begins, and proposals come only in every third |
//! | Still does so then | As every other slot begins, and proposals come in every fourth |
//! | Is spread over hundreds of ranges | As the next slot begins, and proposals come in up to every sixth |
//!
//! The rule never looks at latency, so a slow disk or a far region cannot switch it off. And the
//! nodes of a cell log the same entries, so they all choose alike, unless a thread is nearly full. Turns do not wait for a slot if the
//! clock is so precise that commit wait would not hide that, nor while frames take detours, which
//! would each cost a slot more.
//!
//! Slots begin at whole multiples of their length *by the interval clock*, so all nodes keep the
//! same timetable without a word about it. Busy nodes propose as every other slot begins. Frames
//! then arrive together, and one sync serves the entries of every leader. Here is a transfer under
//! a light load, with zones 1 ms apart:
//!
//! ```text
//! ms    0         1.5        3          4.5        6         7.5      9
//!       stamp ──▶ propose ─▶ followers  they ────▶ commit ─▶ decide   reply, as
//!       prepare              sync       answer     vote               2ε is over
//! ```
//!
//! Nothing here bears on safety. Clocks that disagree only make the batches worse.

use std::{mem, time::Duration};

use tally_range::timing::HEARTBEAT_INTERVAL;
use tally_storage::LogWrite;
use tally_types::{Interval, Uptime};

/// A little longer than a frame takes between zones, so that a frame which leaves as one slot begins
/// is there for the next. A longer slot saves CPU, but slows contended transfers: see journal/light-load.md.
pub(crate) const TIME_SLOT: Duration = Duration::from_micros(1500);
/// A long turn has so many slots.
const LONG_TURN_SLOTS: u32 = 2;
/// Busy nodes propose once in so many slots: as a rule, while strained, between long turns, and at most.
const PROPOSAL_SLOTS: u32 = 2;
const STRAINED_PROPOSAL_SLOTS: u32 = 3;
const LONG_PROPOSAL_SLOTS: u32 = 2 * LONG_TURN_SLOTS;
const MAX_PROPOSAL_SLOTS: u32 = 6;
/// Proposals are spaced out if they would give the log more entries than this in a slot. Only hundreds of busy ranges
/// do, each with a few transfers in an entry, and such entries cost more than their transfers.
const MAX_ENTRIES_PER_SLOT: f64 = 64.0;
/// The node is *strained* from when its turns take the first share of the time between two reviews, until they take
/// less than the second. Its frames then miss the next half of a slot anyway. See journal/cheap-entries.md.
const STRAINED_SHARES: [f64; 2] = [0.85, 0.6];
/// A strained node takes *long turns* once its turns have taken the first share at so many reviews in a row, until they take
/// less than the second. That raises the median commit, and lowers the p99 and the CPU. See journal/long-turns.md.
const LONG_TURN_SHARES: [f64; 2] = [0.8, 0.5];
const LONG_TURNS_AFTER: u32 = 3;
/// See [`Cadence::short_turn`].
const SHORT_TURN: Duration = Duration::from_millis(1);
/// A shorter commit wait, 2ε, would hide too little of the delay.
const MIN_COMMIT_WAIT: Duration = Duration::from_millis(6);
/// A turn does what falls due this soon after it, which would otherwise wait for the next.
const TOLERANCE: Duration = Duration::from_micros(200);
/// A batch's worth: what the log grows by for some twenty transfers.
const BATCH_BYTES: u32 = 4 << 10;
/// Under a heavy load, turns that are closer than this cost a tenth more CPU to gain a millisecond.
const MIN_FILL_TIME: Duration = TIME_SLOT.checked_div(2).unwrap();
/// The node is busy from when it logs this many entries between two reviews, until it logs
/// fewer than half as many. One client that commits transfers one after another stays below both.
const BUSY_ENTRIES: usize = 120;
/// While calls come more often than this, turns are at least this far apart, even if the calls are
/// all reads. Every turn wakes several threads and sends several packets, however little it did.
const MIN_WAIT: Duration = Duration::from_micros(250);

/// How full the node's thread is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Strain {
    #[default]
    Slight,
    /// With the number of reviews in a row that have called for long turns.
    Strained(u32),
    LongTurns,
}

impl Strain {
    /// What follows a review at which turns had taken this `share` of the time.
    fn next(self, share: f64) -> Self {
        match self {
            Self::Slight if share > STRAINED_SHARES[0] => Self::Strained(0),
            Self::Slight => Self::Slight,
            Self::Strained(_) if share <= STRAINED_SHARES[1] => Self::Slight,
            Self::Strained(_) if share <= LONG_TURN_SHARES[0] => Self::Strained(0),
            Self::Strained(reviews) if reviews + 1 < LONG_TURNS_AFTER => {
                Self::Strained(reviews + 1)
            }
            Self::LongTurns if share <= LONG_TURN_SHARES[1] => Self::Strained(0),
            Self::Strained(_) | Self::LongTurns => Self::LongTurns,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Cadence {
    /// How long a batch's worth takes to gather, if the node is busy.
    fill_time: Option<Duration>,
    /// What the node has logged since the last review, as leader or as follower.
    entries: usize,
    bytes: usize,
    /// The calls that the node had served by the last review.
    calls: u64,
    /// [`MIN_WAIT`] or zero.
    least_wait: Duration,
    has_detours: bool,
    /// When the last review was, and how long turns have taken since.
    reviewed: Uptime,
    worked: Duration,
    strain: Strain,
    /// The slots from one moment for proposals to the next, if the node is busy.
    proposal_slots: u32,
    /// When the present turn began, and the clock's reading then.
    now: Uptime,
    clock: Option<Interval>,
}

impl Cadence {
    pub fn begin_turn(&mut self, now: Uptime, clock: Option<Interval>) {
        (self.now, self.clock) = (now, clock);
    }

    pub fn note_logged(&mut self, write: &LogWrite) {
        if let Some(bytes) = write.appended_bytes() {
            self.entries += 1;
            self.bytes += bytes;
        }
    }

    pub fn note_turn(&mut self, took: Duration) {
        self.worked += took;
    }

    /// Measures the load. Call it at each heartbeat, with the count of all calls served so far.
    pub fn review(&mut self, calls: u64, has_detours: bool) {
        let new_calls = (calls - mem::replace(&mut self.calls, calls)) as f64;
        let are_frequent = MIN_WAIT.mul_f64(new_calls) >= HEARTBEAT_INTERVAL;
        self.least_wait = if are_frequent { MIN_WAIT } else { Duration::ZERO };
        self.has_detours = has_detours;

        let enough = if self.fill_time.is_some() { BUSY_ENTRIES / 2 } else { BUSY_ENTRIES };
        let entries = mem::take(&mut self.entries);
        let is_busy = entries >= enough;
        let bytes = u32::try_from(mem::take(&mut self.bytes)).unwrap_or(u32::MAX);
        let fill_time = HEARTBEAT_INTERVAL * BATCH_BYTES / bytes.max(1);

        let passed = self.now - mem::replace(&mut self.reviewed, self.now);
        let worked = mem::take(&mut self.worked);
        self.strain = self.strain.next(worked.div_duration_f64(passed.max(TIME_SLOT)));
        let slots = passed.max(HEARTBEAT_INTERVAL / 2).div_duration_f64(TIME_SLOT);
        let proposed_at_once = entries as f64 / slots * f64::from(self.proposal_slots);
        let spaced = |fewest| {
            ((proposed_at_once / MAX_ENTRIES_PER_SLOT) as u32).clamp(fewest, MAX_PROPOSAL_SLOTS)
        };
        self.proposal_slots = match self.strain {
            Strain::Slight => spaced(PROPOSAL_SLOTS),
            Strain::Strained(_) => spaced(STRAINED_PROPOSAL_SLOTS),
            Strain::LongTurns => spaced(LONG_PROPOSAL_SLOTS).next_multiple_of(LONG_TURN_SLOTS),
        };
        let least = if self.proposal_slots > PROPOSAL_SLOTS { self.slot() } else { MIN_FILL_TIME };
        self.fill_time = is_busy.then_some(fill_time.max(least));
    }

    /// Whether the node proposes at the same moments as its peers.
    pub fn is_in_step(&self) -> bool {
        self.fill_time.is_some() && self.clock.is_some()
    }

    /// Whether a turn may take about as long as a sync, or longer.
    pub fn has_long_turns(&self) -> bool {
        self.strain == Strain::LongTurns && self.is_in_step()
    }

    /// Whatever is due by this time should be done in the present turn.
    pub fn horizon(&self) -> Uptime {
        self.now + TOLERANCE.min(self.longest_wait())
    }

    /// Until a turn has lasted this long, it has time to wait for the tenures that it has lent out.
    pub fn short_turn(&self) -> Duration {
        match self.strain {
            Strain::Slight => SHORT_TURN,
            Strain::Strained(_) => TIME_SLOT - TOLERANCE,
            // The last slot is for its frames to arrive.
            Strain::LongTurns => self.slot() - TIME_SLOT,
        }
    }

    /// The earliest time for the next turn.
    pub fn next_turn(&self) -> Uptime {
        let filled = self.now + self.longest_wait();
        self.next_multiple(self.slot()).map_or(self.now + self.least_wait, |slot| slot.min(filled))
    }

    /// The earliest time for the proposals that follow this turn's.
    pub fn next_proposals(&self) -> Uptime {
        let slots = if self.longest_wait().is_zero() { 1 } else { self.proposal_slots };
        let interval = TIME_SLOT * slots;
        self.next_multiple(interval).unwrap_or(self.now + TIME_SLOT)
    }

    /// The time from one turn to the next, at most.
    fn slot(&self) -> Duration {
        if self.strain == Strain::LongTurns { TIME_SLOT * LONG_TURN_SLOTS } else { TIME_SLOT }
    }

    fn longest_wait(&self) -> Duration {
        let is_hidden = self.clock.is_some_and(|it| it.latest - it.earliest >= MIN_COMMIT_WAIT);
        let fill_time = self.fill_time.filter(|_| is_hidden && !self.has_detours);
        fill_time.unwrap_or_default().max(self.least_wait)
    }

    /// When the clock next shows a multiple of `interval`, if the node is in step.
    fn next_multiple(&self, interval: Duration) -> Option<Uptime> {
        let shown = self.clock.filter(|_| self.is_in_step())?.middle() + TOLERANCE;
        let past = Duration::from_nanos(shown.0 % interval.as_nanos() as u64);
        Some(self.now + TOLERANCE + (interval - past))
    }
}

#[cfg(test)]
mod tests {
    use tally_types::Timestamp;

    use super::*;

    const LIGHT: usize = 100_000;
    /// It fills a batch in 1 ms.
    const HEAVY: usize = 100 * BATCH_BYTES as usize;

    fn us(micros: u64) -> Duration {
        Duration::from_micros(micros)
    }

    /// A node that has logged `bytes`, in a turn that began when its clock showed `shown` µs past a minute.
    fn busy(bytes: usize, uptime: u64, shown: u64, epsilon: u64) -> Cadence {
        let middle = Timestamp::ZERO + Duration::from_secs(60) + us(shown);
        let mut cadence = Cadence { entries: BUSY_ENTRIES, bytes, ..Cadence::default() };
        let clock = Interval { earliest: middle - us(epsilon), latest: middle + us(epsilon) };
        cadence.begin_turn(Uptime::ZERO + us(uptime), Some(clock));
        cadence.review(0, false);
        cadence
    }

    fn waits(cadence: &Cadence) -> [Duration; 2] {
        [cadence.next_turn(), cadence.next_proposals()].map(|time| time - cadence.now)
    }

    #[test]
    fn nodes_share_a_timetable_whatever_their_uptimes() {
        assert_eq!(waits(&busy(LIGHT, 777, 100, 4000)), [us(1400), us(2900)]);
        assert_eq!(waits(&busy(LIGHT, 12_345, 2600, 250_000)), [us(400); 2]);
    }

    #[test]
    fn a_turn_that_comes_a_little_early_counts_as_the_slots() {
        assert_eq!(waits(&busy(LIGHT, 0, 2990, 4000)), [us(1510), us(3010)]);
    }

    #[test]
    fn a_quiet_node_waits_for_nothing() {
        let mut cadence = busy(LIGHT, 0, 100, 4000);
        cadence.entries = BUSY_ENTRIES / 2 - 1;
        cadence.review(0, false);
        assert_eq!([cadence.next_turn(), cadence.horizon()], [cadence.now; 2]);
    }

    #[test]
    fn a_heavy_load_waits_only_for_a_full_batch_and_proposes_in_step() {
        assert_eq!(waits(&busy(HEAVY, 0, 0, 4000)), [us(1000), us(3000)]);
        assert_eq!(waits(&busy(10 * HEAVY, 0, 0, 4000))[0], us(750));
        assert_eq!(waits(&busy(HEAVY, 0, 2700, 4000)), [us(300); 2]);
    }

    #[test]
    fn a_node_whose_thread_is_nearly_full_takes_fewer_turns_until_it_has_room_again() {
        let mut cadence = busy(10 * HEAVY, 0, 0, 4000);
        let mut waits_after = |percent| {
            (cadence.entries, cadence.bytes) = (BUSY_ENTRIES, 10 * HEAVY);
            cadence.now = cadence.now + HEARTBEAT_INTERVAL;
            cadence.note_turn(HEARTBEAT_INTERVAL * percent / 100);
            cadence.review(0, false);
            waits(&cadence)[0]
        };
        assert_eq!([80, 90, 65, 55].map(&mut waits_after), [750, 1500, 1500, 750].map(us));
        // Only a strain that lasts makes turns long.
        assert_eq!([90, 90, 90, 70, 90, 90].map(&mut waits_after), [us(1500); 6]);
        assert_eq!([90, 55, 45, 45].map(&mut waits_after), [3000, 3000, 1500, 750].map(us));
    }

    #[test]
    fn proposals_are_spaced_out_only_while_hundreds_of_ranges_take_part_in_each() {
        let mut cadence = busy(HEAVY, 0, 0, 4000);
        let mut slots_with = |ranges: usize| {
            let interval = TIME_SLOT * cadence.proposal_slots;
            let moments = HEARTBEAT_INTERVAL.div_duration_f64(interval);
            cadence.entries = (ranges as f64 * moments) as usize;
            cadence.now = cadence.now + HEARTBEAT_INTERVAL;
            cadence.review(0, false);
            cadence.proposal_slots
        };
        assert_eq!([64, 180, 300, 5000, 64].map(&mut slots_with), [2, 2, 4, 6, 2]);
    }

    #[test]
    fn turns_wait_for_no_slot_on_a_precise_clock_or_with_detours() {
        assert_eq!(waits(&busy(LIGHT, 0, 0, 1000))[0], Duration::ZERO);
        let detoured = Cadence { has_detours: true, ..busy(LIGHT, 0, 0, 4000) };
        assert_eq!(waits(&detoured)[0], Duration::ZERO);
    }

    #[test]
    fn many_reads_gather_though_nothing_is_logged() {
        let mut cadence = busy(LIGHT, 0, 0, 4000);
        let mut wait_after = |calls| {
            cadence.review(calls, false);
            waits(&cadence)[0]
        };
        assert_eq!([wait_after(5000), wait_after(5100)], [MIN_WAIT, Duration::ZERO]);
    }
}
