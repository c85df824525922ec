//! Strong reads: those of the present, which must see every commit that was acknowledged before
//! they arrived. `leader_checks.rs` says why they wait for a quorum.

use std::mem;

use tally_txn::{Caller, TenureInput};
use tally_types::{NodeId, Overload, Rejection, Request, Response, testhooks::reached};

use super::{Replica, Work, serve::MAX_QUEUED};
use crate::{
    Host, StrongRead,
    leader::HeldReads,
    leader_checks::Need,
    quorum::{self, Electorate, VoteTrust},
    timing::MAX_LEASE_DURATION,
};

/// What the replica told a leader with its last promise. That leader relies on it until the node
/// counts a defection.
#[derive(Clone, Copy, Debug)]
pub(super) struct Allegiance {
    pub leader: NodeId,
    pub term: u64,
    pub trust: VoteTrust,
}

impl Replica {
    /// Takes a read of a row, or of the clock, at the present. The replica must hold the lease.
    pub(super) fn hold_strong_read(&mut self, caller: Caller, request: Request, host: &mut Host) {
        let leader = self.leader.as_mut().expect("it holds the lease");
        if leader.read_index.held() >= MAX_QUEUED {
            return self.reply(caller, Err(Rejection::Overloaded(Overload::RangeWaiters)), host);
        }
        leader.read_index.hold(caller, request, host.checks.next_round(), host.uptime);
    }

    /// As [`Self::serve_data`] for each of `reads`, which must all be of this range. Takes them and
    /// returns true, unless they might have to be refused or sent elsewhere. It leaves no events.
    pub fn try_strong_reads(&mut self, reads: &mut Vec<StrongRead>, host: &mut Host) -> bool {
        let may_serve = self.state.contents.sealed_at().is_none()
            && [Work::Client, Work::Read].iter().all(|it| self.may_serve(*it, host).is_ok());
        let Some(leader) = self.leader.as_mut().filter(|_| may_serve) else { return false };
        if leader.read_index.held() + reads.len() > MAX_QUEUED {
            return false;
        }
        leader.traffic.note_reads(reads, &mut host.rng);
        leader.read_index.hold_list(mem::take(reads), host.checks.next_round(), host.uptime);
        true
    }

    /// Serves the reads that may now go on, and asks for the leader checks that the others need.
    pub(super) fn advance_strong_reads(&mut self, host: &mut Host) {
        let Some([first, _]) = self.leader.as_ref().and_then(|it| it.read_index.awaited()) else {
            return;
        };
        let may_be_confirmed = host.checks.has_met(Need::new(&self.state.descriptor, first));
        let confirmed = if may_be_confirmed { self.confirmed_round(host) } else { 0 };
        let Some(clock) = self.leased_clock(host) else {
            // They wait at the replica, like any other calls that find no leaseholder.
            let leader = self.leader.as_mut().expect("it has reads");
            return host.out.retries.extend(leader.read_index.withdraw());
        };
        let (floor, _) = self.tenure().expect("it holds the lease").1.served();
        let (leader, range) = (self.leader.as_mut().expect("it acts"), self.state.descriptor.id);
        if host.is_far_ahead(self.state.high.max(floor), clock) {
            // The present, by this clock, may lie before commits that were acknowledged long ago.
            reached("clock behind the log");
            for (caller, _) in leader.read_index.withdraw() {
                host.out.reply(range, caller, Err(Rejection::ClockUncertain));
            }
        }
        // What earlier tenures acknowledged is at or below the floor.
        while floor <= clock.latest
            && let Some(HeldReads { listed, single, .. }) =
                leader.read_index.pop_confirmed(confirmed)
        {
            if !listed.is_empty() {
                leader.enqueue_reads(listed, host);
            }
            for (caller, request) in single {
                match request {
                    Request::Data(read) => leader.enqueue(TenureInput::Data(caller, read), host),
                    _ => host.out.reply(range, caller, Ok(Response::Clock(clock))),
                }
            }
        }
        while let Some(reads) = leader.read_index.pop_expired(MAX_LEASE_DURATION, host.uptime) {
            reached("strong read timed out");
            for (caller, _) in reads.into_calls() {
                host.out.reply(range, caller, Err(Rejection::Unavailable));
            }
        }
        if let Some(rounds) = leader.read_index.awaited().filter(|[_, last]| *last > confirmed) {
            host.checks.wait(&self.state.descriptor, rounds, host.uptime);
        }
    }

    /// The last round of leader checks after whose start a quorum was still in this leader's term.
    fn confirmed_round(&self, host: &Host) -> u64 {
        let electorate = Electorate::new(&self.state.descriptor, host);
        quorum::quorum_reached(electorate, |member| self.confirmation(member, host)).unwrap_or(0)
    }

    /// The last round in which `member` confirmed this leader, and what its word is worth.
    fn confirmation(&self, member: NodeId, host: &Host) -> Option<(u64, VoteTrust)> {
        if member == host.id {
            return Some((u64::MAX, self.group.trust.lease_trust(self.group.disk)));
        }
        let answer = host.checks.answer_of(member)?;
        let trust = self.leader.as_ref()?.lease.trust_after(member, answer.defections)?;
        let objection = self.state.stores.objection_to(answer.sender);
        Some((answer.round, objection.map_or(trust, |disk| trust.at_most(disk))))
    }

    /// Counts a defection if the term or the trust is not that of the replica's last promise.
    pub(super) fn review_allegiance(&mut self, host: &mut Host) {
        let (term, trust) = (self.group.term(), self.group.trust.lease_trust(self.group.disk));
        if self.allegiance.is_some_and(|it| (it.term, it.trust) != (term, trust)) {
            self.defect(host);
        }
    }

    pub(super) fn defect(&mut self, host: &mut Host) {
        if let Some(Allegiance { leader, .. }) = self.allegiance.take() {
            host.checks.defect_from(leader);
        }
    }
}
