//! A rate limit on the writes that an auditor may make. By default it is that of a [named cursor](tally_ledger::named_cursor).
//!
//! Each save is kept for good, and a token that only reads must not be able to fill the disks quickly.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_types::Map;

/// What one save costs a token at one node. A process saves once a second.
const INTERVAL: Duration = Duration::from_millis(50);
/// How far a token may run ahead of that rate.
const BURST: Duration = Duration::from_secs(5);

/// The generic cell rate algorithm, for each token's name.
pub struct SaveLimit {
    interval: Duration,
    burst: Duration,
    /// When each will have paid for its saves so far.
    paid_at: Mutex<Map<Arc<str>, Instant>>,
}

impl Default for SaveLimit {
    fn default() -> Self {
        Self::new(INTERVAL, BURST)
    }
}

impl SaveLimit {
    pub fn new(interval: Duration, burst: Duration) -> Self {
        Self { interval, burst, paid_at: Mutex::default() }
    }

    /// Counts a save, unless that is one too many.
    pub fn allows(&self, token: &Arc<str>, now: Instant) -> bool {
        let mut all = self.paid_at.lock();
        all.retain(|_, paid_at| *paid_at > now);
        let paid_at = all.entry(token.clone()).or_insert(now);
        let has_room = *paid_at < now + self.burst;
        if has_room {
            *paid_at += self.interval;
        }
        has_room
    }
}

#[test]
fn a_token_gets_its_burst_and_then_its_rate_whatever_others_do() {
    let (limit, start) = (SaveLimit::default(), Instant::now());
    let saves = |token: &str, seconds| {
        let now = start + Duration::from_secs(seconds);
        (0..1000).filter(|_| limit.allows(&token.into(), now)).count()
    };
    assert_eq!([saves("a", 0), saves("a", 1), saves("b", 1), saves("a", 60)], [100, 20, 100, 100]);
}
