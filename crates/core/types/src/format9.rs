//! Stored types as format 9 encodes them. **Their fields and variants must never change.**
//!
//! Each has the name of the type that it became, which documents it, and beside which its
//! conversion lies. [`versioned`](crate::versioned) says how the two formats are told apart. The
//! types that are imported here, and everything in pages, archive files and backups, are the same in
//! both formats.
//!
//! The replicas of a range stop at different entries, and each converts its own state. So converting
//! a state and applying the converted commands must give what applying and then converting would.

#![allow(missing_docs, reason = "the types that these became have the comments")]

use ::bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Contents, Duty, LogPoint, Member, NodeId, Position, RangeId, Span, Timestamp, wire};

/// Converts a value whose encoding is still that of format 9. A type that changes needs a `From`
/// in place of this, and the specimens of format 9 fail until it has one.
pub fn unchanged<T: DeserializeOwned>(old: impl Serialize) -> T {
    wire::decode(&wire::encode(&old)).expect("the type is encoded as it was in format 9")
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Descriptor {
    pub id: RangeId,
    pub generation: u64,
    pub span: Span,
    pub voters: Vec<NodeId>,
    pub outgoing: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    pub pinned: bool,
    pub ancestry: Ancestry,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Ancestry {
    pub high: Timestamp,
    pub retired: RangeId,
    pub revivals: u64,
    pub revived_from: u64,
    pub intact_through: Option<Timestamp>,
    pub resumed: Timestamp,
    pub writes: VersionVector,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct VersionVector {
    pub entries: Vec<(u32, Timestamp)>,
    pub forgotten: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RangeState {
    pub descriptor: Descriptor,
    pub stores: Vec<(NodeId, StoreId)>,
    pub applied: LogPoint,
    pub locks: Vec<Bytes>,
    pub subsumed: bool,
    pub offered: bool,
    pub horizon: Timestamp,
    pub continuous_since: Timestamp,
    pub archive: ArchiveState,
    pub contents: Contents,
    pub founded: Option<Timestamp>,
    pub opened: Option<u64>,
    pub high: Timestamp,
    pub promised: Timestamp,
    pub end_since: u64,
    pub refused: u64,
    pub revived: bool,
    pub ceiling: Timestamp,
    pub eras: Vec<Era>,
    pub cold_start: u32,
    pub writes: VersionVector,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoreId {
    pub lineage: u64,
    pub copy: u64,
    pub was_put_back: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Era {
    pub start: u64,
    pub name: u64,
    pub written: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveState {
    pub frontier: Vec<(Position, Timestamp)>,
    pub staged: Vec<(Span, ArchiveFile)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ArchiveFile {
    pub id: u64,
    pub slice: Slice,
    pub history_pages: u32,
    pub checkpoint_pages: u32,
    pub digest: Digest,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Digest {
    pub bytes: u64,
    pub checksum: u64,
    pub footer_bytes: u64,
    pub footer_checksum: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Slice {
    pub span: Span,
    pub after: Timestamp,
    pub through: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Command {
    Redo { opened: u64, redo: Redo },
    Open(Timestamp),
    Close(Timestamp),
    Split { at: Position, id: RangeId, pinned: bool },
    Pin,
    Subsume,
    Offer,
    AbortMerge,
    Refuse(u64),
    Absorb(Box<MergeData>),
    Advance(Contents),
    Barrier,
    Admit(Admission),
    Archive(ArchiveStep),
    Revive,
    Resume(Box<Resumption>, Timestamp),
    Ceiling(Timestamp),
    OpenEra(Timestamp),
    OpenCold(Timestamp),
}

/// Its body follows the command, and ends the log entry.
#[derive(Debug, Serialize, Deserialize)]
pub struct Redo {
    pub high: Timestamp,
    pub horizon: Timestamp,
    pub lock_bytes: usize,
    pub kept_segments: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct MergeData {
    pub state: RangeState,
    pub chunks: Vec<Bytes>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Admission {
    pub node: NodeId,
    pub old: Option<StoreId>,
    pub new: StoreId,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ArchiveStep {
    Skip(Slice),
    Stage(ArchiveFile),
    Publish(u64),
    Withdraw(u64),
    Confirm,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Resumption {
    pub range: Descriptor,
    pub generation: u64,
    pub neighbour: Option<Descriptor>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Mark {
    pub store: StoreId,
    pub generation: u32,
    pub run: u32,
    pub count: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct EngineRecord {
    pub mark: Mark,
    pub cluster: Option<Timestamp>,
    pub was_ready: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LogRecord {
    pub mark: Mark,
    pub cluster: Option<Timestamp>,
    pub runs: Vec<ListedRun>,
    pub flushed: u64,
    pub confirmed: u64,
    pub peers: Vec<(NodeId, Mark)>,
    pub was_vouched: bool,
    pub enrolled: Option<u64>,
    pub successors: Vec<Successor>,
    pub strangers: Vec<NodeId>,
    pub blocks: TimestampBlocks,
    pub knows_its_blocks: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct TimestampBlocks {
    pub blocks: Vec<(Timestamp, Timestamp)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListedRun {
    pub id: u32,
    pub first: u64,
    pub is_shown: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Successor {
    pub node: NodeId,
    pub generation: u32,
}

/// One of the directory's rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct Stored {
    pub revision: u64,
    pub fact: Fact,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Fact {
    Duty(NodeId, Duty),
    ManualPlacement(RangeId),
    Member(Member),
    Route(Descriptor),
    Joins(Joins),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Joins {
    pub holders: Vec<NodeId>,
    pub established: Vec<NodeId>,
    pub retired: Vec<NodeId>,
    pub gone: Vec<NodeId>,
}
