//! When the node reports to the directory, and what the directory has told it of the members.
//!
//! A report lists the node's leases and health. Each new list of leases gets an *edition* number,
//! and a list that the directory already has is sent as that number alone.

use std::time::Duration;

use tally_types::{Denylist, Member, RangeId, RangeStatus, Timestamp, Uptime};

pub(crate) const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The least time between reports, when ranges are changing.
const PROMPT_REPORT_EVERY: Duration = Duration::from_millis(30);
/// How many prompt reports one incarnation may spend on asking again. The wait can be as long as
/// some range is down, and after a blackout every node has it.
const MAX_PROMPT_REPEATS: u32 = 64;
/// A split, a merge or a move leaves a sound node without a replica for less than this.
const LACKING_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(crate) struct Reporter {
    reported: Uptime,
    is_reporting: bool,
    has_news: bool,
    prompt_repeats: u32,
    /// The leases that were last listed in full, their edition, and whether that was answered.
    listed: Vec<RangeStatus>,
    edition: u64,
    is_listed: bool,
    /// See [`Report::nonce`](tally_types::Report::nonce).
    nonce: u64,
    /// The digest of the last list of members, or zero.
    pub members_digest: u64,
    /// A new list, until the driver is given it.
    pub members: Option<Vec<Member>>,
    /// The list in the directory's last answer, until the driver is given it.
    pub denylist: Option<Denylist>,
    pub obstruction: Obstruction,
    /// When the directory's leaseholder, or one that was asked in its place, last answered.
    pub reached_cluster: Uptime,
    /// When the node last had every replica that it should.
    had_replicas: Option<Uptime>,
    /// Whether it was catching up, and whether its clock was behind, at the last review.
    condition: (bool, bool),
    /// The format that it had pinned then.
    pinned: u8,
}

/// A stray that keeps a leader's snapshots out, because it looks newer. In one history that soon ends.
#[derive(Debug, Default)]
pub(crate) struct Obstruction {
    range: Option<RangeId>,
    first: Uptime,
    last: Uptime,
}

impl Obstruction {
    const LASTING_AFTER: Duration = Duration::from_secs(5);
    const OVER_AFTER: Duration = Duration::from_secs(2);

    pub fn note(&mut self, range: RangeId, now: Uptime) {
        if self.range.is_none() || now - self.last > Self::OVER_AFTER {
            self.first = now;
        }
        (self.range, self.last) = (Some(range), now);
    }

    pub fn lasting(&self, now: Uptime) -> Option<RangeId> {
        let has_lasted = self.last - self.first > Self::LASTING_AFTER;
        self.range.filter(|_| has_lasted && now - self.last <= Self::OVER_AFTER)
    }
}

impl Reporter {
    /// Editions and nonces count up from `incarnation`, so that those from before a restart do not
    /// match.
    pub fn new(incarnation: u64) -> Self {
        Self { edition: incarnation, nonce: incarnation, ..Self::default() }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// Makes every response stale, until the directory leader has shown that it still leads.
    pub fn change_nonce(&mut self) {
        self.nonce = self.nonce.wrapping_add(1);
    }

    pub fn report_soon(&mut self) {
        self.has_news = true;
    }

    /// Takes the node's condition at a heartbeat. A change is reported at once, as `/readyz` shows it at once.
    pub fn review(&mut self, has_replicas: bool, is_clock_behind: bool, now: Uptime) {
        if has_replicas {
            self.had_replicas = Some(now);
        }
        let is_catching_up = self.had_replicas.is_none_or(|then| now - then > LACKING_AFTER);
        self.has_news |= self.condition != (is_catching_up, is_clock_behind);
        self.condition = (is_catching_up, is_clock_behind);
    }

    /// Takes the format that the node has pinned. A new cluster looks half upgraded until that is reported.
    pub fn review_format(&mut self, pinned: u8) {
        let before = std::mem::replace(&mut self.pinned, pinned);
        self.has_news |= before != 0 && before != pinned;
    }

    /// Whether the node has lacked a replica since it started, or for longer than a split takes.
    pub fn is_catching_up(&self) -> bool {
        self.had_replicas.is_none() || self.condition.0
    }

    /// Notes that a response lacked something that the node needs before it can serve.
    pub fn ask_again_soon(&mut self) {
        if self.prompt_repeats < MAX_PROMPT_REPEATS {
            self.prompt_repeats += 1;
            self.report_soon();
        }
    }

    /// Whether a report is due. If so, it counts as under way until it has [`Self::ended`].
    pub fn begin(&mut self, now: Uptime, is_urgent: bool) -> bool {
        let every = if self.has_news || is_urgent { PROMPT_REPORT_EVERY } else { REPORT_EVERY };
        let is_due = !self.is_reporting && now - self.reported >= every;
        if is_due {
            (self.reported, self.is_reporting, self.has_news) = (now, true, false);
        }
        is_due
    }

    /// What a report says of `leases`: the list, its edition, and the earliest expiry if the list
    /// is left out. An idle node's list is left out, so its size does not matter.
    pub fn list(&mut self, leases: Vec<RangeStatus>) -> (Vec<RangeStatus>, u64, Option<Timestamp>) {
        let alike = |(a, b): (&RangeStatus, &RangeStatus)| {
            (&a.route, &a.size, &a.load, a.is_shut) == (&b.route, &b.size, &b.load, b.is_shut)
        };
        let is_same =
            leases.len() == self.listed.len() && leases.iter().zip(&self.listed).all(alike);
        if self.is_listed && is_same {
            return (
                Vec::new(),
                self.edition,
                leases.iter().map(|lease| lease.lease_expires).min(),
            );
        }
        (self.edition, self.listed) = (self.edition.wrapping_add(1), leases.clone());
        (leases, self.edition, None)
    }

    /// Whether the directory answered the last report that ended.
    pub fn was_answered(&self) -> bool {
        self.is_listed
    }

    pub fn ended(&mut self, was_answered: bool) {
        (self.is_reporting, self.is_listed) = (false, was_answered);
    }
}
