//! Going on from the survivors of a lost majority: what other systems call unsafe recovery.
//!
//! A leader that was elected only because an operator trusted a new disk may lack committed entries.
//! The operator has accepted the loss of their data. But one of them may have been a split, whose
//! right half has moved to other nodes and still serves. So such a leader first logs `Revive`, and
//! the range then opens no tenure, under any leader, until it has applied `Resume`. The directory
//! allows that once every node has said which replicas it has (`tally_directory`'s `revivals.rs`).
//!
//! The directory's own range serves meanwhile, or nobody could ask.
//!
//! A directory that went back itself cannot ask the nodes that it has forgotten. If those return with
//! a range whose keys have been taken back, that range is *superseded*, and logs `Revive` too.

use tally_types::{Resumption, Route, Timestamp, testhooks::reached};

use super::Replica;
use crate::{Command, Host};

impl Replica {
    /// Whether the range may have gone back in time, and has yet to be resumed.
    pub fn is_revived(&self) -> bool {
        self.state.revived
    }

    /// The branch of the range's log that the replica is on.
    pub fn branch(&self) -> u64 {
        self.group.branch()
    }

    /// What to tell the directory, if the replica leads and waits for a [`Resumption`].
    pub fn revival(&self) -> Option<Route> {
        let is_waiting = self.leads() && self.state.awaits_resumption();
        is_waiting.then(|| Route { term: self.group.term(), ..self.route() })
    }

    /// Logs the directory's leave to serve, if it is for the range as it is now.
    pub fn resume(&mut self, resumption: Resumption, host: &mut Host) {
        if let Some(clock) = host.clock.filter(|_| self.fits(&resumption)) {
            self.lead(host, |leader, ctx| {
                _ = leader.close_to_log(&Command::Resume(resumption, clock.latest), ctx)
            });
        }
    }

    /// Whether the range must log `Revive`, and so wait for the directory, before it serves again.
    /// That means nothing for a replica that lags, which may have yet to apply a `Resume`.
    pub(super) fn is_superseded(&self, host: &Host) -> bool {
        !self.state.revived && host.revived.values().any(|it| it.supersedes(self.descriptor()))
    }

    /// Call this when the replica has just been elected.
    pub(super) fn revive_if_overridden(&mut self, host: &Host) {
        if self.group.was_elected_by_override() {
            reached("range revived");
            let (node, range) = (host.id, self.descriptor().id);
            tracing::warn!(%node, %range, "elected thanks to --trust-disk; commits may be lost");
            self.group.propose(&Command::Revive);
        }
    }

    pub(super) fn apply_resumption(
        &mut self,
        resumption: &Resumption,
        at: Timestamp,
        host: &mut Host,
    ) {
        if !self.fits(resumption) {
            return;
        }
        if let Some(given_up) = self.state.resume(resumption, at) {
            reached("revived range gave up keys");
            host.give_up(given_up);
            self.forget_size();
        }
    }

    fn fits(&self, resumption: &Resumption) -> bool {
        self.state.awaits_resumption() && resumption.range == *self.descriptor()
    }
}
