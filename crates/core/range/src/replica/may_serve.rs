//! The one answer to "may this range serve?", for single calls and for lists alike.

use tally_txn::Caller;
use tally_types::{DataRequest, Fenced, Overload, RangeId, Rejection, Request, testhooks::reached};

use super::Replica;
use crate::{Host, leader::Leader};

/// What a replica is asked to take on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Work {
    /// Any read or write of a client's, before it is known whether it needs the lease.
    Client,
    /// What needs only the lease: a step that finishes accepted work, or the check of a restore.
    Finishing,
    /// A new read that needs the lease.
    Read,
    /// A new write, or a prepare.
    Write,
}

/// Why a replica does not take some work now.
#[derive(Debug, PartialEq)]
pub enum Hindrance {
    /// It has no tenure whose lease covers the clock's present reading.
    NoLease,
    /// This is the answer.
    Rejected(Rejection),
}

impl Replica {
    /// Whether the replica may take such work now. Asking leaves no events.
    #[inline]
    pub fn may_serve(&self, work: Work, host: &mut Host) -> Result<(), Hindrance> {
        let reject = |rejection| Err(Hindrance::Rejected(rejection));
        let (state, is_write) = (&self.state, work == Work::Write);
        let is_directory = state.descriptor.id == RangeId::DIRECTORY;
        if work == Work::Client {
            let may_be_torn = state.descriptor.is_unverified() && !is_directory;
            return if may_be_torn { reject(Rejection::Unavailable) } else { Ok(()) };
        }
        let Some(leader) = self.leader.as_ref().filter(|it| it.leased_clock(host).is_some()) else {
            return Err(Hindrance::NoLease);
        };
        if work == Work::Finishing {
            return Ok(());
        }
        if is_write && self.is_confined() {
            reached("write refused in one region");
            return reject(Rejection::Unavailable);
        }
        if state.contents.is_shut() {
            return reject(Rejection::Unavailable);
        }
        if let Some(refusal) = host.stamp_refusal.as_ref().filter(|_| is_write && !is_directory) {
            reached("no timestamps to give out");
            return reject(refusal.clone());
        }
        // Only current locks count. What followers keep of the others goes only as more is logged.
        let has_too_many_locks = is_write
            && leader.tenure().is_some_and(|(_, it)| it.lock_bytes() > host.incarnation.lock_bytes);
        if leader.congested || has_too_many_locks {
            return reject(Rejection::Overloaded(Overload::RangeLog));
        }
        Ok(())
    }

    /// Whether the replica may take a client's `request` at all. A seal is for good, so even a follower knows.
    #[inline]
    pub fn may_take(&self, request: &DataRequest, host: &mut Host) -> Result<(), Hindrance> {
        self.may_serve(Work::Client, host)?;
        match self.state.contents.sealed_at() {
            sealed_at @ Some(at) if !request.passes_seal(at) => {
                reached("refused behind a seal");
                Err(Hindrance::Rejected(Rejection::Fenced(Fenced { sealed_at })))
            }
            _ => Ok(()),
        }
    }

    /// Answers a call that [may not be served](Self::may_serve), or has it wait for a leaseholder.
    pub fn turn_away(&mut self, caller: Caller, request: Request, why: Hindrance, host: &mut Host) {
        match why {
            Hindrance::Rejected(rejection) => self.reply(caller, Err(rejection), host),
            Hindrance::NoLease => {
                self.lead(host, Leader::check_lease);
                self.serve_later(caller, request, host);
            }
        }
    }

    /// Whether one region would commit a write alone. The directory must write if it is to move any vote, and
    /// a recovery keeps nothing of it anyway.
    pub(super) fn is_confined(&self) -> bool {
        self.group.is_confined() && self.state.descriptor.id != RangeId::DIRECTORY
    }
}
