//! Running the archiver's steps.

use tally_txn::Reveals;

use super::{Node, effects::RequestPurpose};
use crate::{
    archiver::{ArchiveEffect, ArchiverAtWork},
    store::queries::Job,
};

impl Node {
    /// Lets the archiver take a step, and carries out its effects.
    pub(super) fn archive(&mut self, step: impl FnOnce(&mut ArchiverAtWork)) {
        let Self { archiver, host, replicas, queries, counters, .. } = self;
        let effects = Vec::new();
        let mut at_work = ArchiverAtWork { archiver, host, replicas, queries, counters, effects };
        step(&mut at_work);
        at_work.effects.into_iter().for_each(|effect| self.carry_out_for_archiver(effect));
    }

    fn carry_out_for_archiver(&mut self, effect: ArchiveEffect) {
        match effect {
            ArchiveEffect::Send(None, request, timeout, purpose) => {
                self.send(request, timeout, RequestPurpose::Archive(purpose));
            }
            ArchiveEffect::Send(Some(node), request, timeout, purpose) => {
                let (now, purpose) = (self.host.uptime, RequestPurpose::Archive(purpose));
                self.router.submit_to(now, node, request, now + timeout, purpose);
                self.take_router_calls();
            }
            ArchiveEffect::Reply(caller, result) => self.reply(caller, result, Reveals::NOTHING),
            ArchiveEffect::Ask(range, needs, query, job) => {
                self.ask_once_written(range, needs, query, Job::Archive(job));
            }
            ArchiveEffect::Log(tenure, step) => {
                self.with(tenure.range, |it, host| it.log_archive_step(tenure, step, host));
            }
        }
    }
}
