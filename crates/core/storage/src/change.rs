//! Blind writes, and their encoding in log entries.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use tally_types::{Key, Record, Timestamp, Version, wire::Malformed};

use crate::{
    Garbage, Options, Result, Sorter,
    paged::page::{Entry, PageReader, PageWriter},
};

/// One blind write. The leaseholder has done all the reading, so that followers need do none.
/// A version or a record may be written again, but never with other contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Adds a version to a row's history.
    Version(Key, Version),
    /// Adds a transaction's record.
    Record(Key, Record),
    /// Removes a version that no read needs any more, of a row that
    /// [is collected](tally_types::is_collected).
    Forget {
        /// The row.
        key: Key,
        /// The version's timestamp.
        written: Timestamp,
        /// About how much space that frees.
        bytes: u64,
    },
}

impl From<Garbage> for Change {
    fn from(Garbage { key, written, bytes, .. }: Garbage) -> Self {
        Self::Forget { bytes: (key.len() + bytes) as u64, key, written }
    }
}

impl Change {
    /// Reads the contents of a [`Write::Changes`](crate::Write::Changes).
    pub fn decode_all(encoded: Bytes) -> Result<Vec<Self>> {
        Self::decode_each(encoded).collect()
    }

    /// The same, one change at a time. Take nothing after an error.
    pub fn decode_each(encoded: Bytes) -> impl Iterator<Item = Result<Self>> {
        let (mut reader, mut scratch) = (PageReader::default(), Vec::new());
        reader.open(encoded);
        std::iter::from_fn(move || match reader.advance() {
            Ok(true) => {
                reader.unpack_key();
                Some(Ok(reader.entry(&mut scratch).to_change(reader.key())))
            }
            Ok(false) => None,
            Err(error) => Some(Err(error)),
        })
    }
}

/// The contents of a [`Write::Changes`](crate::Write::Changes), in the making. They are encoded
/// as one of the engine's pages, though in the order in which they were made.
#[derive(Debug, Default)]
pub struct Changes(PageWriter);

impl Changes {
    /// Encodes `changes`.
    pub fn encode(changes: impl IntoIterator<Item = Change>) -> Bytes {
        let mut encoded = Self::default();
        changes.into_iter().for_each(|change| encoded.add(&change));
        encoded.0.finish()
    }

    /// Adds a change.
    #[inline]
    pub fn add(&mut self, change: &Change) {
        let (key, entry) = Entry::of(change);
        self.0.add(key, entry);
    }

    /// The changes so far.
    pub fn encoded(&self) -> &[u8] {
        self.0.encoded()
    }

    /// Starts again with no changes.
    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// Changes that a log does not spell out, and that are worked out on the thread that writes them.
pub trait ChangeSource: fmt::Debug + Send + Sync {
    /// About how much the changes would take as [`Changes`].
    fn bytes(&self) -> usize;

    /// Adds the changes to a batch in the making.
    fn add_to(&self, batch: &mut Sorter) -> std::result::Result<(), Malformed>;
}

/// The contents of a [`Write::Implied`](crate::Write::Implied). It equals only its own clones.
#[derive(Clone, Debug)]
pub struct Implied(pub Arc<dyn ChangeSource>);

impl PartialEq for Implied {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Implied {}

impl Change {
    /// Spells out all the changes of a source.
    pub fn all_from(source: &dyn ChangeSource) -> Result<Vec<Self>> {
        let (mut batch, mut page) = (Sorter::new(Options::TINY), PageWriter::default());
        source.add_to(&mut batch)?;
        batch.visit(0, |change| page.add_packed(change));
        Self::decode_all(page.finish())
    }
}
