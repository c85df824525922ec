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
//!             strays/date=2027-01-05/THROUGH-ID.parquet   forgotten by it, in a rollback
//!             owner/CLUSTER-ID                            the one cluster that may write here
//! ```
//!
//! A range's log has the checksum of each file's footer, and the footer has the checksum of each
//! row group. So a read fetches only what it needs, and still checks every byte before decoding it.
//!
//! From the bottom: `columns` is the schema, `rows` fills it, `file` adds the checksums, and
//! `store` keeps the files in a [`Bucket`].
//!
//! Left out: deciding what to archive, which is `tally-range`'s; encryption; deleting any history.
//!
//! [Parquet]: https://parquet.apache.org/docs/file-format/

mod bucket;
mod columns;
mod file;
mod rows;
mod store;

use std::io;

pub use bucket::Bucket;
pub use file::read_history;
pub use store::{ParquetArchive, list_history, locate, parse_name};
use tally_types::ArchiveFault;

/// Why a bucket, or a file in it, could not be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Error {
    #[error("{0} is not a directory, or a file:// or s3:// URL")]
    Url(String),
    #[error("the object store did not answer in time")]
    Timeout,
    #[error("the file is damaged: {0}")]
    Damaged(&'static str),
    #[error(
        "another cluster of this name has claimed the archive, in {0}; give this one its own URL"
    )]
    Claimed(object_store::path::Path),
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
