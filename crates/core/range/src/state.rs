//! The replicated state of a range, and the commands that change it.

mod conversion;
mod revival;

use std::sync::Arc;

use bytes::Bytes;
use raft::eraftpb::ConfState;
use serde::{Deserialize, Serialize};
use tally_storage::{LogPoint, Write};
use tally_txn::{Locks, Redo, WarmRows};
use tally_types::{
    AdoptionStage, Contents, DIRECTORY_PREFIX, Descriptor, Fence, Gap, History, LOG_DISORDER,
    NameHash, NodeId, Position, RangeId, RestoreStage, Span, Timestamp, format9, versioned, wire,
};

use self::revival::Revival;
use crate::{
    Admission, ArchiveState, ArchiveStep, CommitRule, LaneChange, LaneTable, adoption::LEAP,
    eras::Eras, message::node_id, replay::Provenance, store_table::StoreTable,
    timing::CEILING_AHEAD,
};

/// Where every range's log begins. A node that was not there gets the range as a snapshot.
pub(crate) const FIRST: LogPoint = LogPoint { index: 1, term: 1 };

/// What a log entry says, unless it changes the members.
#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    /// A `Redo` as formats 10 and 11 logged it, with no outcomes. [`Command::decode`] converts it.
    #[serde(rename = "Redo")]
    OldRedo {
        /// As in `Redo`.
        opened: u64,
        /// The work.
        redo: format9::Redo,
    },
    /// A tenure begins. This timestamp had passed when the command was proposed.
    Open(Timestamp),
    /// The tenure has ended, having served nothing above this timestamp.
    Close(Timestamp),
    /// The keys from here on become a range of their own.
    Split {
        /// The new range's start.
        at: Position,
        /// The new range's id.
        id: RangeId,
        /// Whether an operator asked for the split, so that placement must not merge it away.
        pinned: bool,
    },
    /// An operator wants the range's start kept, so placement must not merge the range away.
    Pin,
    /// The range stays closed, so that its data can be counted and gathered for a merge.
    Subsume,
    /// The subsumed range's merge data may now be sent to its left neighbour. From here on, only
    /// that neighbour's log can decide whether the merge happens.
    Offer,
    /// The merge is undone: the range was never offered, or its left neighbour has refused it.
    AbortMerge,
    /// The range will never absorb merge data that its right neighbour had at this generation, or
    /// before.
    Refuse(u64),
    /// The range takes over its subsumed right neighbour.
    Absorb(Box<MergeData>),
    /// A restore takes the range on to these contents, unless a write has got there first.
    Advance(Contents),
    /// As `Advance`, at the end of a restore, with the gaps of the history that it has made.
    Finish(Contents, Vec<Gap>),
    /// A no-op. An answer waits for it to commit, which shows that the answer's sender still led.
    Barrier,
    /// A member's replica is now held by another store.
    Admit(Admission),
    /// Some history is on its way to the archive.
    Archive(ArchiveStep),
    /// The tenure may serve reads up to this timestamp. See `leader/ceiling.rs`.
    Ceiling(Timestamp),
    /// As `Open`, from a replica that has not served since it opened. See `eras.rs`.
    OpenEra(Timestamp),
    /// The directory grants or frees lanes of timestamps.
    Lanes(LaneChange),
    /// The log before this entry has every commit at or below this timestamp.
    Closed(Timestamp),
    /// The range gives up its licence. See `adoption.rs`.
    Adopt,
    /// A recovered range has been verified, and its gap ends at this timestamp.
    Resume(Timestamp),
    /// Only logs of format 9 have this.
    Revival(Revival),
    /// The range commits by this rule, or else by its leader's own table of regions.
    CommitRule(Option<Box<CommitRule>>),
    /// A tenure's work.
    #[serde(rename = "RedoWithOutcomes")]
    Redo {
        /// The index of that tenure's `Open`. The tenure checked every key against the range's
        /// bounds as they were then.
        opened: u64,
        /// The work.
        redo: Redo,
    },
    /// A final backup takes the range on to this fence, unless a rival has got there first.
    Fence(Fence),
}

impl Command {
    /// The data of its log entry.
    pub fn encode(&self) -> Vec<u8> {
        let body = if let Self::Redo { redo, .. } = self { &redo.body[..] } else { &[] };
        let mut data = Vec::with_capacity(body.len() + 48);
        versioned::append(self, &mut data);
        assert_eq!(Self::is_redo(&data), matches!(self, Self::Redo { .. }));
        data.extend_from_slice(body);
        data
    }

    /// Whether a log entry's data are a whole `Redo`.
    pub(crate) fn is_redo(mut data: &[u8]) -> bool {
        /// That variant's place in the list.
        const REDO: u32 = 23;
        matches!(versioned::take::<u32, u32>(&mut data), Ok(REDO))
    }

    /// Reads a log entry's data.
    pub fn decode(data: &Bytes) -> Result<Self, wire::Malformed> {
        let mut rest = &data[..];
        let mut command = match versioned::take::<Self, format9::Command>(&mut rest)? {
            Self::OldRedo { opened, redo } => Self::Redo { opened, redo: redo.into() },
            command => command,
        };
        match &mut command {
            Self::Redo { redo, .. } => redo.body = data.slice_ref(rest),
            _ => wire::decode(rest)?,
        }
        Ok(command)
    }
}

/// All of a subsumed range, as sent to the left neighbour that absorbs it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MergeData {
    /// The range's last state.
    pub state: RangeState,
    /// The range's data, as exported by the engine.
    pub chunks: Vec<Bytes>,
}

/// The right half of a split, and what it takes over from the replica that made it.
#[derive(Debug)]
pub struct Child {
    /// The new range's first state.
    pub state: RangeState,
    pub(crate) safe_time: Timestamp,
    pub(crate) confirmed: bool,
    pub(crate) leader: Option<NodeId>,
    pub(crate) warm_rows: WarmRows,
}

/// Everything about a range that its log decides, other than its data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RangeState {
    /// The range's bounds and members.
    pub descriptor: Arc<Descriptor>,
    /// The members' stores.
    pub(crate) stores: StoreTable,
    /// The last entry applied.
    pub applied: LogPoint,
    /// The intents and staging records of unfinished transactions.
    pub locks: Locks,
    /// Whether the range is closed for a merge. That happens at most once in each generation.
    pub subsumed: bool,
    /// Whether the range is subsumed, and its merge data may have been sent to its left neighbour.
    pub offered: bool,
    /// The garbage collection threshold: collected rows can be read at this timestamp and above.
    pub horizon: Timestamp,
    /// When the first tenure opened after the last restore or recovery, or the last timestamp until it
    /// has. A read below this may be of another history.
    pub(crate) continuous_since: Timestamp,
    /// Which of its history is in the archive.
    pub archive: ArchiveState,
    /// Whether the range is blank, written to, at some stage of a restore, or fenced.
    pub contents: Contents,
    /// When the first tenure opened, of the founding range that this one descends from.
    pub founded: Option<Timestamp>,
    /// The index of the `Open` of a tenure that has not been closed.
    pub(crate) opened: Option<u64>,
    /// The highest timestamp that any tenure has logged.
    pub high: Timestamp,
    /// The furthest lease end that earlier sets of voters were asked to promise. The present voters
    /// may not know of it.
    pub(crate) promised: Timestamp,
    /// The generation at which the range's end became a boundary. It tells the present right
    /// neighbour from an earlier neighbour that started at the same place.
    pub(crate) end_since: u64,
    /// The highest generation of the present right neighbour that the range has refused to absorb,
    /// or zero. Like `end_since`, this belongs to the boundary, and goes to whichever range ends
    /// there.
    pub(crate) refused: u64,
    /// The range has yet to open its first tenure in this cluster. See `adoption.rs`.
    pub awaits_voters: bool,
    /// The *closed timestamp*: the log has every commit at or below it, whatever any clock said. So
    /// a replica that survives its range's majority has lost nothing up to here.
    pub closed: Timestamp,
    /// No row has been read above both this and `high`.
    pub(crate) ceiling: Timestamp,
    /// What tells this log from that of a copy of the cluster.
    pub(crate) eras: Eras,
    /// Who holds each lane of timestamps. Only the directory's range grants any.
    pub lanes: LaneTable,
    /// Only an outdated replica has this. No log decides it, so it is no part of a command, and is
    /// [saved](Self::encode) behind the rest.
    #[serde(skip)]
    pub(crate) provenance: Option<Box<Provenance>>,
    /// The regions that it commits in. Formats 10 and 11 had no such field, so this too is saved behind the rest.
    /// An outdated replica has none, and a merge needs none of the range that it absorbs.
    #[serde(skip)]
    pub commit_rule: Option<Box<CommitRule>>,
}

impl RangeState {
    /// A new cluster's two ranges: the directory, and everything else.
    pub fn founding(voters: &[NodeId]) -> [Self; 2] {
        let mut voters = voters.to_vec();
        voters.sort();
        let divide = Span::of_prefix(DIRECTORY_PREFIX).end;
        let ranges = [
            (RangeId::DIRECTORY, Position::first(), divide.clone()),
            (RangeId::FIRST_DATA, divide, Position::last()),
        ];
        ranges.map(|(id, start, end)| {
            let descriptor = Descriptor::new(id, Span { start, end }, voters.clone());
            Self::first(Descriptor {
                pinned: true,
                standing: AdoptionStage::Licensed,
                ..descriptor
            })
        })
    }

    /// The state of a range that a cluster is founded with.
    pub fn first(descriptor: Descriptor) -> Self {
        Self {
            stores: StoreTable::founding(&descriptor),
            descriptor: Arc::new(descriptor),
            applied: FIRST,
            locks: Locks::default(),
            subsumed: false,
            offered: false,
            horizon: Timestamp::ZERO,
            continuous_since: Timestamp::ZERO,
            archive: ArchiveState::default(),
            contents: Contents::Blank,
            founded: None,
            opened: None,
            high: Timestamp::ZERO,
            promised: Timestamp::ZERO,
            end_since: 1,
            refused: 0,
            awaits_voters: true,
            closed: Timestamp::ZERO,
            ceiling: Timestamp::ZERO,
            eras: Eras::founding(),
            lanes: LaneTable::default(),
            provenance: None,
            commit_rule: None,
        }
    }

    /// The form in which the state is saved and sent.
    pub fn encode(&self) -> Bytes {
        let mut bytes = versioned::encode(self);
        if let Some(provenance) = &self.provenance {
            wire::append(provenance, &mut bytes);
        } else if let Some(rule) = &self.commit_rule {
            wire::append(rule, &mut bytes);
        }
        bytes.into()
    }

    /// Reads a state that was saved or sent.
    pub fn decode(mut bytes: &[u8]) -> Result<Self, wire::Malformed> {
        let mut state = versioned::take::<Self, format9::RangeState>(&mut bytes)?;
        match bytes {
            [] => {}
            _ if state.was_passed_over() => state.provenance = Some(wire::decode(bytes)?),
            _ => state.commit_rule = Some(wire::decode(bytes)?),
        }
        Arc::make_mut(&mut state.descriptor).forget_revivals();
        Ok(state)
    }

    /// The write that saves the state in the engine.
    pub fn save(&self) -> Write {
        Write::State(self.descriptor.id, Some(self.encode()))
    }

    /// When the books began. Splits and merges keep it, so all data ranges agree.
    pub(crate) fn beginning(&self) -> Timestamp {
        match self.contents.unfenced() {
            Contents::Restored { began, .. } | Contents::Staged(RestoreStage { began, .. }) => {
                began
            }
            _ => self.founded.expect("a tenure has opened"),
        }
    }

    /// The history that it is part of, in the cluster with this name. `None` if it cannot tell: the
    /// directory has no books, and a range that is shut or has never served is not sure of them.
    pub fn history(&self, cluster: &str) -> Option<History> {
        let Descriptor { id, standing, .. } = &*self.descriptor;
        let has_books = *id != RangeId::DIRECTORY && *standing != AdoptionStage::Outdated;
        if !has_books || self.founded.is_none() || self.contents.is_shut() {
            return None;
        }
        let is_blank = self.contents == Contents::Blank;
        Some(History {
            cluster: cluster.into(),
            began: self.beginning(),
            gaps: self.gaps(),
            is_blank,
        })
    }

    /// The gaps of its history. A restore of format 9 recorded none, and nothing of its parent.
    pub(crate) fn gaps(&self) -> Vec<Gap> {
        let mut gaps = self.descriptor.gaps.clone();
        if let Contents::Restored { backup, .. } = self.contents.unfenced()
            && gaps.iter().all(|gap| backup < gap.intact_through)
        {
            // A revival or a recovery overwrites when the restore ended. It began after the founding.
            let has_leapt = self.descriptor.generation >= LEAP;
            let resumed = self.founded.filter(|_| has_leapt).unwrap_or(self.continuous_since);
            let parent = NameHash::of("");
            gaps.insert(0, Gap { intact_through: backup, resumed, parent });
        }
        gaps
    }

    pub(crate) fn open(&mut self, proposed: Timestamp) {
        (self.opened, self.awaits_voters) = (Some(self.applied.index), false);
        // Nothing may be stamped below the beginning, even if it was read from a fast clock.
        self.high = self.high.max(*self.founded.get_or_insert(proposed));
        if self.continuous_since == Timestamp::MAX {
            self.continuous_since = proposed;
        }
    }

    /// A transaction that read below this conflicts, since the rows cannot show what has changed since.
    pub fn oldest_valid_read(&self) -> Timestamp {
        self.horizon.max(self.continuous_since)
    }

    pub(crate) fn close(&mut self, high: Timestamp) {
        assert!(self.opened.take().is_some(), "a tenure closed twice");
        self.high = self.high.max(high);
        self.ceiling = Timestamp::ZERO;
    }

    /// The log has every commit at or below this. If it has no closed timestamp, as in format 9, this is
    /// an estimate.
    pub fn intact_through(&self) -> Timestamp {
        if self.has_closed_timestamp() { self.closed } else { self.reached() - LOG_DISORDER }
    }

    /// Whether [`Self::intact_through`] is known.
    pub fn has_closed_timestamp(&self) -> bool {
        self.closed > Timestamp::ZERO
    }

    /// Between two tenures, the log has the version or the intent of every write at or below this.
    pub fn next_floor(&self) -> Option<Timestamp> {
        let is_between = self.opened.is_none() && !self.awaits_voters && !self.contents.is_shut();
        is_between.then_some(self.high)
    }

    /// About when the log was last written to.
    fn reached(&self) -> Timestamp {
        self.high.max(self.ceiling - CEILING_AHEAD)
    }

    /// The timestamp up to which the log lets rows be read.
    pub(crate) fn covered(&self) -> Timestamp {
        self.high.max(self.ceiling)
    }

    pub(crate) fn pin(&mut self) {
        self.next_descriptor().pinned = true;
    }

    pub(crate) fn advance(&mut self, contents: Contents, gaps: Vec<Gap>) {
        assert!(self.opened.is_none(), "only a closed range is shut or restored");
        // Reads that are under way see the new generation, and start again.
        self.next_descriptor();
        // A restore writes into the past.
        (self.contents, self.closed) = (contents, Timestamp::ZERO);
        if let Contents::Restored { backup, .. } = contents {
            // A backup has no old versions of the rows that lose them.
            self.horizon = self.horizon.max(backup);
            // Nothing may be stamped in a gap.
            self.high = gaps.iter().map(|gap| gap.resumed).fold(self.high, Ord::max);
            Arc::make_mut(&mut self.descriptor).gaps = gaps;
            self.continuous_since = Timestamp::MAX;
        }
    }

    pub(crate) fn advance_fence(&mut self, fence: Fence) {
        assert!(self.opened.is_none(), "a tenure keeps the fence that it opened with");
        if self.contents.takes(fence) {
            self.contents = self.contents.behind(fence);
        }
    }

    pub(crate) fn split(&mut self, at: Position, id: RangeId, pinned: bool) -> Self {
        assert!(self.opened.is_none() && !self.subsumed, "only a closed range splits");
        let left = self.next_descriptor();
        assert!(left.span.start < at && at < left.span.end);
        let span = Span { start: at.clone(), end: std::mem::replace(&mut left.span.end, at) };
        let descriptor = Arc::new(Descriptor { id, span, pinned, ..left.clone() });
        let end_since = std::mem::replace(&mut self.end_since, descriptor.generation);
        let refused = std::mem::take(&mut self.refused);
        let locks = self.locks.split_off(&descriptor.span);
        let stores = self.stores.clone();
        let archive = self.archive.split(&self.descriptor.span, &descriptor.span);
        let (applied, eras) = (FIRST, self.eras.split());
        Self {
            descriptor,
            stores,
            applied,
            locks,
            archive,
            end_since,
            refused,
            eras,
            lanes: LaneTable::default(),
            provenance: None,
            commit_rule: self.commit_rule.clone(),
            ..*self
        }
    }

    /// Gives up the keys outside `span`, which other ranges have.
    pub(crate) fn trim(&mut self, span: Span) {
        self.locks = self.locks.split_off(&span);
        self.archive = self.archive.split(&span, &span);
        Arc::make_mut(&mut self.descriptor).span = span;
    }

    /// Whether `right` is the range that now starts where this one ends.
    pub(crate) fn borders(&self, right: &Descriptor) -> bool {
        self.descriptor.span.end == right.span.start && right.generation >= self.end_since
    }

    /// Whether the range has refused the merge data that its neighbour `right` had at that
    /// generation.
    pub(crate) fn refuses(&self, right: &Descriptor) -> bool {
        right.generation <= self.refused
    }

    pub(crate) fn offer(&mut self) {
        assert!(self.subsumed && !self.offered, "only a subsumed range is offered, and only once");
        self.offered = true;
    }

    pub(crate) fn abort_merge(&mut self) {
        assert!(self.subsumed, "only a subsumed range aborts a merge");
        (self.subsumed, self.offered) = (false, false);
        // The new generation tells the next `Subsume` from this one, which may have been refused.
        self.next_descriptor();
    }

    pub(crate) fn absorb(&mut self, mut right: Self) {
        assert!(self.opened.is_none() && !self.subsumed && right.subsumed);
        assert!(self.borders(&right.descriptor) && !self.refuses(&right.descriptor));
        self.high = self.high.max(right.high);
        self.closed = self.closed.min(right.closed);
        let merged = self.next_descriptor();
        merged.generation = merged.generation.max(right.descriptor.generation + 1);
        merged.span.end = right.descriptor.span.end.clone();
        merged.retired = merged.retired.max(right.descriptor.retired).max(right.descriptor.id);
        Arc::make_mut(&mut right.descriptor).forget_revivals();
        merged.inherit_gaps(&right.descriptor.gaps);
        self.locks.absorb(right.locks);
        self.archive.absorb(right.archive, &right.descriptor.span);
        self.horizon = self.horizon.max(right.horizon);
        self.continuous_since = self.continuous_since.max(right.continuous_since);
        self.contents = self.contents.max(right.contents);
        (self.end_since, self.refused) = (right.end_since, right.refused);
    }

    pub(crate) fn set_members(&mut self, members: &ConfState, promised: Timestamp) {
        let nodes = |ids: &[u64]| {
            let mut nodes: Vec<_> = ids.iter().copied().map(node_id).collect();
            nodes.sort();
            nodes
        };
        let descriptor = self.next_descriptor();
        descriptor.voters = nodes(&members.voters);
        descriptor.outgoing = nodes(&members.voters_outgoing);
        descriptor.learners = nodes(&members.learners);
        self.stores.keep_members(&self.descriptor);
        self.commit_rule.iter_mut().for_each(|rule| rule.keep_members(&self.descriptor));
        self.promised = self.promised.max(promised);
    }

    pub(crate) fn set_commit_rule(&mut self, rule: Option<Box<CommitRule>>) {
        self.commit_rule = rule;
        // A member may have left since the rule was proposed.
        self.commit_rule.iter_mut().for_each(|rule| rule.keep_members(&self.descriptor));
    }

    pub(crate) fn members(&self) -> ConfState {
        let ids = |nodes: &[NodeId]| nodes.iter().map(|node| node.0.into()).collect();
        ConfState {
            voters: ids(&self.descriptor.voters),
            voters_outgoing: ids(&self.descriptor.outgoing),
            learners: ids(&self.descriptor.learners),
            ..ConfState::default()
        }
    }

    pub(crate) fn next_descriptor(&mut self) -> &mut Descriptor {
        let descriptor = Arc::make_mut(&mut self.descriptor);
        descriptor.generation += 1;
        descriptor
    }
}
