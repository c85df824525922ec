//! Storage without I/O: a Raft log, and an MVCC engine that stores history by time.
//!
//! A node has one [`Log`] and one [`Engine`], each shared by all its ranges. The Raft log (Ongaro
//! and Ousterhout, [In Search of an Understandable Consensus Algorithm][raft], 2014) is also the
//! engine's write-ahead log, so only the log is synced on the commit path. After a crash
//! the engine comes back at some earlier batch, and the node applies its ranges' logs again from
//! there.
//!
//! Unlike the usual replicated state machine, the engine executes no commands. The leaseholder has
//! done all the reading, and the log carries blind writes ([`Change`]s). Unlike in Percolator or
//! CockroachDB, intents are not stored among the versions: every version in the engine is
//! committed.
//!
//! # A write, and a crash
//!
//! 1. The node appends entry 8 of a range to the log, with `sync` set. Once a majority of the
//!    replicas have done so, the entry is committed.
//! 2. The node gives the engine one batch, with the entry's [`Write::Changes`] and a
//!    [`Write::State`] which says that the range has applied entry 8. Queries now see the changes,
//!    but the engine has synced nothing.
//! 3. The power fails before [`Engine::flush`]. The engine keeps a prefix of its batches, each one
//!    whole, so perhaps it comes back with the state and the data as of entry 5.
//! 4. [`Engine::recover`] returns that state, and the node applies entries 6 to 8 again.
//!
//! So the node may truncate a range's log only up to what the engine has flushed.
//!
//! # The logs
//!
//! [`SegmentedLog`] is the real one, and its module explains the layout. It keeps its files in a
//! [`Folder`]. The simulator runs it on a [`MemoryFolder`], which tears and damages writes.
//! [`MemoryLog`] is a list of entries for each range, against which it is tested.
//!
//! # The engines
//!
//! [`PagedEngine`] is the real one, and its module explains the layout. It keeps its blocks in a
//! [`BlockStore`]. [`MemoryEngine`] is that same engine on a store in memory, and can be made to
//! crash. The simulator runs on it. [`ModelEngine`] is one sorted map, against which the others are
//! tested.
//!
//! Old history can move to an [`Archive`]. Queries then have the same answers, but those that need
//! the archive must be asked again, on a thread that may wait for it.
//!
//! # Left out
//!
//! Files, which are in `tally-storage-disk`, and deciding when to write or flush.
//!
//! [raft]: https://raft.github.io/raft.pdf

mod archive;
mod change;
pub mod chunk;
mod engine;
mod frontier;
mod garbage;
mod inheritance;
mod log;
mod memory;
mod model;
mod paged;
mod segmented;
pub mod summary;

pub use archive::*;
pub use change::{Change, ChangeSource, Changes, Implied};
pub use engine::*;
pub use frontier::Frontier;
pub use garbage::{Garbage, Sieve};
pub use inheritance::{Ancestor, Inheritance};
pub use log::*;
pub use memory::*;
pub use model::{ModelEngine, export_in_parts};
pub use paged::{
    Access, BlockStore, Compaction, IdCodec, KeptName, Options, PackedKey, PagedEngine, SharedRow,
    Sorter, varint,
};
pub use segmented::*;

/// A fault of the local disk. A node stops at the first one, and its peers carry on, unless it is
/// [damage](Error::is_damage) that a query met.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// Stored bytes are not what was written.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
    /// Stored bytes are as they were written, but not in a format that this release knows. That is
    /// no damage, and nothing may be repaired or given up because of it.
    #[error(
        "stored data is of another format, and not damaged ({0}). It has been left as it is: \
         start the release that wrote it"
    )]
    UnknownFormat(String),
    /// The disk refused, for instance because it is full.
    #[error("disk error: {0}")]
    Io(String),
    /// No fault of the disk. It ends a query, whose answer is then [`Answer::NeedsArchive`].
    #[error("the query needs the archive")]
    NeedsArchive,
    /// No fault of the disk. It ends a query, whose answer is then [`Answer::ArchiveFailed`].
    #[error(transparent)]
    Archive(#[from] tally_types::ArchiveFault),
    /// One block cannot be read, even at a second try, though the rest of the store can.
    #[error("a block is unreadable: {0}")]
    Unreadable(String),
}

impl Error {
    /// Whether it says that some stored bytes are lost, rather than that the whole disk has failed.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt(_) | Self::Unreadable(_))
    }
}

/// The result of touching the disk.
pub type Result<T> = std::result::Result<T, Error>;

/// Nothing is decoded until it has passed its checksum.
impl From<tally_types::wire::Malformed> for Error {
    fn from(error: tally_types::wire::Malformed) -> Self {
        Self::UnknownFormat(error.to_string())
    }
}
