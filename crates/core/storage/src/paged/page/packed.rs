//! Entries on their way from one page to another.
//!
//! Every replica moves each entry at least twice: from a log entry to the write buffer, and from
//! there to a run. Ids and memos stay packed throughout, so only the leaseholder ever packs them.

use tally_types::{Attempt, Key, Outcome, Row, Timestamp};

use super::{Entry, OWNER_PLACES, PackedKey, VersionRef, varint};

/// A change with its key, in the terms in which pages hold them.
#[derive(Clone, Copy, Debug)]
pub struct Packed<'a> {
    /// The row, or the record's id.
    pub key: PackedKey<&'a [u8]>,
    /// When it happened.
    pub time: Timestamp,
    /// The rest.
    pub body: Body<'a>,
}

/// What a [`Packed`] entry says.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the fields are those of a `Change`")]
pub enum Body<'a> {
    Record {
        attempt: Attempt,
        outcome: &'a Outcome,
        memo: &'a [u8],
        /// Where in the memo the owner's number belongs, if it has been cut out.
        owner_place: Option<u8>,
    },
    Version {
        /// The row's own total does not count, so that many versions can share one row.
        row: Option<&'a Row>,
        total: i64,
        delta: i64,
        cause: Option<PackedKey<&'a [u8]>>,
        tied: &'a [(i64, Option<Key>)],
    },
    Forgotten {
        bytes: u64,
    },
}

impl Packed<'_> {
    /// The timestamp in its position. A record lies where its key begins.
    #[inline]
    pub fn at(&self) -> Timestamp {
        if matches!(self.body, Body::Record { .. }) { Timestamp::MAX } else { self.time }
    }

    /// What a checkpoint keeps of a version.
    #[inline]
    pub fn head(mut self) -> Self {
        if let Body::Version { delta, cause, tied, .. } = &mut self.body {
            (*delta, *cause, *tied) = (0, None, &[]);
        }
        self
    }
}

/// Packs entries, one at a time.
#[derive(Debug, Default)]
pub struct Packer {
    name: Vec<u8>,
    /// A record's memo, or the name of a version's cause.
    other: Vec<u8>,
}

impl Packer {
    #[inline]
    pub fn pack<'a>(&'a mut self, key: &[u8], entry: Entry<'a>) -> Packed<'a> {
        let (key, other) = (PackedKey::new(key, &mut self.name), &mut self.other);
        let body = match entry {
            Entry::Record { attempt, outcome, memo, .. } => {
                let (memo, owner_place) = cut_owner(memo, key.owner, other);
                Body::Record { attempt, outcome, memo, owner_place }
            }
            Entry::Version(VersionRef { row, delta, cause, tied, .. }) => {
                let cause = cause.map(|cause| PackedKey::new(cause, other));
                Body::Version { row, total: row.map_or(0, |row| row.total), delta, cause, tied }
            }
            Entry::Forgotten { bytes, .. } => Body::Forgotten { bytes },
        };
        Packed { key, time: entry.time(), body }
    }
}

/// A memo without its owner's number, and where that was.
#[inline]
fn cut_owner<'a>(memo: &'a [u8], owner: u64, buffer: &'a mut Vec<u8>) -> (&'a [u8], Option<u8>) {
    buffer.clear();
    varint::put(buffer, owner);
    let mut places = memo.windows(buffer.len()).take(OWNER_PLACES);
    let Some(place) = places.position(|there| there.iter().eq(&*buffer)) else {
        return (memo, None);
    };
    let after = &memo[place + buffer.len()..];
    buffer.clear();
    buffer.extend_from_slice(&memo[..place]);
    varint::put_bytes(buffer, after);
    (buffer, Some(place as u8))
}
