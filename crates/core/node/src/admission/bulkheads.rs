//! Bulkheads (Nygard, "Release It!", 2007): a limit on the commits under way for each account.
//!
//! A commit takes a *permit*, which counts against each of its first few rows until the commit is
//! answered. If one of those rows is at its limit, the commit waits in a lane of that row's own. So
//! a flood on one account, or an account that is stuck, takes a bounded share of the node, and the
//! commits of other accounts pass it. The limit is a [`Window`], so an account that is only busy, and
//! whose commits are answered promptly, does not meet it.
//!
//! Rows are hashed into a fixed number of compartments, as flows are in stochastic fair queuing
//! (McKenney, 1990). One account in some thousands shares a crowded account's fate.
//!
//! All commits with large metadata or values also share one more compartment, which counts their bytes.
//! Each replica keeps many copies of those bytes for a while, and a commit that waits here has only one.
//! So that a crowded row cannot fill it, each row's part of those bytes is counted too, and held to a multiple of what is free.

use std::{collections::BTreeMap, hash::BuildHasher, num::NonZeroU32};

use tally_range::PlainCommit;
use tally_types::{
    DataRequest, FixedState, Forward, Key, Overload, Request, Uptime, testhooks::reached,
};

use super::{
    lane::{Applicant, Lane, Refusals},
    limits::{
        BULKHEAD_TIMEOUT, FREE_PAYLOAD_BYTES, MAX_SPARSE, MAX_WEIGHT_AT_BULKHEAD, MAX_WINDOW_GROWTH,
    },
    permits::Permits,
    window::Window,
};

const COMPARTMENTS: u64 = 1 << 13;
/// A commit counts against this many of its rows. Debits come first.
const ROWS_COUNTED: usize = 4;

pub(crate) type Compartment = u16;

/// The compartment of large payloads.
const PAYLOADS: Compartment = COMPARTMENTS as Compartment;
/// A row may have this many bytes of large payloads for each that is free,
const PAYLOAD_PER_FREE: usize = 3;
/// and always one part in this many of the limit.
const MIN_PAYLOAD_SHARE: usize = 8;

pub(crate) fn compartment_of(row: &Key) -> Compartment {
    (FixedState::default().hash_one(row) % COMPARTMENTS) as Compartment
}

/// The compartment that counts the large payloads of this one's rows.
fn payloads_of(rows: &Compartment) -> Compartment {
    PAYLOADS + 1 + rows
}

#[derive(Clone, Copy, Debug)]
struct Permit {
    /// The first `rows` of these count.
    compartments: [Compartment; ROWS_COUNTED],
    rows: u8,
    weight: u32,
    /// What it counts for among the large payloads.
    bytes: u32,
    since: Uptime,
}

#[derive(Debug)]
pub(super) struct Bulkheads {
    /// The least and the most that a compartment's limit can be.
    min_limit: usize,
    max_limit: usize,
    max_payload_bytes: usize,
    /// The weight of the permits in each compartment, and from [`PAYLOADS`] on the bytes of large payloads.
    used: Box<[u32]>,
    windows: Box<[Window]>,
    /// The window of all compartments together.
    total: Window,
    permits: Permits<Permit>,
    /// The commits that wait for each full compartment.
    lanes: BTreeMap<Compartment, Lane>,
    /// The weight in those lanes.
    waiting: usize,
    max_waiting: usize,
}

impl Bulkheads {
    pub fn new(min_limit: usize, max_waiting: usize, max_payload_bytes: usize) -> Self {
        Self {
            max_payload_bytes,
            min_limit,
            // A node with little memory takes fewer commits, and one account must not have them all.
            max_limit: (min_limit * MAX_WINDOW_GROWTH).min(max_waiting / 8).max(min_limit),
            windows: vec![Window::default(); COMPARTMENTS as usize].into(),
            total: Window::default(),
            used: vec![0; 2 * usize::from(PAYLOADS) + 1].into(),
            permits: Permits::new(),
            lanes: BTreeMap::new(),
            waiting: 0,
            max_waiting,
        }
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// Gives the call back if it may go on. Otherwise it waits here, or is refused.
    #[inline]
    pub fn enter(
        &mut self,
        now: Uptime,
        applicant: Applicant,
        refusals: &mut Refusals,
    ) -> Option<Applicant> {
        if applicant.is_in_doubt() {
            return self.try_permit(now, applicant, Self::is_full_for_doubts, refusals);
        }
        self.try_permit(now, applicant, Self::is_busy, refusals)
    }

    /// The permit that [`Self::enter`] would give such a commit, and whether that is sparse. `None` if it would have to wait.
    #[inline]
    pub fn try_enter(&mut self, now: Uptime, commit: &PlainCommit) -> Option<(NonZeroU32, bool)> {
        let mut compartments = [0; _];
        compartments[..PlainCommit::MAX_ROWS].copy_from_slice(&commit.compartments);
        let permit = Permit { compartments, rows: commit.rows, weight: 1, bytes: 0, since: now };
        self.grant(permit, Self::is_busy).ok()
    }

    /// Gives the call a permit and gives it back, unless one of its compartments `must_wait`.
    #[inline]
    fn try_permit(
        &mut self,
        now: Uptime,
        applicant: Applicant,
        must_wait: impl Fn(&Self, Compartment) -> bool,
        refusals: &mut Refusals,
    ) -> Option<Applicant> {
        // A call that is to be relayed takes its permit at the leaseholder.
        let (Request::Data(DataRequest::Commit(transaction)), Forward::No) =
            (&applicant.call.request, applicant.call.forward)
        else {
            return Some(applicant);
        };
        let mut permit = Permit {
            compartments: [0; _],
            rows: transaction.ops.len().min(ROWS_COUNTED) as u8,
            weight: applicant.weight.min(MAX_WEIGHT_AT_BULKHEAD) as u32,
            bytes: transaction.payload_bytes().saturating_sub(FREE_PAYLOAD_BYTES) as u32,
            since: now,
        };
        for (compartment, op) in permit.compartments.iter_mut().zip(&transaction.ops) {
            *compartment = compartment_of(&op.key);
        }
        match self.grant(permit, must_wait) {
            Ok((number, is_sparse)) => {
                Some(Applicant { permit: Some(number), is_sparse, ..applicant })
            }
            Err(full) => {
                self.wait(now, full, applicant, refusals);
                None
            }
        }
    }

    /// Returns the permit's number and whether its commit is sparse, or else a compartment that `must_wait`.
    #[inline]
    fn grant(
        &mut self,
        permit: Permit,
        must_wait: impl Fn(&Self, Compartment) -> bool,
    ) -> Result<(NonZeroU32, bool), Compartment> {
        let (compartments, Permit { weight, bytes, .. }) = (permit.compartments(), permit);
        let full = compartments
            .iter()
            .copied()
            .chain(counting_bytes(compartments, bytes))
            .find(|it| must_wait(self, *it));
        if let Some(full) = full {
            return Err(full);
        }

        compartments.iter().for_each(|it| self.used[usize::from(*it)] += weight);
        let is_sparse = compartments.iter().all(|it| self.used[usize::from(*it)] <= MAX_SPARSE);
        counting_bytes(compartments, bytes).for_each(|it| self.used[usize::from(it)] += bytes);
        Ok((self.permits.add(permit), is_sparse))
    }

    /// Takes back the permit of a call that has been answered, if it has one.
    #[inline]
    pub fn leave(&mut self, permit: Option<NonZeroU32>, has_outcome: bool) {
        let Some(permit) = permit.and_then(|number| self.permits.remove(number)) else {
            return;
        };
        if has_outcome {
            self.total.note_finished(permit.weight);
            for compartment in permit.compartments() {
                self.windows[usize::from(*compartment)].note_finished(permit.weight);
            }
        }
        permit.give_back(&mut self.used);
    }

    /// The window of all the node's commits.
    pub fn total_window(&self) -> usize {
        self.total.size()
    }

    /// See [`Window::roll`].
    pub fn roll_windows(&mut self, periods: f32) {
        if self.total.size() > 0 {
            self.total.roll(periods);
            self.windows.iter_mut().for_each(|window| window.roll(periods));
        }
    }

    /// Refuses the commits that have waited too long, and returns those that may now go on.
    pub fn release(&mut self, now: Uptime, refusals: &mut Refusals) -> Vec<Applicant> {
        while let Some(permit) = self.permits.pop_overdue(|it| now - it.since >= BULKHEAD_TIMEOUT) {
            permit.give_back(&mut self.used);
        }
        let mut released = Vec::new();
        for compartment in Vec::from_iter(self.lanes.keys().copied()) {
            let mut lane = self.lanes.remove(&compartment).expect("it was just listed");
            self.waiting -= lane.weight();
            lane.expire(now, refusals);
            while !self.is_full(compartment)
                && let Some(applicant) = lane.pop()
            {
                // It may have to wait again, for another of its rows.
                released.extend(self.try_permit(now, applicant, Self::is_full, refusals));
            }
            lane.shed(now, refusals);
            if !lane.is_empty() || lane.is_standing() {
                self.waiting += lane.weight();
                self.lanes.insert(compartment, lane);
            }
        }
        released
    }

    /// Whether [`Self::release`] would let a commit go on.
    pub fn can_release(&self) -> bool {
        self.lanes.iter().any(|(compartment, lane)| !lane.is_empty() && !self.is_full(*compartment))
    }

    fn is_full(&self, compartment: Compartment) -> bool {
        let index = usize::from(compartment);
        let used = self.used[index] as usize;
        if compartment == PAYLOADS {
            return used >= self.max_payload_bytes;
        }
        if compartment > PAYLOADS {
            let all = self.used[usize::from(PAYLOADS)] as usize;
            let share = PAYLOAD_PER_FREE * self.max_payload_bytes.saturating_sub(all);
            return used > share.max(self.max_payload_bytes / MIN_PAYLOAD_SHARE);
        }
        used >= self.min_limit && used >= self.windows[index].size().min(self.max_limit)
    }

    /// Copies of commits that are in doubt do not wait for the window to grow. After a failover they
    /// all come at once, with little time left, and a refusal would tell their clients nothing.
    fn is_full_for_doubts(&self, compartment: Compartment) -> bool {
        let limit =
            if compartment >= PAYLOADS { 2 * self.max_payload_bytes } else { self.max_limit };
        self.used[usize::from(compartment)] as usize >= limit
    }

    /// Whether a new arrival must wait: it may not pass those that wait already.
    fn is_busy(&self, compartment: Compartment) -> bool {
        self.is_full(compartment) || self.lanes.get(&compartment).is_some_and(|it| !it.is_empty())
    }

    #[cold]
    fn wait(
        &mut self,
        now: Uptime,
        at: Compartment,
        applicant: Applicant,
        refusals: &mut Refusals,
    ) {
        reached("commit waits at a bulkhead");
        let (reason, max_waiting) = match at {
            // These leave room for a busy account's plain commits to wait.
            PAYLOADS => (Overload::OpenCommits, self.max_waiting / 4 * 3),
            _ if at > PAYLOADS => (Overload::CrowdedAccount, self.max_waiting / 4 * 3),
            _ => (Overload::CrowdedAccount, self.max_waiting),
        };
        if self.waiting >= max_waiting {
            return refusals.push((applicant.caller(), reason));
        }
        let lane = self.lanes.entry(at).or_insert_with(|| Lane::new(reason, max_waiting));
        self.waiting -= lane.weight();
        lane.push(now, applicant, refusals);
        self.waiting += lane.weight();
    }
}

/// The compartments that count the large payload, of this many `bytes`, of a commit with these `rows`.
fn counting_bytes(rows: &[Compartment], bytes: u32) -> impl Iterator<Item = Compartment> {
    rows.iter().map(payloads_of).chain([PAYLOADS]).take_while(move |_| bytes > 0)
}

impl Permit {
    fn compartments(&self) -> &[Compartment] {
        &self.compartments[..usize::from(self.rows)]
    }

    fn give_back(self, used: &mut [u32]) {
        self.compartments().iter().for_each(|it| used[usize::from(*it)] -= self.weight);
        counting_bytes(self.compartments(), self.bytes)
            .for_each(|it| used[usize::from(it)] -= self.bytes);
    }
}
