//! Plans the next step of an *admin request*: a split, a merge, a replica move, a lease transfer or
//! a stage of a restore or a fence. `admin.rs` carries the step out.
//!
//! An admin request names an end state and keeps no progress of its own. So it is idempotent: it
//! can be repeated, or given to a new leader, at any point. A step is chosen from the leader's
//! applied state, which is out of date if the leader has been deposed. So every step goes through
//! the log, and so does every answer.

use std::sync::Arc;

use tally_txn::Caller;
use tally_types::{
    Contents, Descriptor, Fence, Fullness, Gap, MERGE_LIMIT, MIN_VOTERS, NodeId, Position, RangeId,
    RangeRequest, Rejection, Request, Reshape, Response, Restore, Size, Timestamp, Uptime,
    is_collected, wire,
};

use super::{lease::Lease, merge::UndoneMerge, room::RoomVerdict};
use crate::{
    Admission, Command, Host, MergeData, RangeState,
    group::{Group, MemberChange},
    message::FollowerStatus,
};

/// A follower with no more entries than this left to apply could serve at once. It is about half a
/// second of a busy range's log, since a follower's status is up to a heartbeat old.
pub(crate) const MAX_CAUGHT_UP_LAG: u64 = 256;
/// A merging range's locks travel in the same command as its data.
const MAX_MERGED_LOCK_BYTES: usize = 1 << 20;

/// An unanswered call that wants the range at `position` changed.
#[derive(Debug)]
pub(crate) struct AdminRequest {
    pub caller: Caller,
    pub position: Position,
    pub goal: AdminGoal,
    pub since: Uptime,
}

/// The end state that an admin request asks for.
#[derive(Debug)]
pub(crate) enum AdminGoal {
    Shape(Reshape),
    /// To have got this far in a restore.
    Contents(Contents),
    /// To have finished a restore, which made a history with these gaps.
    Restored(Contents, Vec<Gap>),
    /// To be open after a recovery, from this timestamp on unless it was opened before.
    Resumed(Timestamp),
    /// To have this fence, if any is given.
    Fence(Option<Fence>),
}

impl AdminRequest {
    /// The call as it came, for whichever range has its position now.
    pub fn into_call(self) -> (Caller, Request) {
        let Self { caller, position, goal, .. } = self;
        let request = match goal {
            AdminGoal::Shape(change) => Request::Reshape { position, change: Box::new(change) },
            AdminGoal::Restored(next, gaps) => {
                RangeRequest::Restore(Arc::new(Restore::Finish(position, next, gaps))).into()
            }
            AdminGoal::Contents(next) => {
                RangeRequest::Restore(Arc::new(Restore::Advance(position, next))).into()
            }
            AdminGoal::Resumed(at) => RangeRequest::Resume(position, at).into(),
            AdminGoal::Fence(next) => RangeRequest::Fence(position.into(), next).into(),
        };
        (caller, request)
    }
}

/// What the leader should do next about an admin request.
#[derive(Debug)]
pub(crate) enum NextStep {
    /// The wanted state holds.
    Done,
    Answer(Box<Response>),
    Reject(Rejection),
    /// The request's position now belongs to another range.
    Elsewhere,
    Wait,
    /// Make this change, and then plan again.
    Make(RangeChange),
}

/// One change that a leader can make to its range.
#[derive(Debug)]
pub(crate) enum RangeChange {
    /// Close the tenure, unless it is a step of a restore that can keep it, and log this command.
    Log(Command),
    Members(MemberChange),
    Admit(Admission),
    LeaseTransfer(NodeId),
}

/// What a leaseholder knows when it chooses the next step.
pub(crate) struct Planner<'a> {
    pub state: &'a RangeState,
    pub group: &'a Group,
    pub lease: &'a Lease,
    pub room: &'a RoomVerdict,
    pub size: Option<&'a Size>,
    pub undone_merge: Option<UndoneMerge>,
    pub host: &'a Host,
}

fn log(command: Command) -> NextStep {
    NextStep::Make(RangeChange::Log(command))
}

fn members(change: MemberChange) -> NextStep {
    NextStep::Make(RangeChange::Members(change))
}

fn transfer_lease(successor: NodeId) -> NextStep {
    NextStep::Make(RangeChange::LeaseTransfer(successor))
}

fn invalid(reason: &str) -> NextStep {
    NextStep::Reject(Rejection::Invalid(reason.into()))
}

impl Planner<'_> {
    pub fn next_step(&self, AdminRequest { position, goal, .. }: &AdminRequest) -> NextStep {
        match goal {
            _ if !self.state.descriptor.span.contains(position) => NextStep::Elsewhere,
            AdminGoal::Shape(change) => self.reshape(position, change),
            AdminGoal::Contents(next) => self.advance(*next, Command::Advance(*next)),
            AdminGoal::Restored(next, gaps) => {
                self.advance(*next, Command::Finish(*next, gaps.clone()))
            }
            AdminGoal::Resumed(at) => self.resume(*at),
            AdminGoal::Fence(next) => self.fence(*next),
        }
    }

    fn reshape(&self, position: &Position, change: &Reshape) -> NextStep {
        let descriptor = &self.state.descriptor;
        match *change {
            Reshape::Split { id, pinned } => self.split(position, id, pinned),
            Reshape::Merge { range, .. } if range != descriptor.id => NextStep::Done,
            Reshape::Merge { ordered, .. } => self.merge(ordered),
            Reshape::Absorb(ref merge_data) => self.absorb(merge_data),
            Reshape::Refuse(ref right) => {
                self.merge_outcome(right).unwrap_or(log(Command::Refuse(right.generation)))
            }
            Reshape::Confirm => NextStep::Done,
            Reshape::Move { range, .. }
            | Reshape::Grow { range, .. }
            | Reshape::Lease { range, .. }
                if range != descriptor.id =>
            {
                invalid("the range has merged into its neighbour")
            }
            Reshape::Move { from, to, .. } => self.move_replica(from, to),
            Reshape::Grow { to, .. } => self.grow(to),
            Reshape::Lease { to, .. } if to == self.host.id => NextStep::Done,
            Reshape::Lease { to, .. } if !descriptor.voters.contains(&to) => {
                invalid("only a voter can hold the lease")
            }
            Reshape::Lease { to, .. } if self.could_lead(to) => transfer_lease(to),
            Reshape::Lease { .. } => NextStep::Wait,
        }
    }

    fn resume(&self, at: Timestamp) -> NextStep {
        if !self.state.descriptor.is_unverified() {
            NextStep::Done
        } else if self.host.clock.is_none_or(|clock| clock.latest < at) {
            NextStep::Wait
        } else {
            log(Command::Resume(at))
        }
    }

    /// The tenure that had no fence is closed by the time of the answer, so `high` covers all that it did.
    fn fence(&self, next: Option<Fence>) -> NextStep {
        let RangeState { contents, descriptor, high, .. } = self.state;
        if descriptor.is_unverified() {
            return invalid("the recovery has yet to be verified");
        }
        if let Some(next) = next.filter(|next| contents.takes(*next)) {
            return log(Command::Fence(next));
        }
        let end = Box::new(descriptor.span.end.clone());
        NextStep::Answer(Box::new(Response::Fence { fence: contents.fence(), high: *high, end }))
    }

    fn advance(&self, next: Contents, command: Command) -> NextStep {
        let RangeState { contents, descriptor, .. } = self.state;
        if descriptor.is_unverified() {
            return invalid("a recovered cluster takes no restore");
        }
        if contents.leads_to(next) {
            return log(command);
        }
        let end = Box::new(descriptor.span.end.clone());
        NextStep::Answer(Box::new(Response::Contents { contents: *contents, end }))
    }

    fn split(&self, at: &Position, id: RangeId, pinned: bool) -> NextStep {
        let descriptor = &self.state.descriptor;
        match *at == descriptor.span.start {
            true if pinned && !descriptor.pinned => log(Command::Pin),
            true => NextStep::Done,
            false if descriptor.id == RangeId::DIRECTORY => invalid("the directory never splits"),
            false if at.at != Timestamp::MAX && is_collected(&at.key) => {
                invalid("a history that is collected stays whole")
            }
            // An earlier copy of this request may have used the id, for a range since merged away.
            false if id <= self.state.descriptor.retired => {
                invalid("the new range's id may have been used")
            }
            false => log(Command::Split { at: at.clone(), id, pinned }),
        }
    }

    fn merge(&self, ordered: bool) -> NextStep {
        let descriptor = &self.state.descriptor;
        // Once the range is absorbed, its replicas are dropped. A replica that could still crash
        // back to before a split would then never create that split's right half.
        let settled = descriptor.members().all(|member| {
            self.follower(member).is_some_and(|f| f.flushed_generation == descriptor.generation)
        });
        if let Some(reason) = self.undone_merge.and_then(|it| it.backoff_reason(self.host.uptime)) {
            return invalid(reason);
        }
        let is_too_large = |bytes| {
            let undone = self.undone_merge.filter(|_| !ordered);
            bytes > MERGE_LIMIT
                || undone.is_some_and(|it| it.is_still_too_large(descriptor.generation, bytes))
        };
        // The size estimate only avoids stopping the range in vain. The data is counted exactly
        // once it can no longer change.
        match self.size {
            _ if descriptor.id <= RangeId::FIRST_DATA => invalid("the directory never merges"),
            _ if descriptor.is_unverified() => invalid("the recovery has yet to be verified"),
            _ if descriptor.pinned && !ordered => invalid("the range is pinned"),
            Some(size) if is_too_large(size.bytes) => invalid("the range is too large to merge"),
            Some(_) if settled && self.state.locks.bytes() < MAX_MERGED_LOCK_BYTES => {
                log(Command::Subsume)
            }
            _ => NextStep::Wait,
        }
    }

    fn absorb(&self, merge_data: &[u8]) -> NextStep {
        match wire::decode::<Box<MergeData>>(merge_data) {
            Ok(merge_data) => match self.merge_outcome(&merge_data.state.descriptor) {
                Some(answer) => answer,
                // A confined range would be the end of the neighbour's replicas in other regions.
                None if self.group.is_confined()
                    || self.state.archive.contradicts(&merge_data.state.archive) =>
                {
                    log(Command::Refuse(merge_data.state.descriptor.generation))
                }
                None => log(Command::Absorb(merge_data)),
            },
            Err(error) => invalid(&error.to_string()),
        }
    }

    /// The answer for a range that was subsumed with the descriptor `right`, if its merge has been
    /// decided.
    fn merge_outcome(&self, right: &Descriptor) -> Option<NextStep> {
        if !self.state.borders(right) {
            // Nothing but its absorption can move the boundary at which a range starts.
            return Some(NextStep::Done);
        }
        if self.state.refuses(right) {
            return Some(NextStep::Answer(Box::new(Response::MergeRefused)));
        }
        None
    }

    fn move_replica(&self, from: Option<NodeId>, to: Option<NodeId>) -> NextStep {
        let descriptor = &self.state.descriptor;
        if from == to {
            return invalid("a replica cannot move to where it is");
        }
        let remove = from.filter(|node| descriptor.voters.contains(node));
        let promote = to.filter(|node| !descriptor.voters.contains(node));
        match (remove, promote) {
            (None, None) => NextStep::Done,
            (None, Some(_)) if from.is_some() => invalid("that node holds no voter of the range"),
            // A late copy of a swap must not become a removal.
            (Some(_), None) if to.is_some() => invalid("both nodes hold a voter of the range"),
            (Some(_), None) if descriptor.voters.len() <= MIN_VOTERS => {
                invalid("a range needs three voters")
            }
            (_, Some(node)) if !descriptor.learners.contains(&node) => {
                members(MemberChange::AddLearner(node))
            }
            (_, Some(node)) if !self.could_vote(node) => NextStep::Wait,
            _ if remove == Some(self.host.id) => {
                self.successor().map_or(NextStep::Wait, transfer_lease)
            }
            _ if !self.survives_without(remove, promote) => NextStep::Wait,
            _ => members(MemberChange::EnterJoint { promote, remove }),
        }
    }

    fn grow(&self, to: [NodeId; 2]) -> NextStep {
        let Descriptor { voters, learners, .. } = &*self.state.descriptor;
        if to.iter().all(|node| voters.contains(node)) {
            NextStep::Done
        } else if voters.len() != 3 || to[0] == to[1] || to.iter().any(|it| voters.contains(it)) {
            invalid("only a range of three voters grows, and by two other nodes")
        } else if let Some(node) = to.into_iter().find(|node| !learners.contains(node)) {
            members(MemberChange::AddLearner(node))
        } else if to.into_iter().all(|node| self.could_vote(node)) {
            // With the leader, they are a live majority.
            members(MemberChange::PromoteBoth(to))
        } else {
            NextStep::Wait
        }
    }

    /// Whether a learner is ready to be promoted.
    fn could_vote(&self, node: NodeId) -> bool {
        // The old voters commit the whole log before the promotion, and the next commit may
        // need the new voter. So the entries that are not yet committed count too.
        self.is_caught_up(node)
            && self.is_current(node)
            && self.state.commit_rule.as_ref().is_none_or(|rule| rule.has_zone_of(node))
            && self.group.matched(node) + MAX_CAUGHT_UP_LAG >= self.group.last_index()
    }

    /// Whether the voters after a change would have a live majority, in as many regions as a commit needs.
    fn survives_without(&self, remove: Option<NodeId>, promote: Option<NodeId>) -> bool {
        let stay =
            self.state.descriptor.voters.iter().copied().filter(|voter| Some(*voter) != remove);
        let voters: Vec<_> = stay.chain(promote).collect();
        let live = || voters.iter().copied().filter(|voter| self.is_caught_up(*voter));
        live().count() > voters.len() / 2
            && (self.group.is_confined() || self.host.geography.are_spread(live()))
    }

    /// A member's request for its store to be admitted, if there is one that still applies.
    pub fn admission(&self) -> Option<Admission> {
        let RangeState { descriptor, stores, .. } = self.state;
        let mut requests = descriptor.members().filter_map(|node| self.follower(node)?.admission);
        requests.find(|admission| stores.allows(admission, descriptor))
    }

    /// Whether a restart of any voter would find its store admitted, and the present descriptor.
    pub fn have_all_voters_settled(&self) -> bool {
        let is_confirmed = |node| self.follower(node).is_some_and(|follower| follower.confirmed);
        self.state.descriptor.voters.iter().all(|it| is_confirmed(*it) && self.is_current(*it))
    }

    /// A voter that could take the lease now. The choice varies with the range, to spread leases.
    pub fn successor(&self) -> Option<NodeId> {
        self.successor_with_room().or_else(|| self.successor_among(|_| true))
    }

    /// The same, but none whose disk is full.
    pub fn successor_with_room(&self) -> Option<NodeId> {
        self.successor_among(|voter| self.has_room(voter))
    }

    fn successor_among(&self, may_be: impl Fn(NodeId) -> bool) -> Option<NodeId> {
        let descriptor = &self.state.descriptor;
        let able = |it: &&NodeId| **it != self.host.id && may_be(**it) && self.could_lead(**it);
        let able: Vec<_> = descriptor.voters.iter().filter(able).collect();
        descriptor.id.0.checked_rem(able.len() as u64).map(|choice| *able[choice as usize])
    }

    /// The next voter after this one that could take the lease now, even if it is damaged.
    pub fn next_in_turn(&self) -> Option<NodeId> {
        let others = self.state.descriptor.voters.iter().copied().filter(|it| *it != self.host.id);
        let is_willing = |node| self.follower(node).is_some_and(|it| it.could_take_turn);
        let able = others.filter(|voter| self.has_log(*voter) && is_willing(*voter));
        able.min_by_key(|voter| (*voter < self.host.id, *voter))
    }

    fn could_lead(&self, node: NodeId) -> bool {
        self.is_caught_up(node) && self.follower(node).is_some_and(|follower| follower.could_lead)
    }

    fn has_room(&self, node: NodeId) -> bool {
        self.follower(node).is_some_and(|follower| follower.fullness == Fullness::Roomy)
    }

    /// Whether a member has flushed the present descriptor. A learner that was a member a moment
    /// ago may have yet to apply its own removal.
    fn is_current(&self, node: NodeId) -> bool {
        let generation = self.state.descriptor.generation;
        self.follower(node).is_some_and(|follower| follower.flushed_generation == generation)
    }

    fn is_caught_up(&self, node: NodeId) -> bool {
        self.has_log(node) && self.follower(node).is_some_and(|follower| !follower.is_damaged)
    }

    fn has_log(&self, node: NodeId) -> bool {
        // A member only a few entries behind still needs a snapshot if the log has dropped them.
        self.group.matched(node) >= self.group.log().base()
            && !self.room.excuses(node)
            && self.follower(node).is_some_and(|follower| {
                follower.confirmed
                    && follower.applied.index + MAX_CAUGHT_UP_LAG >= self.group.committed()
            })
    }

    fn follower(&self, node: NodeId) -> Option<FollowerStatus> {
        self.lease.follower(node, self.host.uptime)
    }
}
