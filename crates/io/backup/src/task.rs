//! What the command asks of a node, and what the node answers.
//!
//! A node keeps nothing between two calls. Every task is idempotent, and takes seconds, so the
//! command may give it to another worker at any time.

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tally_types::{Contents, Position, Scan, ScanKind, Span, Timestamp};

use crate::{
    archived::Archived,
    claim::Claim,
    lineage::Origin,
    moment::{Moment, Survey},
    part::Part,
};

/// The largest encoded [`Call`] that a node takes.
pub const MAX_CALL_BYTES: usize = 1 << 20;

/// A message to a node's `Backups` service.
#[derive(Debug, Serialize, Deserialize)]
pub enum Call {
    /// Asks whether the node may use a job's place, and sees the same files there as the command.
    /// Answered with `Slots`.
    Enlist(Job),
    /// Runs a task. If that writes a part, it gives the part this number.
    Run(Job, Box<Task>, u64),
    /// Tells of a complete backup as of this moment. Answered with `Done`.
    Saved(Timestamp),
    /// Tells that the restore with this id has loaded its first so many parts. Answered with `Loaded`.
    Loaded {
        /// A hash of its backups and its moment.
        restore: u64,
        /// Zero only asks.
        parts: u64,
    },
    /// Asks for the hashes of the cluster's tokens, with their names and roles. Answered with `Tokens`.
    Tokens,
    /// Asks what the node would move to its archive. Answered with `Archiving`.
    Archiving,
    /// Tells where the backups are that this standby follows, or with `None` only asks. Answered with `Source`.
    Source(Option<Source>),
    /// Has a standby that is about to open take over the tokens in this row of its source. Answered with `TakenOver`.
    TakeOver(Vec<u8>),
    /// Tells where the books come from that this standby loads from this moment on, or with `None` only asks. Answered
    /// with `Origin`. New in format 14.
    Origin(Timestamp, Option<Origin>),
    /// Asks whether the cluster has ever saved a backup in a place. Answered with `Place`. New in format 14.
    Place {
        /// Of one of its names.
        hash: PlaceHash,
        /// Tells that it has.
        has_backup: bool,
    },
}

/// What a cluster knows a place by, so that it stores no URL.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlaceHash(pub [u8; 16]);

impl PlaceHash {
    /// Clusters of earlier formats note no places.
    pub const FIRST_FORMAT: u8 = 14;

    pub(crate) fn of(name: &str) -> Self {
        let hash = digest(&SHA256, name.trim_end_matches('/').as_bytes());
        Self(*hash.as_ref().first_chunk().expect("it has 32 bytes"))
    }
}

/// Where the backups are that a standby follows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// The URL of the repository.
    pub place: String,
    /// The URL of the source's archive, if one was given.
    pub archive: Option<String>,
}

/// What became of one of the source's tokens in a promotion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceToken {
    /// Its name.
    pub name: String,
    /// Its role.
    pub role: String,
    /// The accounts that it is confined to, if any.
    pub accounts: Option<String>,
    /// Why it does not work in the promoted cluster, unless it does.
    pub left_out: Option<String>,
}

/// What all the tasks of one backup or restore share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    /// The name of the cluster that it is for.
    pub cluster: String,
    /// The URL of the repository.
    pub place: String,
    /// The URL of the archive, if one was given.
    pub archive: Option<String>,
    /// Which way the data goes.
    pub direction: Direction,
}

/// Each direction names a file that a worker must find in the place. A path can mean another
/// directory on each machine, and a bucket's name another bucket at each endpoint.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Direction {
    /// Into the folder of a claim.
    Backup {
        /// Its name is a secret, so it also shows that the caller can write there itself.
        claim: Claim,
        /// Whether the cluster is a recovered one that is shut, or is fenced for good.
        is_salvage: bool,
    },
    /// Out of the backup with this timestamp, and those below it.
    Restore(Timestamp),
}

impl Direction {
    /// The number of its first part. All tries at a cut have one folder, to which a failed one may yet write.
    pub(crate) fn first_part(self) -> u64 {
        match self {
            Self::Backup { claim, is_salvage: true } => claim.random_number(),
            _ => 0,
        }
    }
}

/// A bounded piece of work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Task {
    /// Writes one part, with as much of these scans as fits. Answered with `Copied`.
    Copy(Vec<TimedScan>),
    /// Takes over a part of an interrupted backup, within the store. Answered with `Copied`.
    Adopt(Part),
    /// Adds up the cluster's checksums for a while. Answered with `Summed`.
    Sum(Vec<TimedScan>),
    /// Reads the archive's file of this name. Answered with `Described`.
    Describe(String, Archived),
    /// Reads and checks a part. Answered with `Surveyed`.
    Survey(Part, Moment),
    /// Gives what the moment needs of a part to ranges that have these contents. Answered with `Done`.
    Load(Part, Moment, Contents),
}

/// What is left of a scan, with all else that its requests need.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TimedScan {
    pub(crate) rest: Scan,
    pub(crate) at: Timestamp,
    pub(crate) kind: ScanKind,
}

/// The answer to a [`Call`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Answer {
    /// How many tasks the node runs at once.
    Slots(usize),
    /// The part, unless there was nothing to copy, and the scans that are left.
    Copied(Option<Part>, Vec<TimedScan>),
    /// The sum so far, and the scans that are left.
    Summed(u64, Vec<TimedScan>),
    /// The file as a part, and what it holds.
    Described(Part, Box<Survey>),
    /// What the part holds.
    Surveyed(Box<Survey>),
    /// The most parts that the restore has ever told of.
    Loaded(u64),
    /// Nothing to tell.
    Done,
    /// The row of tokens, as it is stored.
    Tokens(Vec<u8>),
    /// The moment up to which history is due to be archived, and the node's memory in bytes, if it has an archive.
    Archiving(Option<(Timestamp, u64)>),
    /// What the cluster was last told, if it has ever been a standby.
    Source(Option<Source>),
    /// All of the source's tokens, in order of name.
    TakenOver(Vec<SourceToken>),
    /// What the cluster has been told of that moment.
    Origin(Option<Origin>),
    /// Whether the place has been noted.
    Place(bool),
}

impl Task {
    pub(crate) fn writes_a_part(&self) -> bool {
        matches!(self, Self::Copy(_) | Self::Adopt(_))
    }

    /// The URL of the archive that it reads, if any.
    pub fn archive<'a>(&'a self, job: &'a Job) -> Option<&'a str> {
        let archived = match self {
            Self::Describe(_, archived) => archived,
            Self::Survey(part, _) | Self::Load(part, ..) => part.archived.as_ref()?,
            Self::Copy(_) | Self::Adopt(_) | Self::Sum(_) => return None,
        };
        Some(job.archive.as_ref().unwrap_or(&archived.url))
    }

    /// Where it begins to scan, if it does.
    pub(crate) fn start(&self) -> Option<Position> {
        let (Self::Copy(scans) | Self::Sum(scans)) = self else { return None };
        let first = scans.first()?;
        Some(first.rest.step(first.at, first.kind)?.0.start)
    }
}

impl TimedScan {
    pub(crate) fn new(span: Span, at: Timestamp, kind: ScanKind) -> Self {
        Self { rest: Scan::new(span), at, kind }
    }

    /// Divides what a task has left between two. So a little data makes few tasks and few files, and
    /// much data soon has a task for each range.
    pub(crate) fn halves(mut scans: Vec<Self>) -> impl Iterator<Item = Vec<Self>> {
        let second = scans.split_off(scans.len().div_ceil(2));
        [scans, second].into_iter().filter(|half| !half.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn specimens() {
        tally_specimens::sent::<Call>("backup-call");
        tally_specimens::sent::<Answer>("backup-answer");
    }
}
