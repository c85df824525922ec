//! The archive: old history as [Parquet] files, in a directory or an S3 bucket.
//!
//! The engine hands over pages of versions and records, and later wants the same pages back
//! ([`tally_storage::Archive`]). Each page becomes one row group, whose columns other programs can
//! make sense of: accounts, ids, amounts and balances. Whatever those cannot say goes in columns of
//! raw bytes, so nothing is lost, for any key. `docs/operators/archive.md` has the schema.
//!
//! ```text
//! URL/CLUSTER/staging/ID.parquet                          uploaded, and perhaps never logged
//!             history/date=2027-01-05/THROUGH-ID.parquet  named by a range's log
//!             ancestors.txt, inherited.txt, parts/        what a recovered cluster takes over
//!             strays/date=2027-01-05/THROUGH-ID.parquet   hidden from other programs, and only read
//! ```
//!
//! A range's log has the checksum of each file's footer, and the footer has the checksum of each
//! row group. So a read fetches only what it needs, and still checks every byte before decoding it.
//!
//! From the bottom: `columns` is the schema, `rows` fills it, `file` adds the checksums, `cache` keeps
//! what has been read, and `store` keeps the files in a [`Bucket`], under their `names`. A published file never moves.
//!
//! Left out: deciding what to archive, which is `tally-range`'s; encryption; deleting any history.
//!
//! [Parquet]: https://parquet.apache.org/docs/file-format/

mod bucket;
mod cache;
mod columns;
mod decompress;
mod file;
mod inheritance;
mod names;
pub mod place;
mod rows;
mod store;

use std::io;

pub use bucket::Bucket;
pub use file::read_history;
pub use inheritance::{list_history, record_inheritance};
pub use names::{locate, parse_name};
pub use store::ParquetArchive;
use tally_types::ArchiveFault;

/// Why a bucket, or a file in it, could not be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("{0}")]
    Url(String),
    #[error("the object store did not answer in time")]
    Timeout,
    #[error("the file is damaged: {0}")]
    Damaged(&'static str),
    #[error("the archive has no file of the clusters that this one was recovered from")]
    NoAncestor,
    #[error(
        "the recovered cluster has yet to list the files that it inherits; see its nodes' logs"
    )]
    Unlisted,
    #[error("cannot read {0}: {1}")]
    Inherited(object_store::path::Path, Box<Self>),
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
    #[error(transparent)]
    Store(#[from] object_store::Error),
    #[error(transparent)]
    Disk(#[from] io::Error),
}

impl Error {
    fn fault(&self) -> ArchiveFault {
        match self {
            Self::Damaged(_)
            | Self::Parquet(_)
            | Self::Store(object_store::Error::NotFound { .. }) => ArchiveFault::Damaged,
            _ => ArchiveFault::Unreachable,
        }
    }
}

type Result<T> = std::result::Result<T, Error>;

const SENSELESS: Error = Error::Damaged("it makes no sense");
