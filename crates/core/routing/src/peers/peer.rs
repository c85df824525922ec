//! The record of one node, and what its silence means.

use std::{collections::VecDeque, mem, time::Duration};

use tally_types::{NodeId, Serial, Uptime};

use crate::lag::Lag;

/// A node that owes replies is pinged after this much silence, and then as often again.
pub(super) const PING_INTERVAL: Duration = Duration::from_millis(150);
/// Or after this much, if it owes only probes, which it may be keeping through an election.
const PING_INTERVAL_IF_PROBED: Duration = Duration::from_millis(750);
/// It is given up once it has missed this many pings. A ping is *missed* only if another node has answered a call
/// that was sent no sooner.
const MAX_MISSES: u32 = 3;
/// Links that were all held up do not clear at the same moment. So the longer that other answer took, the more time
/// the node gets after it, up to this much.
const MAX_GRACE: Duration = Duration::from_millis(500);
/// A node that is reached by a detour is pinged directly this often, in case its link has healed.
const DIRECT_PING_INTERVAL: Duration = Duration::from_millis(500);
const MAX_TIMED_PINGS: usize = 8;

/// What is to be made of a node's silence. With each judgement but the first, it is pinged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Judgement {
    None,
    Quiet,
    /// It has missed a ping.
    Overdue,
    Stopped,
}

/// The time since a node was first pinged in vain.
#[derive(Clone, Copy, Debug, Default)]
struct Silence {
    misses: u32,
    /// When the newest ping counts as missed, if another node has answered since it was sent.
    missed_at: Option<Uptime>,
}

#[derive(Debug, Default)]
pub(super) struct Peer {
    /// Calls that it has not answered.
    pub owed: u32,
    /// How many of those are probes.
    pub probes: u32,
    /// Calls to it are numbered. These are the last that was sent, and the highest it has answered.
    pub sent: u64,
    pub answered: u64,
    /// When the newest call was sent that it has replied to.
    pub replied_through: Uptime,
    /// When it last answered a call, or began to owe.
    pub progressed: Uptime,
    /// When it was last heard or had a judgement, or began to owe.
    pub quiet_since: Uptime,
    silence: Option<Silence>,
    /// The newest direct pings, and when each was sent.
    pings: VecDeque<(Serial, Uptime)>,
    /// A call may have been lost, which the answer to a ping would show.
    pub is_ping_wanted: bool,
    pub suspected: bool,
    /// It was suspected because no node at all was heard. The time is when that last ended.
    pub is_unheard: bool,
    pub reunited_at: Option<Uptime>,
    /// Its connection has broken, and it has not been heard since.
    pub is_down: bool,
    /// A call went elsewhere because of the suspicion, so it is worth finding out if that holds.
    pub missed: bool,
    pub avoided_until: Uptime,
    /// A request that it was to relay, and by when it must reply about that.
    pub awaited_answer: Option<(Serial, Uptime)>,
    pub is_watched: bool,
    /// The node through which calls go to it, and when it was last pinged directly.
    pub detour: Option<(NodeId, Uptime)>,
    /// The number of the pings that go to it through other nodes.
    pub indirect_ping: Option<Serial>,
}

impl Peer {
    #[inline]
    pub fn is_silent(&self) -> bool {
        self.silence.is_some()
    }

    pub fn is_relied_on(&self) -> bool {
        self.owed > 0 || self.detour.is_some()
    }

    /// Returns whether it was suspected.
    #[inline]
    pub fn heard(&mut self, now: Uptime) -> bool {
        (self.quiet_since, self.silence, self.missed) = (now, None, false);
        mem::take(&mut self.suspected)
    }

    pub fn pinged(&mut self, now: Uptime, ping: Serial) {
        self.pings.truncate(MAX_TIMED_PINGS - 1);
        self.pings.push_front((ping, now));
    }

    pub fn last_ping(&self) -> Uptime {
        self.pings.front().map_or(Uptime::ZERO, |(_, at)| *at)
    }

    pub fn ping_sent_at(&self, ping: Serial) -> Option<Uptime> {
        self.pings.iter().find(|(serial, _)| *serial == ping).map(|(_, at)| *at)
    }

    /// Whether it cannot be judged until some node answers.
    pub fn awaits_comparison(&self, lag: &Lag) -> bool {
        self.is_silent() && self.is_relied_on() && !lag.has_passed(self.quiet_since)
    }

    /// Whether it has a detour, and its own link is due to be tried.
    pub fn take_direct_ping(&mut self, now: Uptime) -> bool {
        let Some((_, pinged)) = &mut self.detour else { return false };
        let is_due = now - *pinged >= DIRECT_PING_INTERVAL;
        if is_due {
            // The detour is tested too, if no reply has come by it lately.
            (*pinged, self.missed) = (now, true);
        }
        is_due
    }

    /// There is no `lag` on the way to the caller's home. Only a ping that follows a missed one needs no `try_pay`.
    pub fn judge(
        &mut self,
        now: Uptime,
        lag: Option<&Lag>,
        try_pay: impl FnOnce() -> bool,
    ) -> Judgement {
        let (quiet, is_relied_on) = (now - self.quiet_since, self.is_relied_on());
        let stretch = |timeout: Duration| lag.map_or(timeout, |it| timeout.max(it.queueing() * 2));
        let judgement = match &mut self.silence {
            Some(silence) if is_relied_on => {
                if lag.is_none_or(|lag| lag.has_passed(self.quiet_since)) {
                    silence.missed_at.get_or_insert(now + (quiet / 4).min(MAX_GRACE));
                }
                if quiet < PING_INTERVAL || silence.missed_at.is_none_or(|at| now < at) {
                    return Judgement::None;
                }
                silence.misses += 1;
                if silence.misses < MAX_MISSES { Judgement::Overdue } else { Judgement::Stopped }
            }
            silence => {
                let is_calm = self.owed == self.probes && !self.missed && silence.is_none();
                let timeout =
                    stretch(if is_calm { PING_INTERVAL_IF_PROBED } else { PING_INTERVAL });
                // The ping of a node that is down only has its connection tried, and is never late.
                let must_wait = !self.is_down && lag.is_some_and(|it| it.stalled_since().is_some());
                if (self.owed == 0 && !self.missed) || quiet < timeout || must_wait || !try_pay() {
                    return Judgement::None;
                }
                Judgement::Quiet
            }
        };
        (self.quiet_since, self.missed) = (now, false);
        self.silence.get_or_insert_default().missed_at = None;
        judgement
    }
}
