//! Carries out admin requests, one planned step at a time (see `planner.rs`), and makes the changes
//! that a leader makes unasked.

use std::time::Duration;

use tally_storage::LogPoint;
use tally_txn::Referral;
use tally_types::{AdoptionStage, Overload, Rejection, Reshape, testhooks::reached};

use super::{
    AdminGoal, AdminRequest, Leader, LeaderContext, Phase,
    planner::{NextStep, Planner, RangeChange},
};
use crate::{
    ArchiveStep, Command, Fitness, RangeEffect,
    group::{Group, MemberChange},
    timing::IDLE_LEARNER_TIMEOUT,
};

/// An admin request that is still waiting after this long is interrupted. The caller asks again,
/// and no progress is lost.
const ADMIN_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);
const MAX_ADMIN_REQUESTS: usize = 1024;
/// While no sound replica can lead, the damaged ones take turns of this length. Another may be able
/// to read what this one cannot, or even a whole snapshot.
const DAMAGED_TURN: Duration = Duration::from_secs(10);
/// A turn ends this soon once the tenure waits for something that it cannot read.
const FAILED_LOAD_TIMEOUT: Duration = Duration::from_secs(1);
/// A full node keeps its leases this long, by when it has heard of the disks that filled with its own. A transfer
/// to one of those would gain nothing, and leave the commits that it interrupts in doubt.
const SHED_WHEN_FULL_FOR: Duration = Duration::from_millis(400);

impl Leader {
    pub fn take_admin_request(&mut self, request: AdminRequest, ctx: &mut LeaderContext) {
        if self.admin_requests.len() < MAX_ADMIN_REQUESTS {
            self.admin_requests.push(request);
        } else {
            ctx.host.out.reply(
                ctx.state.descriptor.id,
                request.caller,
                Err(Rejection::Overloaded(Overload::RangeChanges)),
            );
        }
    }

    /// Takes the next step of each admin request, for as long as the range stays open and steady.
    pub fn run_admin_requests(&mut self, ctx: &mut LeaderContext) {
        let (range, now) = (ctx.state.descriptor.id, ctx.host.uptime);
        let reply = |caller, result| RangeEffect::Reply(range, caller, result);
        for request in std::mem::take(&mut self.admin_requests) {
            if matches!(request.goal, AdminGoal::Shape(Reshape::Move { .. } | Reshape::Grow { .. }))
            {
                self.learners_wanted = now;
            }
            let steady = self.is_steady(ctx) && !ctx.state.descriptor.is_joint();
            let step = if steady { self.planner(ctx).next_step(&request) } else { NextStep::Wait };
            let step = if self.awaits_learner(&step, ctx.group) { NextStep::Wait } else { step };
            let (out, caller) = (&mut ctx.host.out, request.caller);
            match step {
                NextStep::Done => {
                    self.answer(RangeEffect::Refer(range, caller, Referral::Reshaped), ctx)
                }
                NextStep::Answer(response) => self.answer(reply(caller, Ok(*response)), ctx),
                NextStep::Reject(rejection) => self.answer(reply(caller, Err(rejection)), ctx),
                NextStep::Wait if now - request.since > ADMIN_REQUEST_TIMEOUT => {
                    out.refer(range, caller, Referral::Interrupted)
                }
                NextStep::Elsewhere => out.retries.push(request.into_call()),
                NextStep::Wait => self.admin_requests.push(request),
                NextStep::Make(change) => {
                    self.make(change, ctx);
                    self.admin_requests.push(request);
                }
            }
        }
    }

    /// Whether `step` would promote a learner that has yet to finish one last round of catching up
    /// (Ongaro's thesis, section 4.2.1). The few entries that it may lack can be large, and the next
    /// commit may need it. The round's end is fixed, so no load can put the promotion off for ever.
    fn awaits_learner(&mut self, step: &NextStep, group: &Group) -> bool {
        let NextStep::Make(RangeChange::Members(change)) = step else { return false };
        let learners = match change {
            MemberChange::EnterJoint { promote, .. } => promote.as_slice(),
            MemberChange::PromoteBoth(both) => both,
            _ => &[],
        };
        learners.iter().any(|&learner| {
            let mark = self.promotion_marks.entry(learner).or_insert(group.committed());
            group.matched(learner) < *mark
        })
    }

    /// Sends an admin request's answer once a new entry has committed. The lease is not enough: the
    /// caller may destroy a replica on the strength of the answer, and a lease is only as good as
    /// the clock. This is a linearizable read through the log (Ongaro's thesis, section 6.4).
    fn answer(&mut self, answer: RangeEffect, ctx: &mut LeaderContext) {
        let index = self.log_within_tenure(ctx, |group| _ = group.propose(&Command::Barrier));
        ctx.deferred.push(LogPoint { index, term: self.term }, answer);
    }

    pub fn log_archive_step(&mut self, step: ArchiveStep, ctx: &mut LeaderContext) {
        let command = Command::Archive(step);
        self.last_archive_step = self.log_within_tenure(ctx, |group| _ = group.propose(&command));
    }

    /// Has `propose` log one entry between two of the tenure's own, and returns its index.
    pub fn log_within_tenure(
        &mut self,
        ctx: &mut LeaderContext,
        propose: impl FnOnce(&mut Group),
    ) -> u64 {
        self.take_back(ctx);
        self.propose_redo(ctx.group);
        propose(ctx.group);
        let index = ctx.group.last_index();
        if let Phase::Serving(_, tenure) = &mut self.phase {
            tenure.get().skip_to(index + 1);
        }
        index
    }

    /// Sheds the lease of an unfit or full node or a damaged replica, admits new stores, leaves joint
    /// consensus, and drops abandoned learners.
    pub fn housekeep(&mut self, is_damaged: bool, ctx: &mut LeaderContext) {
        let descriptor = &ctx.state.descriptor;
        let must_leave =
            matches!(ctx.host.fitness_for(descriptor.id), Fitness::Unable | Fitness::Unfit)
                || is_damaged
                || !descriptor.voters.contains(&ctx.host.id);
        let abandoned = ctx.host.uptime - self.learners_wanted > IDLE_LEARNER_TIMEOUT;
        let now = ctx.host.uptime;
        let is_stuck = self.load_failed.is_some_and(|since| now - since > FAILED_LOAD_TIMEOUT);
        let is_turn_over = is_stuck || (is_damaged && now - self.elected > DAMAGED_TURN);
        let change = if matches!(self.phase, Phase::TransferringLease(_)) {
            return;
        } else if must_leave && let Some(successor) = self.planner(ctx).successor() {
            RangeChange::LeaseTransfer(successor)
        } else if !ctx.host.has_room()
            && now - ctx.host.stores.fullness_changed > SHED_WHEN_FULL_FOR
            && let Some(successor) = self.planner(ctx).successor_with_room()
        {
            reached("lease left a full disk");
            RangeChange::LeaseTransfer(successor)
        } else if is_turn_over && let Some(successor) = self.planner(ctx).next_in_turn() {
            reached("lease passed between damaged replicas");
            RangeChange::LeaseTransfer(successor)
        } else if is_stuck {
            // The next tenure tries the load again.
            return self.close(ctx);
        } else if ctx.state.awaits_voters {
            return self.gather_voters(ctx);
        } else if !self.is_steady(ctx) {
            return;
        } else if ctx.state.applied.index >= self.last_admission
            && let Some(admission) = self.planner(ctx).admission()
        {
            RangeChange::Admit(admission)
        } else if descriptor.is_joint() && descriptor.voters.contains(&ctx.host.id) {
            RangeChange::Members(MemberChange::LeaveJoint)
        } else if let Some(learner) = descriptor.learners.first()
            && abandoned
        {
            RangeChange::Members(MemberChange::RemoveLearner(*learner))
        } else {
            return;
        };
        self.make(change, ctx);
    }

    /// Takes a cluster's first range a step towards the end of its licence. See `adoption.rs`.
    fn gather_voters(&mut self, ctx: &mut LeaderContext) {
        if ctx.state.applied.index < ctx.group.last_index() {
            return;
        }
        let planner = self.planner(ctx);
        if let Some(admission) = planner.admission() {
            self.make(RangeChange::Admit(admission), ctx);
        } else if ctx.state.descriptor.standing == AdoptionStage::Licensed
            && planner.have_all_voters_settled()
        {
            reached("range adopted");
            self.make(RangeChange::Log(Command::Adopt), ctx);
        }
    }

    /// Whether the range may open a tenure, as far as its adoption is concerned.
    pub(super) fn is_adopted(&self, ctx: &LeaderContext) -> bool {
        ctx.state.descriptor.standing == AdoptionStage::Adopted
            && (!ctx.state.awaits_voters || self.planner(ctx).have_all_voters_settled())
    }

    /// Whether the applied descriptor is the range's newest, and will stay so until the next step.
    fn is_steady(&self, ctx: &mut LeaderContext) -> bool {
        let leased = Self::lease_guard(self.range, &self.lease, ctx.host).is_some();
        leased
            && self.tenure().is_some()
            && !ctx.group.is_changing_members()
            && self.last_restore_step <= ctx.state.applied.index
    }

    fn planner<'a>(
        &'a self,
        LeaderContext { state, group, host, .. }: &'a LeaderContext,
    ) -> Planner<'a> {
        let (size, undone_merge) = (self.size.as_ref(), self.undone_merge);
        Planner { state, group, lease: &self.lease, room: &self.room, size, undone_merge, host }
    }

    /// The tenure must do nothing more before it is closed.
    fn keep_warm_rows(&mut self, ctx: &mut LeaderContext) {
        self.take_back(ctx);
        if let Phase::Serving(_, running) = &mut self.phase {
            self.warm_rows = running.get().warm_rows();
        }
    }

    fn make(&mut self, change: RangeChange, ctx: &mut LeaderContext) {
        match change {
            RangeChange::Log(command @ Command::Advance(next))
                if ctx.state.contents.keeps_tenure_for(next) =>
            {
                self.last_restore_step =
                    self.log_within_tenure(ctx, |group| _ = group.propose(&command));
            }
            RangeChange::Log(command) => {
                if let Command::Split { .. } = command {
                    self.keep_warm_rows(ctx);
                }
                self.close(ctx);
                ctx.group.propose(&command);
            }
            RangeChange::Members(change) => {
                self.promotion_marks.clear();
                self.log_node_ceilings(ctx);
                let promised = self.lease.asked;
                self.log_within_tenure(ctx, |group| group.change_members(change, promised));
            }
            RangeChange::Admit(admission) => {
                self.log_node_ceilings(ctx);
                let admit = Command::Admit(admission);
                self.last_admission =
                    self.log_within_tenure(ctx, |group| _ = group.propose(&admit));
            }
            RangeChange::LeaseTransfer(successor) => self.transfer_lease(successor, ctx),
        }
    }
}
