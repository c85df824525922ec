//! How fast snapshots go: as fast as allowed, until commits suffer.
//!
//! This is a token bucket whose rate follows additive increase and multiplicative decrease, as TCP's
//! does. It has a floor, since a range that waits for its repair has less margin against the next failure.

use std::{collections::VecDeque, time::Duration};

use tally_types::{Uptime, testhooks::reached};

use crate::Limits;

/// The rate changes at most this often.
const ADJUST_EVERY: Duration = Duration::from_millis(100);
/// It rises from nothing to its limit in this many changes.
const STEPS_TO_LIMIT: f64 = 32.0;
/// Unused time counts for this long, since the node looks at the throttle only now and then.
const BURST: Duration = Duration::from_millis(20);

/// A queue of those who wait to move a chunk.
#[derive(Debug)]
pub(super) struct Throttle<T> {
    waiting: VecDeque<T>,
    /// In bytes a second.
    rate: f64,
    floor: f64,
    limit: f64,
    adjusted_at: Uptime,
    was_strained: bool,
    /// The bytes that may go now. Below zero, they are a debt.
    credit: f64,
    credited_at: Uptime,
}

impl<T> Throttle<T> {
    pub fn new(limits: &Limits) -> Self {
        let limit = limits.snapshot_rate as f64;
        Self {
            waiting: VecDeque::new(),
            rate: limit,
            floor: limit.min(limits.strained_snapshot_rate as f64),
            limit,
            adjusted_at: Uptime::ZERO,
            was_strained: false,
            credit: 0.0,
            credited_at: Uptime::ZERO,
        }
    }

    /// Takes a sample of whether commits are being held up on this node.
    pub fn adjust(&mut self, now: Uptime, is_strained: bool) {
        self.was_strained |= is_strained;
        if now - self.adjusted_at < ADJUST_EVERY {
            return;
        }
        if self.was_strained && !self.waiting.is_empty() {
            reached("snapshot yielded to commits");
        }
        let rate = if self.was_strained {
            self.rate / 2.0
        } else {
            self.rate + self.limit / STEPS_TO_LIMIT
        };
        (self.rate, self.adjusted_at, self.was_strained) =
            (rate.clamp(self.floor, self.limit), now, false);
    }

    pub fn push(&mut self, waiter: T) {
        self.waiting.push_back(waiter);
    }

    /// Whoever has waited longest, unless there is a debt.
    pub fn pop(&mut self, now: Uptime) -> Option<T> {
        let earned = self.rate * (now - self.credited_at).as_secs_f64();
        self.credit = (self.credit + earned).min(self.rate * BURST.as_secs_f64());
        self.credited_at = now;
        self.waiting.pop_front_if(|_| self.credit >= 0.0)
    }

    pub fn charge(&mut self, bytes: usize) {
        self.credit -= bytes as f64;
    }

    /// Corrects a charge, once the size of its chunk is known.
    pub fn settle(&mut self, charged: usize, actual: usize) {
        self.credit += charged as f64 - actual as f64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn strain_takes_the_rate_to_its_floor_and_calm_takes_it_back() {
        let limits = Limits::default();
        let (mut throttle, mut now) = (Throttle::new(&limits), Uptime::ZERO);
        throttle.push(());
        let mut mib_in_a_second = |is_strained| {
            let mut sent = 0u64;
            for _ in 0..100 {
                now = now + Duration::from_millis(10);
                throttle.adjust(now, is_strained);
                while throttle.pop(now).is_some() {
                    throttle.charge(MIB);
                    throttle.push(());
                    sent += 1;
                }
            }
            sent
        };
        let (calm, strained) =
            ((false, limits.snapshot_rate), (true, limits.strained_snapshot_rate));
        for (is_strained, rate) in [calm, strained, calm] {
            let seconds = [(); 5].map(|()| mib_in_a_second(is_strained));
            assert!(seconds[4].abs_diff(rate / MIB as u64) <= 1, "{seconds:?}");
        }
    }
}
