//! A replica's membership of its Raft group: a wrapper around raft-rs's `RawNode`.
//!
//! Only this module and its children drive the `RawNode`. The library's data types are also used by
//! `message.rs` (the wire format), `state.rs` (the membership), `replica/apply.rs` (entry types)
//! and `tally_storage` (log entries).
//!
//! The wrapper never ticks the `RawNode`. `election` decides when to campaign, and the node's own
//! heartbeats are turned into Raft's ([`Group::follow`]). Votes reach Raft only once they form a
//! safe quorum (see `quorum.rs`).
//!
//! Nor does it ask for a `Ready`: `durability` takes Raft's output where it lies. And `steady` takes plain appends
//! and acknowledgements past the library's `step`.

mod durability;
mod election;
mod fetch;
mod log;
mod progress;
mod regions;
mod reorder;
mod steady;
mod trust;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use protobuf::Message as _;
use raft::{
    RawNode, StateRole,
    eraftpb::{ConfChangeV2, ConfState, Message, MessageType},
};
use tally_storage::{Entry, LogPoint, StoredLog};
use tally_types::{
    AdoptionStage, Descriptor, NodeId, RangeId, Uptime, prefetch, testhooks::reached,
};

use self::{
    durability::Unsynced, election::Election, log::RangeLog, regions::CommitGroups,
    reorder::ReorderBuffer, steady::Pending,
};
pub use self::{fetch::Fetch, trust::ReplicaTrust};
pub(crate) use self::{progress::MemberChange, steady::Acknowledgement};
use crate::{
    Command, Disk, Fitness, Heartbeat, Host, RaftMessage, RangeState,
    eras::Era,
    fragment,
    message::{VoteCheck, node_id},
    quorum::{Electorate, VoteTrust},
};

/// Marks an answer to a candidate on its way through Raft. See [`Group::answer_candidate`].
const YIELDED: Bytes = Bytes::from_static(b"yielded");

pub(crate) struct Group {
    range: RangeId,
    node: RawNode<RangeLog>,
    pub trust: ReplicaTrust,
    /// What the applied store table makes of this node's store.
    pub disk: Disk,
    /// The era of the applied state.
    pub era: Era,
    /// The replica has had a tenure since it opened, and so has begun an era.
    pub has_served: bool,
    /// See [`Self::is_confined`].
    is_confined: bool,
    /// The members' regions by the commit rule and by this node's table, while those differ.
    rival_groups: Option<[CommitGroups; 2]>,
    /// The last entry that was handed out to be applied. It may be a fragment of a command.
    handed_out: u64,
    /// The last entry that must be applied as soon as it can be. Only a follower's plain redo need not.
    last_urgent: u64,
    election: Election,
    early_appends: ReorderBuffer,
    pending: Pending,
    /// The [hard state](Self::hard_state) as of the last advance.
    written: [u64; 3],
    unsynced: VecDeque<Unsynced>,
    /// The last log batch that anything waits for, or zero.
    awaited_batch: u64,
    /// See [`Self::take_awaited_batch`].
    reported_batch: u64,
    entry_bytes: usize,
}

impl Group {
    pub fn open(
        state: &RangeState,
        stored: StoredLog,
        trust: ReplicaTrust,
        eager: bool,
        host: &mut Host,
    ) -> Self {
        let config = raft::Config {
            id: host.id.0.into(),
            applied: state.applied.index,
            pre_vote: true,
            // Followers learn of commits with the next entry or heartbeat, which halves the
            // messages.
            skip_bcast_commit: true,
            max_size_per_msg: host.incarnation.sizes.append_bytes() as u64,
            max_inflight_msgs: progress::MAX_IN_FLIGHT,
            ..raft::Config::default()
        };
        let log = RangeLog::open(state, stored, host);
        let last_urgent = log.stored().last_index;
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, log, &silent).expect("the configuration is valid");
        let election = Election::new(eager, host.uptime);
        host.meetings.is_doubted |= !trust.is_confirmed();

        let mut group = Self {
            range: state.descriptor.id,
            node,
            trust,
            disk: state.stores.disk(host),
            era: state.eras.current(),
            has_served: false,
            is_confined: false,
            rival_groups: None,
            handed_out: state.applied.index,
            last_urgent,
            election,
            early_appends: ReorderBuffer::default(),
            pending: Pending::default(),
            written: [0; 3],
            unsynced: VecDeque::new(),
            awaited_batch: 0,
            reported_batch: 0,
            entry_bytes: host.incarnation.sizes.entry_bytes,
        };
        group.written = group.hard_state();
        group.review_regions(state, host);
        group
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        Some(self.node.raft.leader_id).filter(|id| *id != raft::INVALID_ID).map(node_id)
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn last_index(&self) -> u64 {
        self.node.raft.raft_log.last_index()
    }

    /// When the replica last led, or heard from a leader.
    pub fn heard(&self) -> Uptime {
        self.election.heard
    }

    /// Whether the replica follows a leader that it has heard lately, or has excused.
    pub fn is_sticky(&self, now: Uptime) -> bool {
        self.election.is_sticky(now)
    }

    /// See [`Replica::excuse_silence`](crate::Replica::excuse_silence).
    pub fn excuse_silence(&mut self, since: Uptime, now: Uptime) {
        self.election.excuse_silence(since, now);
    }

    /// Whether the log already reaches `point`, so that a snapshot taken there would lose entries.
    pub fn holds(&self, point: LogPoint) -> bool {
        let log = &self.node.raft.raft_log;
        point.index <= log.committed || log.match_term(point.index, point.term)
    }

    /// Whether this leader's log allows that another member has applied `point`.
    pub fn may_have_committed(&self, point: LogPoint) -> bool {
        let log = &self.node.raft.raft_log;
        point.index < self.log().base()
            || (log.match_term(point.index, point.term)
                && (point.term < self.term() || point.index <= log.committed))
    }

    pub fn log(&self) -> &RangeLog {
        self.node.store()
    }

    pub fn log_mut(&mut self) -> &mut RangeLog {
        self.node.mut_store()
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: RaftMessage,
        descriptor: &Descriptor,
        host: &mut Host,
    ) {
        let vote_trust = message.vote_trust;
        if let Some(check) = message.vote_check() {
            return self.take_vote_check((from, vote_trust), check, descriptor, host);
        }
        let message = message.unpack(from, host.id);
        let raft = &self.node.raft;
        let (term, role) = (raft.term, raft.state);
        let awaited = match role {
            StateRole::PreCandidate => Some((MessageType::MsgRequestPreVoteResponse, term + 1)),
            StateRole::Candidate => Some((MessageType::MsgRequestVoteResponse, term)),
            _ => None,
        };
        match message.msg_type {
            MessageType::MsgAppend | MessageType::MsgTimeoutNow if !self.trust.is_vouched() => {}
            MessageType::MsgAppend => {
                if let Some(append) = self.early_appends.pass(message, self.last_index(), host) {
                    self.step(append, host);
                    self.step_early_appends(host);
                }
            }
            MessageType::MsgTimeoutNow
                if host.fitness == Fitness::Unable || self.log().is_unreadable() => {}
            MessageType::MsgRequestPreVote
                if self.is_leader() || self.election.is_sticky(host.uptime) => {}
            // Raft would repeat its vote. But a candidate that asks twice may have won this term
            // already, and lost its disk since.
            MessageType::MsgRequestVote
                if message.term == term && raft.vote != raft::INVALID_ID => {}
            MessageType::MsgRequestPreVote | MessageType::MsgRequestVote => {
                self.answer_candidate(message, host)
            }
            MessageType::MsgRequestPreVoteResponse | MessageType::MsgRequestVoteResponse
                if !message.reject =>
            {
                if awaited == Some((message.msg_type, message.term)) {
                    self.count_vote(message, vote_trust, descriptor, host);
                }
            }
            _ => self.step(message, host),
        }
    }

    /// A replica cannot send a damaged entry, nor tell by itself that it was never committed. So it
    /// [yields](VoteTrust::YIELDED) to a candidate that has all before it. If that one wins, a
    /// majority of the others lacked the entry too.
    fn answer_candidate(&mut self, mut request: Message, host: &mut Host) {
        let log = &self.node.raft.raft_log;
        let has_all_to = |it: LogPoint| (request.log_term, request.index) >= (it.term, it.index);
        let yields = !log.is_up_to_date(request.index, request.log_term)
            && self.log().before_damage(log.committed).is_some_and(has_all_to);
        if !yields {
            return self.step(request, host);
        }
        reached("vote yielded");
        (request.index, request.log_term) = (log.last_index(), log.last_term());
        let earlier = self.node.raft.msgs.len();
        self.step(request, host);
        self.node.raft.msgs[earlier..].iter_mut().for_each(|answer| answer.context = YIELDED);
    }

    fn step_early_appends(&mut self, host: &mut Host) {
        while let Some(append) = self.early_appends.pop_due(self.last_index(), host.uptime) {
            self.step(append, host);
        }
    }

    /// Takes a vote or pre-vote that was granted for the present campaign.
    fn count_vote(
        &mut self,
        grant: Message,
        vote_trust: VoteTrust,
        descriptor: &Descriptor,
        host: &mut Host,
    ) {
        let own = (host.id, self.trust.vote_trust(self.disk));
        let electorate = Electorate::new(descriptor, host);
        if !self.election.count(grant, vote_trust, own, electorate) {
            return;
        }
        if self.node.raft.state == StateRole::PreCandidate {
            let log = &self.node.raft.raft_log;
            let applied = LogPoint { index: log.applied, term: log.term(log.applied).unwrap_or(0) };
            if self.election.is_unknown_to_voters(applied, electorate) {
                return reached("candidate has applied what no voter has");
            }
            let term = self.term() + 1;
            for pre_vote in self.election.take_pre_votes() {
                self.step(Message { term, ..pre_vote }, host);
            }
            return;
        }
        // Each further vote starts another check, since one of the earlier voters may have failed.
        let voters = self.election.voters();
        let check = VoteCheck::Ask { term: self.term(), number: voters.len() as u64 };
        for voter in voters {
            self.send_vote_check(voter, check, host);
        }
    }

    fn take_vote_check(
        &mut self,
        (from, vote_trust): (NodeId, VoteTrust),
        check: VoteCheck,
        descriptor: &Descriptor,
        host: &mut Host,
    ) {
        let raft = &self.node.raft;
        match check {
            VoteCheck::Ask { term, number } => {
                if (raft.term, raft.vote) == (term, from.0.into()) {
                    self.send_vote_check(from, VoteCheck::Stands { term, number }, host);
                } else {
                    reached("vote no longer stands");
                }
            }
            VoteCheck::Stands { term, number } => {
                if (raft.term, raft.state) != (term, StateRole::Candidate) {
                    return;
                }
                // Those entries may have a commit rule. A lease transfer can begin a campaign before they are
                // applied, and a refused vote can raise the commit index during one.
                if self.handed_out < self.committed() || self.log().is_unreadable() {
                    return reached("candidate has committed entries to apply");
                }
                let own = (host.id, self.trust.vote_trust(self.disk));
                let electorate = Electorate::new(descriptor, host);
                let (voter, number) = ((from, vote_trust), number as usize);
                for vote in self.election.vote_stands(voter, number, own, electorate) {
                    self.step(vote, host);
                }
            }
        }
    }

    /// Stops counting on a vote whose caster has restarted, until it answers another check.
    pub fn forget_vote(&mut self, voter: NodeId) {
        self.election.forget_checks(voter);
    }

    fn send_vote_check(&self, to: NodeId, check: VoteCheck, host: &mut Host) {
        let message =
            RaftMessage::of_vote_check(self.range, check, self.trust.vote_trust(self.disk));
        host.out.messages.push((to, message));
    }

    /// Steps Raft with a leader's heartbeat. Returns whether this replica follows the sender.
    pub fn follow(
        &mut self,
        from: NodeId,
        heartbeat: &Heartbeat,
        lease_duration: Duration,
        host: &mut Host,
    ) -> bool {
        if heartbeat.term < self.term() {
            return false;
        }
        self.trust.heard_heartbeat(heartbeat);
        let commit =
            if self.trust.is_vouched() { heartbeat.commit.min(self.last_index()) } else { 0 };
        if self.follows(from, heartbeat.term) {
            self.node.raft.raft_log.commit_to(commit);
        } else {
            let message = self.message(MessageType::MsgHeartbeat, from, heartbeat.term);
            self.step(Message { commit, ..message }, host);
        }
        self.election.heard_leader(lease_duration, host.uptime);
        true
    }

    fn message(&self, msg_type: MessageType, from: NodeId, term: u64) -> Message {
        Message { msg_type, from: from.0.into(), to: self.node.raft.id, term, ..Message::default() }
    }

    fn step(&mut self, message: Message, host: &mut Host) {
        let before = (self.node.raft.term, self.node.raft.state, self.node.raft.vote);
        // Entries from a known leader do not put off an election. A leader that can send but not
        // receive goes on sending them, after it has stopped asking for its lease.
        let is_new_leader = message.term > before.0 || self.leader().is_none();
        if message.msg_type == MessageType::MsgAppend && message.term >= before.0 && is_new_leader {
            self.election.heard_leader(host.lease_duration, host.uptime);
        }
        // Raft refuses only responses from nodes that have left the group.
        let _ = self.node.step(message);
        self.commit_by_rivals();
        if self.term() > before.0 && self.leader().is_none() {
            self.election.begin_term();
        }
        if before != (self.node.raft.term, self.node.raft.state, self.node.raft.vote) {
            self.changed_role(host);
        }
    }

    fn changed_role(&mut self, host: &mut Host) {
        match self.node.raft.state {
            StateRole::PreCandidate => self.election.begin_round(false, host),
            StateRole::Candidate => self.election.begin_round(true, host),
            StateRole::Leader => self.trust.elected(self.node.raft.term, self.last_index()),
            StateRole::Follower if self.leader().is_none() => self.election.reset_timer(host),
            StateRole::Follower => {}
        }
    }

    /// Starts a campaign if the election timeout has passed.
    pub fn tick(&mut self, descriptor: &Descriptor, host: &mut Host) {
        self.step_early_appends(host);
        if self.is_leader() {
            self.election.heard = host.uptime;
        } else if host.fitness == Fitness::Unable || !self.may_campaign(descriptor, host) {
            self.election.hold_timer(host.uptime);
        } else if self.election.is_due(descriptor, host) {
            let settled = self.unsynced.is_empty() && !self.has_work();
            if settled && self.node.raft.promotable() {
                self.node.campaign().expect("a voter can campaign");
                self.changed_role(host);
            }
        }
    }

    /// Until when ticks would do nothing, if no input comes. `None` unless the replica follows a leader.
    pub fn rests_until(&self) -> Option<Uptime> {
        let is_led = !self.is_leader() && self.leader().is_some();
        (is_led && self.early_appends.is_empty()).then(|| self.election.earliest_campaign())
    }

    /// Prefetches what the group points to. The group itself should be in the cache by now.
    pub fn prefetch_parts(&self) {
        self.log().prefetch_end();
        self.unsynced.back().into_iter().for_each(prefetch);
        if self.is_leader() {
            self.node.raft.prs().iter().for_each(|(_, progress)| prefetch(progress));
        }
    }

    fn may_campaign(&self, descriptor: &Descriptor, host: &Host) -> bool {
        // raft-rs elects a lone voter without a vote being counted, so the quorum rule is applied here.
        let is_lone = descriptor.voters == [host.id] && !descriptor.is_joint();
        !self.log().is_unreadable()
            && descriptor.standing != AdoptionStage::Outdated
            && (!is_lone || (host.incarnation.is_alone && self.disk != Disk::Blank))
    }

    /// Stops leading. `term` is a newer term that the replica has heard of, or zero if there is
    /// none.
    pub fn step_down(&mut self, term: u64, host: &mut Host) {
        reached("leader stepped down");
        self.node.raft.become_follower(term.max(self.term()), raft::INVALID_ID);
        self.changed_role(host);
    }

    /// Stops leading or campaigning, if the replica does either.
    pub fn withdraw(&mut self, host: &mut Host) {
        if self.node.raft.state != StateRole::Follower {
            self.step_down(0, host);
        }
    }

    /// Starts no campaign before `until`, which leaves the election to the other voters.
    pub fn abstain_until(&mut self, until: Uptime) {
        self.election.abstain_until = until;
    }

    /// Appends a command to the log, in as many entries as it takes, and returns the index of the
    /// last entry. The replica must be the leader, with no lease transfer under way.
    pub fn propose(&mut self, command: &Command) -> u64 {
        fragment::cut(command.encode(), self.entry_bytes, |data| self.propose_entry(data));
        self.last_index()
    }

    /// Appends an empty entry, and does not send it. The replica must be the leader, and step down next.
    pub fn append_locally(&mut self, context: Vec<u8>) {
        let entry = Entry { context: context.into(), ..Entry::default() };
        assert!(self.node.raft.append_entry(&mut [entry]), "an empty entry always has room");
    }

    /// Tells the followers at once how much is committed.
    pub fn announce_commit(&mut self) {
        if self.is_leader() {
            self.node.raft.bcast_append();
        }
    }

    /// Passes on the reads of the log that Raft has asked for.
    pub fn start_fetches(&mut self, host: &mut Host) {
        host.out.fetches.extend(self.log_mut().fetches.take_unsent());
    }

    /// Sends the entries that a fetch has brought, if they are still wanted.
    pub fn fetched(&mut self, fetch: Fetch, entries: Vec<Entry>) {
        if let Some(context) = self.log_mut().fetches.arrived(fetch, entries) {
            self.node.on_entries_fetched(context);
        }
        self.log_mut().fetches.forget();
    }

    pub fn apply_member_change(&mut self, entry: &Entry) -> ConfState {
        let change = ConfChangeV2::parse_from_bytes(&entry.data).expect("a leader encoded it");
        self.node.apply_conf_change(&change).expect("a leader checked it")
    }

    pub fn evict_applied(&mut self) {
        let log = &self.node.raft.raft_log;
        let index = log.applied.min(log.persisted);
        self.log_mut().evict(index);
    }

    pub fn applied(&mut self, index: u64) {
        self.node.advance_apply_to(index);
        let wanted_from = self.wanted_in_memory();
        self.log_mut().evict(index.min(wanted_from));
    }
}
