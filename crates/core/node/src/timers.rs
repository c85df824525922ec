//! When the node next ticks, and when it next sends heartbeats.
//!
//! A *tick* is when the node and its replicas check their timeouts. An idle node ticks only once
//! for each heartbeat.

use std::time::Duration;

use tally_range::timing::{HEARTBEAT_INTERVAL, TICK};
use tally_types::{Interval, Uptime};

/// Longer than it takes to fail over, which may leave a node with nothing to hear meanwhile.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// A node that gets to run this much later than it asked to has been stalled.
const STALL_AFTER: Duration = Duration::from_millis(40);

#[derive(Debug, Default)]
pub(crate) struct Timers {
    tick: Uptime,
    heartbeat: Uptime,
    /// When the node may count as idle, unless there is activity first.
    quiet_at: Uptime,
}

impl Timers {
    pub fn next_tick(&self) -> Uptime {
        self.tick
    }

    /// Whether the node was stalled between running at `last` and running `now`.
    pub fn has_stalled(&self, last: Uptime, now: Uptime) -> bool {
        now - last.max(self.tick) > STALL_AFTER
    }

    /// Whether a tick is due. If so, it counts as done.
    pub fn take_tick(&mut self, now: Uptime) -> bool {
        take(&mut self.tick, TICK, now)
    }

    /// Whether heartbeats are due. If so, they count as sent.
    ///
    /// A node that has work sends them a tick early. They also time its peers, and Linux's CPU quotas have
    /// the same period, so they could otherwise meet a throttled peer only ever while it runs.
    pub fn take_heartbeat(&mut self, now: Uptime) -> bool {
        let early = if self.is_quiet(now) { Duration::ZERO } else { TICK };
        take(&mut self.heartbeat, HEARTBEAT_INTERVAL - early, now)
    }

    /// Notes that there is work, whose timers may need every tick.
    pub fn note_activity(&mut self, now: Uptime) {
        self.quiet_at = now + IDLE_AFTER;
        self.tick = self.tick.min(now + TICK);
    }

    pub fn is_quiet(&self, now: Uptime) -> bool {
        now >= self.quiet_at
    }

    /// Skips the ticks until the next heartbeat. Idle nodes send heartbeats together, when their
    /// clocks show a whole number of intervals, so that each node wakes once for all its peers.
    pub fn skip_idle_ticks(&mut self, now: Uptime, clock: Option<Interval>) {
        let heartbeat = HEARTBEAT_INTERVAL.as_nanos() as u64;
        let middle = clock.map_or(0, |clock| clock.middle().0);
        let left = Duration::from_nanos(heartbeat - middle % heartbeat);
        // The node may have woken a little early for this heartbeat.
        self.heartbeat =
            self.heartbeat.min(now + if left < TICK { HEARTBEAT_INTERVAL } else { left });
        self.tick = self.heartbeat;
    }
}

fn take(due: &mut Uptime, every: Duration, now: Uptime) -> bool {
    let is_due = now >= *due;
    if is_due {
        *due = now + every;
    }
    is_due
}
