//! Scans above the safe time or above the log's highest timestamp, which only the leaseholder can
//! allow. A scan raises the floor of the whole range, so that no phantom can appear below its
//! timestamp.

use std::time::Duration;

use tally_types::{
    Action, Attempt, Overload, Rejection, Response, ScanKind, Uptime, Vote,
    testhooks::{Bug, planted, reached},
};

use super::{MAX_WAITERS, Rows, Waiter, Work};
use crate::{
    Caller, LeaseGuard, Reveals,
    outbox::{Effect, HistoricalRead, HistoricalScan, Outbox},
};

/// How long an attempt's scan waits for a younger or a promoted attempt, which may itself be waiting for the
/// scanning attempt. After that, the scanning attempt aborts.
const SCAN_DEADLOCK_TIMEOUT: Duration = Duration::from_millis(5);

impl HistoricalScan {
    /// The attempt that is checking its reads, if it is one.
    fn attempt(&self) -> Option<Attempt> {
        if let ScanKind::LastChange(attempt) = self.kind { Some(attempt) } else { None }
    }
}

impl Rows {
    /// Ensures that nothing in the span will change at or below the scan's timestamp, and then
    /// passes the scan to the engine. The clock's `latest` must have reached that timestamp. The
    /// scan was first tried at `since`.
    pub fn scan(
        &mut self,
        guard: &LeaseGuard,
        caller: Caller,
        scan: Box<HistoricalScan>,
        since: Uptime,
        out: &mut Outbox,
    ) {
        // Rows that do not exist yet have no floors of their own.
        let (at, own) = (scan.at, scan.attempt());
        if !planted(Bug::ScanLeavesNoFloor) {
            self.floor = self.floor.max(at);
        }
        self.high = self.high.max(at);
        if !planted(Bug::UnfencedScan) {
            out.redo.fence(at);
        }

        let Self { intents, cache, .. } = self;
        let writes = intents.iter().filter(|((attempt, row), state)| {
            let intent = &state.intent;
            let matters =
                intent.action != Action::Check && intent.prepared <= at && !state.is_settled();
            matters && Some(*attempt) != own && scan.span.contains_key(&cache[*row].key)
        });
        let undecided = writes
            .filter(|((_, row), _)| cache[*row].timeline.as_ref().is_some_and(|it| it.blocks(at)));
        // Wait for the newest intent. By the time that it has settled, most of the others have.
        let Some((&(_, row), _)) = undecided.max_by_key(|(_, state)| state.intent.prepared) else {
            return out.once_durable(Effect::ReadHistorical(caller, HistoricalRead::Scan(scan)));
        };
        if self.waiters >= MAX_WAITERS {
            return out.reject(caller, Rejection::Overloaded(Overload::RangeWaiters));
        }
        reached("scan waits for an intent");
        let (key, timeline) = (cache[row].key.clone(), cache[row].timeline());
        if own.is_some_and(|it| it < timeline.youngest || timeline.oldest_promoted().is_some()) {
            self.scans_behind_younger.push_back((guard.uptime, key, at));
        }
        self.waiters += 1;
        timeline.wait(at, Waiter { since, work: Work::Scan(caller, scan) });
    }

    /// Aborts the attempts whose scans have waited too long for younger attempts.
    pub fn break_deadlocks(&mut self, now: Uptime, out: &mut Outbox) {
        let is_validating = |waiter: &Waiter| match &waiter.work {
            Work::Scan(_, scan) => scan.attempt().is_some(),
            _ => false,
        };
        while let Some((_, key, at)) =
            self.scans_behind_younger.pop_front_if(|next| now - next.0 >= SCAN_DEADLOCK_TIMEOUT)
        {
            let timeline = self.cache.get(&key).and_then(|row| row.timeline.as_mut());
            for waiter in timeline.map_or(Vec::new(), |it| it.withdraw(at..=at, is_validating)) {
                let Work::Scan(caller, _) = waiter.work else { unreachable!("it was a scan") };
                reached("scan aborted rather than wait");
                self.waiters -= 1;
                let vote = Ok(Response::Vote(Vote::Unprepared));
                out.at_once(Effect::Reply(caller, vote, Reveals::NOTHING));
            }
        }
    }
}
