//! Strong reads: those of the present, which must see every commit that was acknowledged before
//! they arrived. `leader/read_index.rs` says why they wait for a quorum.

use tally_txn::{Caller, TenureInput};
use tally_types::{NodeId, Overload, Rejection, Request, Response, testhooks::reached};

use super::{Replica, serve::MAX_QUEUED};
use crate::{
    Host, RaftMessage,
    leader::HeldRead,
    message::LeaderCheck,
    quorum::{Electorate, VoteTrust},
    timing::MAX_LEASE_DURATION,
};

impl Replica {
    /// Takes a read of a row, or of the clock, at the present. The replica must hold the lease.
    pub(super) fn hold_strong_read(&mut self, caller: Caller, request: Request, host: &mut Host) {
        let leader = self.leader.as_mut().expect("it holds the lease");
        if leader.read_index.held() >= MAX_QUEUED {
            return self.reply(caller, Err(Rejection::Overloaded(Overload::RangeWaiters)), host);
        }
        leader.read_index.hold(caller, request, host.uptime);
    }

    /// Begins a round of leader checks if one is needed, and serves the reads that may now go on.
    pub(super) fn advance_strong_reads(&mut self, host: &mut Host) {
        if self.leader.as_ref().is_none_or(|leader| leader.read_index.held() == 0) {
            return;
        }
        self.check_leadership(host);
        let Some((tenure, guard)) = self.act(host) else {
            // They wait at the replica, like any other calls that find no leaseholder.
            let leader = self.leader.as_mut().expect("it has reads");
            return host.out.retries.extend(leader.read_index.withdraw());
        };
        let (clock, (floor, _)) = (guard.clock, tenure.served());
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
            && let Some(HeldRead { caller, request, .. }) = leader.read_index.pop_confirmed()
        {
            match request {
                Request::Data(read) => leader.enqueue(TenureInput::Data(caller, read), host),
                _ => host.out.reply(range, caller, Ok(Response::Clock(clock))),
            }
        }
        while let Some(read) = leader.read_index.pop_expired(MAX_LEASE_DURATION, host.uptime) {
            reached("strong read timed out");
            host.out.reply(range, read.caller, Err(Rejection::Unavailable));
        }
        leader.read_index.trim();
    }

    fn check_leadership(&mut self, host: &mut Host) {
        let Self { leader: Some(leader), state, group, .. } = self else { return };
        let Some(round) = leader.read_index.begin_round(host.uptime) else { return };
        let (descriptor, trust) = (&state.descriptor, group.trust.lease_trust(group.disk));
        leader.read_index.answered(host.id, round, trust, Electorate::new(descriptor, host));
        let check = LeaderCheck::Ask { term: leader.term, round };
        let is_asked = |node: &NodeId| *node != host.id && !descriptor.learners.contains(node);
        for voter in descriptor.members().filter(is_asked) {
            let message = RaftMessage::of_leader_check(descriptor.id, check, trust);
            host.out.messages.push((voter, message));
        }
    }

    pub(super) fn take_leader_check(
        &mut self,
        (from, trust): (NodeId, VoteTrust),
        check: LeaderCheck,
        host: &mut Host,
    ) {
        let Self { leader, state, group, .. } = self;
        match check {
            LeaderCheck::Ask { term, round } if group.term() <= term => {
                let passed = host.clock.map(|clock| clock.earliest).unwrap_or_default();
                let check = LeaderCheck::Stands { term, round, passed };
                let trust = group.trust.lease_trust(group.disk);
                let message = RaftMessage::of_leader_check(state.descriptor.id, check, trust);
                host.out.messages.push((from, message));
            }
            LeaderCheck::Ask { .. } => reached("leader check from an old term"),
            // A machine that was suspended too briefly to be deposed still has a slow clock, and
            // would read below what other nodes have stamped.
            LeaderCheck::Stands { passed, .. }
                if host.clock.is_some_and(|clock| clock.latest < passed) =>
            {
                reached("leader check contradicts the clock");
            }
            LeaderCheck::Stands { term, round, .. } => {
                if let Some(leader) = leader.as_mut().filter(|leader| leader.term == term) {
                    let electorate = Electorate::new(&state.descriptor, host);
                    leader.read_index.answered(from, round, trust, electorate);
                }
            }
        }
    }
}
