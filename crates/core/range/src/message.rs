//! The messages between the replicas of a range: heartbeats, their responses, and Raft's messages.

mod block;

use std::{mem, time::Duration};

use bytes::Bytes;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tally_storage::StoredLog;
use tally_types::{Fullness, LogPoint, NodeId, RangeId, Timestamp, Uptime};

pub use self::block::RaftBlock;
use crate::{Admission, Disk, eras::Era, quorum::VoteTrust, safe_time::SafePoint};

/// A leader's request to extend its leases, common to all the heartbeats in one frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Counts the renewals that this incarnation of the leader's node has asked for, from 1.
    pub round: u64,
    /// The lease end that the leader asks for.
    pub until: Timestamp,
    /// The leader's `earliest` when it asked. This is used only to compare clocks.
    pub asked: Timestamp,
    /// How far `until` is beyond the leader's `latest`. It sets the follower's election timeout.
    pub duration: Duration,
    /// The leader's uptime when it asked, by which it times the response.
    pub sent: Uptime,
    /// The [node ceiling](crate::NodeCeiling) that the leader asks for, or zero. In a response it is the one
    /// that the follower has synced.
    pub ceiling: Timestamp,
}

/// A leader's heartbeat for one range.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The range.
    pub range: RangeId,
    /// Whether the receiver is a voter, and not a learner.
    pub to_voter: bool,
    pub(crate) term: u64,
    /// As much of the commit index as this follower is known to hold.
    pub(crate) commit: u64,
    pub(crate) last_index: u64,
    /// The log may be truncated up to this index. Some member still needs the entries above it.
    pub(crate) truncatable: u64,
    /// A quorum still followed this leader after the leader's node had heard from this incarnation
    /// of the receiver, and the leader has compared their states.
    pub(crate) vouches: bool,
    /// The receiver has reported this era, and is on another history than the leader. A quorum has
    /// followed the leader since.
    pub(crate) diverged: Option<Era>,
    pub(crate) safe: SafePoint,
    /// The furthest lease end that this leader has asked for, if that is beyond the one that it asks
    /// for now, and otherwise zero. The receiver may have promised it before a restart.
    pub(crate) asked_earlier: Timestamp,
    /// The receiver's disk is full, and the range can do without it. `None` until the receiver has answered.
    pub(crate) is_excused: Option<bool>,
}

impl Heartbeat {
    /// Takes out the safe time, which is all that changes from one heartbeat of an idle range to
    /// the next. It leaves zero, which asserts nothing.
    pub fn take_safe_time(&mut self) -> Timestamp {
        mem::take(&mut self.safe.time)
    }

    /// Puts the safe time back.
    pub fn with_safe_time(self, time: Timestamp) -> Self {
        Self { safe: SafePoint { time, ..self.safe }, ..self }
    }
}

/// The response to a [`Heartbeat`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatResponse {
    /// The range.
    pub range: RangeId,
    pub(crate) term: u64,
    pub(crate) reply: FollowerReply,
}

impl HeartbeatResponse {
    /// The response of a node that has no replica of the range.
    pub fn missing(heartbeat: &Heartbeat) -> Self {
        Self { range: heartbeat.range, term: heartbeat.term, reply: FollowerReply::Missing }
    }
}

/// A follower's reply to a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FollowerReply {
    /// The follower promises the lease that was asked for.
    Follows(FollowerStatus),
    /// The follower has moved on to this newer term.
    Ahead(u64),
    /// The node has no replica of the range.
    Missing,
}

/// What a follower reports about itself with each promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowerStatus {
    /// The furthest lease end that the follower promised in any earlier term.
    pub(crate) promised_before: Timestamp,
    /// The follower is trusted, and takes entries, once it knows that its term is not from an old
    /// disk.
    pub(crate) vote_trust: VoteTrust,
    /// The follower has caught up since it restarted, and its store's admission is flushed.
    pub(crate) confirmed: bool,
    /// The follower asks for its store to be admitted.
    pub(crate) admission: Option<Admission>,
    /// The follower would accept a lease transfer.
    pub(crate) could_lead: bool,
    /// It would take the lease from a leader that cannot read its data, even if it wants no other.
    pub(crate) could_take_turn: bool,
    pub(crate) last_index: u64,
    pub(crate) applied: LogPoint,
    pub(crate) era: Era,
    /// The descriptor generation that the follower would come back with after a crash.
    pub(crate) flushed_generation: u64,
    /// The follower cannot read all of its data, and asks for a snapshot.
    pub(crate) is_damaged: bool,
    /// A bound on the reads that rest on promises which the follower has forgotten, if it knows one.
    pub(crate) forgotten: Option<Timestamp>,
    /// Its node's ceiling when that forgot its promises. See `node_ceiling.rs`.
    pub(crate) inherited_ceiling: Timestamp,
    /// What its store is to the range, and so what its node's ceiling is worth.
    pub(crate) disk: Disk,
    /// Its node's count of defections from the leader's node. See `leader_checks.rs`.
    pub(crate) defections: u64,
    /// How short of room its node's disk is.
    pub(crate) fullness: Fullness,
}

impl FollowerStatus {
    pub(crate) fn is_vouched(&self) -> bool {
        self.vote_trust == VoteTrust::Trusted
    }
}

/// A Raft message in our own encoding, which can say only what we use. It travels in a [`RaftBlock`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    /// The range.
    pub range: RangeId,
    kind: Kind,
    pub(crate) term: u64,
    log_term: u64,
    index: u64,
    pub(crate) commit: u64,
    commit_term: u64,
    reject: Option<u64>,
    #[serde(skip)]
    entries: SmallVec<[WireEntry; 1]>,
    /// The sender's era, in the messages of an election.
    pub(crate) era: Option<Box<Era>>,
    pub(crate) vote_trust: VoteTrust,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Kind {
    Append,
    AppendResponse,
    RequestPreVote,
    RequestPreVoteResponse,
    RequestVote,
    RequestVoteResponse,
    TimeoutNow,
    // These two are the vote check, which Raft never sees. `index` holds the number of the check.
    CheckVote,
    VoteStands,
}

/// A message of the vote check, by which a candidate makes sure that its votes still stand. See
/// `group/election.rs`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VoteCheck {
    /// The candidate asks whether the receiver still remembers voting for it in this term.
    Ask { term: u64, number: u64 },
    /// The voter does remember.
    Stands { term: u64, number: u64 },
}

const KINDS: [(Kind, MessageType); 7] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::AppendResponse, MessageType::MsgAppendResponse),
    (Kind::RequestPreVote, MessageType::MsgRequestPreVote),
    (Kind::RequestPreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (Kind::RequestVote, MessageType::MsgRequestVote),
    (Kind::RequestVoteResponse, MessageType::MsgRequestVoteResponse),
    (Kind::TimeoutNow, MessageType::MsgTimeoutNow),
];

#[derive(Clone, Debug)]
struct WireEntry {
    term: u64,
    data: Bytes,
    /// Only a membership change has a context.
    context: Option<Box<Bytes>>,
}

impl From<&Entry> for WireEntry {
    fn from(entry: &Entry) -> Self {
        let is_member_change = entry.entry_type == EntryType::EntryConfChangeV2;
        let context = is_member_change.then(|| entry.context.clone().into());
        Self { term: entry.term, data: entry.data.clone(), context }
    }
}

impl RaftMessage {
    /// A message that says nothing more.
    fn new(range: RangeId, kind: Kind, term: u64, vote_trust: VoteTrust) -> Self {
        let (log_term, index, commit, commit_term, reject, entries, era) = Default::default();
        Self {
            range,
            kind,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            entries,
            era,
            vote_trust,
        }
    }

    /// An append of the `entries` that follow `previous`. Nothing rests on its sender's trust.
    pub(crate) fn append(
        range: RangeId,
        term: u64,
        previous: LogPoint,
        commit: u64,
        entries: &[Entry],
    ) -> Self {
        let mut append = Self::new(range, Kind::Append, term, VoteTrust::YIELDED);
        (append.index, append.log_term, append.commit) = (previous.index, previous.term, commit);
        append.entries.extend(entries.iter().map(WireEntry::from));
        append
    }

    pub(crate) fn acknowledgement(range: RangeId, term: u64, index: u64, trust: VoteTrust) -> Self {
        Self { index, ..Self::new(range, Kind::AppendResponse, term, trust) }
    }

    /// Returns `None` for Raft's own heartbeats and their responses, which [`Heartbeat`] replaces.
    pub(crate) fn pack(
        range: RangeId,
        message: Message,
        vote_trust: VoteTrust,
        era: Era,
    ) -> Option<(NodeId, Self)> {
        let (kind, _) = KINDS.into_iter().find(|(_, raft)| *raft == message.msg_type)?;
        let Message { to, term, log_term, index, commit, commit_term, .. } = message;
        let reject = message.reject.then_some(message.reject_hint);
        let entries = message.entries.iter().map(WireEntry::from).collect();
        let packed = Self {
            range,
            kind,
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject,
            entries,
            era: (!matches!(kind, Kind::Append | Kind::AppendResponse)).then(|| era.into()),
            vote_trust,
        };
        Some((node_id(to), packed))
    }

    pub(crate) fn of_vote_check(range: RangeId, check: VoteCheck, vote_trust: VoteTrust) -> Self {
        let (kind, term, index) = match check {
            VoteCheck::Ask { term, number } => (Kind::CheckVote, term, number),
            VoteCheck::Stands { term, number } => (Kind::VoteStands, term, number),
        };
        Self { index, ..Self::new(range, kind, term, vote_trust) }
    }

    pub(crate) fn vote_check(&self) -> Option<VoteCheck> {
        let (term, number) = (self.term, self.index);
        match self.kind {
            Kind::CheckVote => Some(VoteCheck::Ask { term, number }),
            Kind::VoteStands => Some(VoteCheck::Stands { term, number }),
            _ => None,
        }
    }

    /// The entry before an append's. In an acknowledgement, the index is the last that is acknowledged.
    pub(crate) fn previous(&self) -> LogPoint {
        LogPoint { index: self.index, term: self.log_term }
    }

    /// Whether it has entries, and none of them changes the members.
    pub(crate) fn has_only_normal_entries(&self) -> bool {
        self.has_entries() && self.entries.iter().all(|entry| entry.context.is_none())
    }

    pub(crate) fn take_entries(&mut self) -> impl ExactSizeIterator<Item = Entry> {
        let previous = self.index;
        self.entries.drain(..).enumerate().map(move |(place, entry)| Entry {
            entry_type: match entry.context {
                Some(_) => EntryType::EntryConfChangeV2,
                None => EntryType::EntryNormal,
            },
            term: entry.term,
            index: previous.saturating_add(place as u64 + 1),
            data: entry.data,
            context: entry.context.map(|context| *context).unwrap_or_default(),
            ..Entry::default()
        })
    }

    /// Converts to Raft's type. The message must not be a [`VoteCheck`].
    pub(crate) fn unpack(mut self, from: NodeId, to: NodeId) -> Message {
        let Self { term, log_term, index, commit, commit_term, .. } = self;
        Message {
            msg_type: KINDS[self.kind as usize].1,
            from: from.0.into(),
            to: to.0.into(),
            term,
            log_term,
            index,
            commit,
            commit_term,
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or_default(),
            entries: self.take_entries().collect(),
            ..Message::default()
        }
    }

    /// The response of a node that has only the `log` of a replica that is gone. A candidate that
    /// still counts on this node's vote has missed the commit of the node's removal, and learns of
    /// that commit from this response. Or the node has lost its engine, and the candidate learns how
    /// much it must apply before its snapshot will do.
    pub fn farewell(self, log: &StoredLog) -> Option<Self> {
        let commit = log.hard_state.commit;
        (self.kind == Kind::RequestPreVote).then(|| Self {
            kind: Kind::RequestPreVoteResponse,
            term: self.term.saturating_sub(1),
            commit,
            // Raft ignores a wrong guess, since it first looks for that term in its own log.
            commit_term: log.term_at(commit).unwrap_or(log.last().term),
            reject: Some(0),
            ..self
        })
    }

    /// Whether it is Raft's `AppendEntries`, with or without entries.
    pub fn is_append(&self) -> bool {
        self.kind == Kind::Append
    }

    /// Whether it answers a request for a vote or a pre-vote.
    pub fn is_vote(&self) -> bool {
        matches!(self.kind, Kind::RequestPreVoteResponse | Kind::RequestVoteResponse)
    }

    pub(crate) fn is_request_for_vote(&self) -> bool {
        matches!(self.kind, Kind::RequestPreVote | Kind::RequestVote)
    }

    pub(crate) fn is_acknowledgement(&self) -> bool {
        self.kind == Kind::AppendResponse
    }

    pub(crate) fn is_rejection(&self) -> bool {
        self.reject.is_some()
    }

    /// Whether it has entries, all of which are committed already.
    pub fn catches_up(&self) -> bool {
        self.has_entries() && self.index + self.entries.len() as u64 <= self.commit
    }

    /// The size of its entries' data.
    pub fn entry_bytes(&self) -> usize {
        self.entries.iter().map(|entry| entry.data.len()).sum()
    }

    /// Whether the message would add to the receiver's work on disk.
    pub fn has_entries(&self) -> bool {
        !self.entries.is_empty()
    }
}

/// A replica's id in its Raft group is its node's id.
pub(crate) fn node_id(raft_id: u64) -> NodeId {
    NodeId(raft_id.try_into().expect("Raft ids are node ids"))
}
