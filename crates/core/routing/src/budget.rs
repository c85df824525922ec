//! A retry budget: what routers may send beyond their callers' requests.
//!
//! Each request earns a tenth of a resend or a probe, and a hundredth of a page of routes. Savings soon lapse, so
//! that a calm hour does not pay for a storm. A resend that turns out to have been needed earns two more, as in TCP's slow start.
//! A caller with few requests would earn too little to find a new
//! leader, so there is also an allowance by time, which shrinks as answers grow late.

use std::time::Duration;

use tally_types::Uptime;

const REQUESTS_PER_CALL: u32 = 10;
const REQUESTS_PER_PAGE: u32 = 100;
/// Half of the savings lapse this often.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// How much of the allowance can be saved up.
const MAX_ALLOWANCE: Duration = Duration::from_secs(1);
/// What a probe and a resend take of the allowance, unless the lag is more.
const PROBE_SHARE: Duration = Duration::from_millis(10);
const RESEND_SHARE: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub(crate) struct Budget {
    /// Both are counted in requests.
    savings: u32,
    towards_page: u32,
    halve_at: Uptime,
    /// The allowance is spent up to this time, less [`MAX_ALLOWANCE`].
    spent_until: Uptime,
}

impl Budget {
    #[inline]
    pub fn earn(&mut self) {
        self.savings = self.savings.saturating_add(1);
        self.towards_page = self.towards_page.saturating_add(1);
    }

    pub fn reward_resend(&mut self) {
        self.savings = self.savings.saturating_add(2 * REQUESTS_PER_CALL);
    }

    pub fn tick(&mut self, now: Uptime) {
        if now >= self.halve_at {
            let lives = 1 + (now - self.halve_at).as_millis() / HALF_LIFE.as_millis();
            self.savings >>= lives.min(31);
            self.halve_at = now + HALF_LIFE;
        }
    }

    /// Pays for a probe if it can. The allowance may be overdrawn, so that no lag stops probes altogether.
    pub fn try_probe(&mut self, now: Uptime, lag: Duration) -> bool {
        self.try_spend(now, Duration::ZERO, PROBE_SHARE.max(lag))
    }

    pub fn try_resend(&mut self, now: Uptime, lag: Duration) -> bool {
        let share = RESEND_SHARE.max(lag);
        self.try_spend(now, share, share)
    }

    /// Pays for a page of routes that no request waits for.
    pub fn try_page(&mut self) -> bool {
        let can = self.towards_page >= REQUESTS_PER_PAGE;
        if can {
            self.towards_page = 0;
        }
        can
    }

    /// Takes from the savings, or else a `share` of the allowance if as much as `needed` is left.
    fn try_spend(&mut self, now: Uptime, needed: Duration, share: Duration) -> bool {
        if let Some(left) = self.savings.checked_sub(REQUESTS_PER_CALL) {
            self.savings = left;
            return true;
        }
        let spent_until = self.spent_until.max(now);
        let can = spent_until + needed <= now + MAX_ALLOWANCE;
        if can {
            self.spent_until = spent_until + share.min(2 * MAX_ALLOWANCE);
        }
        can
    }
}
