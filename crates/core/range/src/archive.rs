//! How a range agrees on what is in the archive.
//!
//! The leaseholder copies one slice of history at a time, and each takes two log entries:
//!
//! 1. It writes a *staged* file, where no reader looks, reads that back, and logs `Stage`. The log
//!    takes only one file for each slice, whoever else has uploaded it meanwhile.
//! 2. It *publishes* that file, and has every voter read it whole from its own store. Once a
//!    majority has, it logs `Publish`. Only now does the frontier move, and may replicas evict the
//!    slice. So a file that lies on one node's own disk is never the reason that history goes.
//!
//! So all that is published was named by the log, and nothing is there twice. Whichever leaseholder
//! finds a staged file finishes the job, and after a split both halves do.
//!
//! Each tenure first *surveys* the store for files beyond the frontier. Those would be of another history
//! under this cluster's name, so the range then archives nothing, rather than publish a slice twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_storage::{ArchiveFile, Frontier, Inheritance, Slice, Write};
use tally_types::{
    Descriptor, NodeId, Span, Timestamp,
    testhooks::{Bug, planted, reached},
};

/// No slice spans two days, since the archive has a folder for each.
const DAY: Duration = Duration::from_secs(86_400);

/// What a range's log says of the archive.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ArchiveState {
    /// All history up to here is published.
    pub frontier: Frontier,
    /// The files that are still to be published, each with the range's part of its span.
    staged: Vec<(Span, Arc<ArchiveFile>)>,
    /// How much of the frontier was reached under the names of the cluster's ancestors.
    pub inheritance: Inheritance,
    /// The ancestors whose files may have commits that the range lost in its recovery, each with the moment
    /// after which it may have.
    losses: BTreeSet<(String, Timestamp)>,
}

/// A log entry that changes the [`ArchiveState`]. One that no longer fits the state does nothing.
#[derive(Debug, Serialize, Deserialize)]
pub enum ArchiveStep {
    /// Nothing happened in this slice, so it needs no file.
    Skip(Box<Slice>),
    /// This file has the next slice of its span.
    Stage(Arc<ArchiveFile>),
    /// The staged file with this id is published, and a majority has verified it.
    Publish(u64),
    /// The staged file with this id is lost, so its slice must be uploaded again.
    Withdraw(u64),
}

/// What a leaseholder should do next.
#[derive(Debug)]
pub enum ArchiveTask {
    /// Upload this slice, or as much of it as fills a file.
    Upload(Box<Slice>),
    /// Publish this file.
    Publish(Arc<ArchiveFile>),
    /// Look for files that have history of these spans, after their timestamps. The log has none.
    Survey(Vec<(Span, Timestamp)>),
}

impl ArchiveTask {
    /// The moment after which the history that it is about happened.
    pub fn after(&self) -> Timestamp {
        match self {
            Self::Upload(slice) => slice.after,
            Self::Publish(file) => file.slice.after,
            Self::Survey(pieces) => pieces.iter().map(|it| it.1).min().unwrap_or_default(),
        }
    }
}

/// What a range's voters have found in their own stores, of a file that was to be published.
#[derive(Debug)]
pub struct FilePoll {
    /// The range, as it was when they were asked.
    pub descriptor: Arc<Descriptor>,
    file: u64,
    /// Whether the leaseholder found the file whole.
    found: bool,
    /// Whether each voter did. `None` if it could not tell.
    answers: BTreeMap<NodeId, Option<bool>>,
}

/// How a [`FilePoll`] stands.
#[derive(Debug)]
pub enum PollResult {
    /// More answers are needed.
    Pending,
    /// A majority has found what the leaseholder found, so it logs this.
    Agreed(ArchiveStep),
    /// No majority will, so the file stays staged.
    Failed,
}

impl FilePoll {
    /// Begins with what the leaseholder has found.
    pub fn new(descriptor: Arc<Descriptor>, file: u64, leaseholder: NodeId, found: bool) -> Self {
        Self { descriptor, file, found, answers: BTreeMap::from([(leaseholder, Some(found))]) }
    }

    /// The voters that are still to answer.
    pub fn awaited(&self) -> Vec<NodeId> {
        let Descriptor { voters, outgoing, .. } = &*self.descriptor;
        let is_voter = |node: &NodeId| voters.contains(node) || outgoing.contains(node);
        let voters = self.descriptor.members().filter(is_voter);
        voters.filter(|node| !self.answers.contains_key(node)).collect()
    }

    /// Takes a voter's answer.
    pub fn note(&mut self, voter: NodeId, found: Option<bool>) {
        self.answers.insert(voter, found);
    }

    /// A withdrawal needs a majority too. Otherwise a leaseholder that looks in the wrong place
    /// would have a slice published twice.
    pub fn result(&self) -> PollResult {
        let agrees = |node: &NodeId| self.answers.get(node) == Some(&Some(self.found));
        if self.is_majority(agrees) || planted(Bug::PublishWithoutQuorum) {
            let step = if self.found { ArchiveStep::Publish } else { ArchiveStep::Withdraw };
            return PollResult::Agreed(step(self.file));
        }
        if self.is_majority(|node| agrees(node) || !self.answers.contains_key(node)) {
            return PollResult::Pending;
        }
        reached("voters disagreed about a file");
        tracing::warn!(
            range = %self.descriptor.id,
            file = format_args!("{:016x}", self.file),
            found = ?self.answers,
            "no majority finds in the archive what this node does; is it the same for all nodes?"
        );
        PollResult::Failed
    }

    fn is_majority(&self, counts: impl Fn(&NodeId) -> bool) -> bool {
        let sets = [&self.descriptor.voters, &self.descriptor.outgoing];
        let mut sets = sets.into_iter().filter(|set| !set.is_empty());
        sets.all(|set| 2 * set.iter().filter(|node| counts(node)).count() > set.len())
    }
}

impl ArchiveState {
    /// The state of a range of release 0.1.0.
    pub(crate) fn without_ancestors(
        frontier: Frontier,
        staged: Vec<(Span, Arc<ArchiveFile>)>,
    ) -> Self {
        Self { frontier, staged, ..Self::default() }
    }

    /// Goes on under another name than `parent`. Staged files are in the parent's folder, so their
    /// slices are uploaded again.
    pub fn inherit(&mut self, parent: &str, span: &Span) {
        self.inheritance.add_parent(parent, &self.frontier, span);
        self.staged.clear();
    }

    /// Notes that the range may lack what `parent` committed after a moment, if the cluster inherits
    /// files from after it.
    pub fn note_loss(&mut self, parent: &str, lost_after: Timestamp, cluster: &Inheritance) {
        if lost_after < cluster.highest_from(parent) {
            self.losses.insert((parent.into(), lost_after));
        }
    }

    /// Whether either range may name a file that has commits which the other has lost. A file that is
    /// older than their split has the keys of both, so a merge would bring those commits back.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        let has_lost = |loser: &Self, heir: &Self| {
            loser
                .losses
                .iter()
                .any(|(parent, after)| *after < heir.inheritance.highest_from(parent))
        };
        has_lost(self, other) || has_lost(other, self)
    }

    /// Whether any of the range's history has been archived.
    pub fn has_history(&self) -> bool {
        self.frontier.highest() > Timestamp::ZERO
    }

    /// The next task for a range with this span, if any history up to `through` is not published.
    /// The books `began` before all of it.
    pub(crate) fn task(
        &self,
        span: &Span,
        began: Timestamp,
        through: Timestamp,
        is_surveyed: bool,
    ) -> Option<ArchiveTask> {
        if let Some((_, file)) = self.staged.first() {
            return Some(ArchiveTask::Publish(Arc::clone(file)));
        }
        let pieces = self.frontier.pieces(span).into_iter();
        if !is_surveyed {
            return Some(ArchiveTask::Survey(pieces.collect()));
        }
        let (span, after) = pieces.min_by_key(|it| it.1)?;
        let through = through.min(end_of_period(after.max(began).next(), DAY));
        (after < through).then(|| ArchiveTask::Upload(Box::new(Slice { span, after, through })))
    }

    /// Returns what the engine must be told.
    pub(crate) fn apply(&mut self, step: ArchiveStep, span: &Span) -> Vec<Write> {
        let mut published = Vec::new();
        match step {
            ArchiveStep::Skip(slice) if self.is_next(&slice, span) => published.push((slice, None)),
            ArchiveStep::Stage(file) if self.is_next(&file.slice, span) => {
                self.staged.push((file.slice.span.clone(), file));
            }
            ArchiveStep::Skip(_) | ArchiveStep::Stage(_) => reached("upload overtaken"),
            ArchiveStep::Publish(id) => {
                for (span, file) in self.staged.extract_if(.., |(_, file)| file.id == id) {
                    published.push((Box::new(Slice { span, ..file.slice }), Some(file)));
                }
            }
            ArchiveStep::Withdraw(id) => {
                reached("staged file withdrawn");
                self.staged.retain(|(_, file)| file.id != id);
            }
        }
        published.iter().for_each(|(slice, _)| self.frontier.raise(&slice.span, slice.through));
        published.into_iter().map(|(slice, file)| Write::Archived(slice, file)).collect()
    }

    /// Whether a slice begins just where the frontier stands, and nothing is staged for it.
    fn is_next(&self, slice: &Slice, range: &Span) -> bool {
        slice.span.within(range).as_ref() == Some(&slice.span)
            && self.frontier.pieces(&slice.span).iter().all(|(_, time)| *time == slice.after)
            && !self.staged.iter().any(|(staged, _)| staged.overlaps(&slice.span))
    }

    /// Keeps the left half's share of the state, and returns the right half's.
    pub(crate) fn split(&mut self, left: &Span, right: &Span) -> Self {
        let whole = mem::take(self);
        let share = |half: &Span| {
            let clip = |(span, file): &(Span, _)| Some((span.within(half)?, Arc::clone(file)));
            let staged = whole.staged.iter().filter_map(clip).collect();
            let inheritance = whole.inheritance.within(half);
            Self {
                frontier: whole.frontier.within(half),
                staged,
                inheritance,
                losses: whole.losses.clone(),
            }
        };
        if !whole.staged.is_empty() {
            reached("range split with a staged file");
        }
        *self = share(left);
        share(right)
    }

    pub(crate) fn absorb(&mut self, right: Self, span: &Span) {
        if right.frontier.highest() != self.frontier.highest() {
            reached("ranges merged with unequal frontiers");
        }
        self.frontier.raise_to(&right.frontier, span);
        self.staged.extend(right.staged);
        self.inheritance.absorb(&right.inheritance, span);
        self.losses.extend(right.losses);
    }
}

/// The last moment of the period that `time` is in, where periods count from the Unix epoch.
pub fn end_of_period(time: Timestamp, period: Duration) -> Timestamp {
    (Timestamp(time.0 - time.0 % period.as_nanos() as u64) + period).previous()
}
