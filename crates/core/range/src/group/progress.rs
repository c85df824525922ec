//! What only a leader asks of Raft: its followers' progress, flow control, membership changes and
//! leadership transfer.

use std::time::Duration;

use raft::{
    Progress,
    eraftpb::{ConfChangeSingle, ConfChangeTransition, ConfChangeType, ConfChangeV2, MessageType},
};
use tally_types::{NodeId, Timestamp, wire};

use super::Group;
use crate::Host;

/// How many appends may be in flight to one follower.
pub(super) const MAX_IN_FLIGHT: usize = 128;
/// The same limit for a follower that is far behind.
const MAX_IN_FLIGHT_CATCHING_UP: usize = 32;
/// A follower that is far behind has large appends, which come from disk. It gets about one in each
/// such interval, however far away it is.
const CATCH_UP_INTERVAL: Duration = Duration::from_millis(2);
/// A follower is far behind once it lacks this many entries.
const FAR_BEHIND: u64 = 2 * MAX_IN_FLIGHT as u64;

/// One step in changing a range's members. Voters change only through joint consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberChange {
    AddLearner(NodeId),
    RemoveLearner(NodeId),
    EnterJoint {
        promote: Option<NodeId>,
        remove: Option<NodeId>,
    },
    /// Enter joint consensus with two more voters.
    PromoteBoth([NodeId; 2]),
    LeaveJoint,
}

/// How many appends may be in flight to a follower that is far behind: the bandwidth-delay product.
fn catch_up_window(round_trip: Duration) -> usize {
    (round_trip.div_duration_f32(CATCH_UP_INTERVAL) as usize).clamp(2, MAX_IN_FLIGHT_CATCHING_UP)
}

impl Group {
    fn progress(&self, member: NodeId) -> Option<&Progress> {
        self.node.raft.prs().get(member.0.into())
    }

    /// How much of the log a member is known to hold.
    pub fn matched(&self, member: NodeId) -> u64 {
        self.progress(member).map_or(0, |progress| progress.matched)
    }

    pub fn committed(&self) -> u64 {
        self.node.raft.raft_log.committed
    }

    /// Whether a member's next entry has been truncated from the log.
    pub fn is_behind_log_base(&self, member: NodeId) -> bool {
        self.progress(member).is_some_and(|progress| progress.next_idx <= self.log().base())
    }

    /// Forgets what a member acknowledged, because the member may have forgotten it too.
    pub fn forget_progress(&mut self, member: NodeId) {
        let next = self.last_index() + 1;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(member.0.into()) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = next;
        }
    }

    /// Steps Raft with a follower's heartbeat response, which resends the entries that it lacks.
    /// Nothing is resent while the node `holds_entries` back for that follower.
    pub fn heartbeat_answered(
        &mut self,
        member: NodeId,
        last_index: u64,
        round_trip: Duration,
        holds_entries: bool,
        host: &mut Host,
    ) {
        if last_index < self.matched(member) {
            self.forget_progress(member);
        }
        // This compares with the commit index, and not the last index, so that the followers whom
        // the next commit needs are never throttled.
        let far_behind = last_index + FAR_BEHIND < self.committed();
        let window = if far_behind { catch_up_window(round_trip) } else { MAX_IN_FLIGHT };
        if holds_entries {
            return self.node.raft.adjust_max_inflight_msgs(member.0.into(), window);
        }
        if self.progress(member).is_some_and(|progress| progress.ins.count() > window) {
            // The appends were most likely lost, and Raft would give up on only one of them at each
            // heartbeat.
            self.node.report_unreachable(member.0.into());
        }
        self.node.raft.adjust_max_inflight_msgs(member.0.into(), window);
        if self.progress(member).is_some_and(|it| it.is_paused() || it.matched < self.last_index())
        {
            self.step(self.message(MessageType::MsgHeartbeatResponse, member, self.term()), host);
        }
    }

    /// The index above which entries should stay in memory, because they may soon be sent again.
    pub(super) fn wanted_in_memory(&self) -> u64 {
        if !self.is_leader() {
            return u64::MAX;
        }
        let matched = self.node.raft.prs().iter().map(|(_, progress)| progress.matched);
        matched.filter(|held| held + FAR_BEHIND >= self.last_index()).min().unwrap_or(u64::MAX)
    }

    pub fn is_changing_members(&self) -> bool {
        self.node.raft.has_pending_conf()
    }

    /// Proposes a membership change. `promised` is the furthest lease end that the present voters
    /// were asked to promise.
    pub fn change_members(&mut self, change: MemberChange, promised: Timestamp) {
        use ConfChangeType::{AddLearnerNode, AddNode, RemoveNode};
        let (transition, steps) = match change {
            MemberChange::AddLearner(node) => {
                (ConfChangeTransition::Auto, vec![(AddLearnerNode, Some(node))])
            }
            MemberChange::RemoveLearner(node) => {
                (ConfChangeTransition::Auto, vec![(RemoveNode, Some(node))])
            }
            MemberChange::EnterJoint { promote, remove } => {
                (ConfChangeTransition::Explicit, vec![(AddNode, promote), (RemoveNode, remove)])
            }
            MemberChange::PromoteBoth(nodes) => {
                (ConfChangeTransition::Explicit, nodes.map(|node| (AddNode, Some(node))).into())
            }
            MemberChange::LeaveJoint => (ConfChangeTransition::Auto, vec![]),
        };
        let changes = steps.into_iter().filter_map(|(change_type, node)| {
            Some(ConfChangeSingle { change_type, node_id: node?.0.into(), ..Default::default() })
        });
        let change = ConfChangeV2 { transition, changes: changes.collect(), ..Default::default() };
        self.node
            .propose_conf_change(wire::encode(&promised), change)
            .expect("a leader can propose");
    }

    /// Raft's leadership transfer: `successor` campaigns as soon as it holds the whole log. Nothing
    /// can be proposed meanwhile.
    pub fn transfer_lease(&mut self, successor: NodeId) {
        self.node.transfer_leader(successor.0.into());
    }

    pub fn cancel_lease_transfer(&mut self) {
        self.node.raft.abort_leader_transfer();
    }
}
