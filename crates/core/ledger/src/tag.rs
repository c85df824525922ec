//! Tags, by which transfers and holds are found.
//!
//! The index has one row for each tag, which counts the tag's uses. Every version of a row names
//! the transaction that caused it, so the row's history is the tag's *posting list*, in order of time.
//! Counting commutes, as credits do, so the transfers that share a tag never wait for each other. And like
//! an account's history, a long list splits off into ranges of its own, and moves to the archive.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::{Key, Timestamp, Version};

use crate::{Error, Invalid, TransferKey, ids::check_label, keys};

/// The most tags that a transfer or a hold can have.
pub const MAX_TAGS: usize = 8;

/// A label that any number of transfers and holds may share, such as `invoice/2027-01`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Tag(String);

/// Which of a tag's two lists is meant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tagged {
    /// The transfers and captures that committed.
    Transfers = 0,
    /// The holds that were placed.
    Holds = 1,
}

impl Tag {
    /// The tag as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The key of the row whose history is one of its lists.
    pub fn key(&self, list: Tagged) -> Key {
        Key::concat(&[&[keys::TAG_PREFIX, list as u8], self.0.as_bytes()])
    }
}

impl TryFrom<String> for Tag {
    type Error = Invalid;

    /// Takes any text of 1 to [`MAX_ID_BYTES`](crate::MAX_ID_BYTES) bytes that has no control characters.
    fn try_from(text: String) -> Result<Self, Invalid> {
        check_label("tag", &text).map(|()| Self(text))
    }
}

impl FromStr for Tag {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&self.0)
    }
}

pub(crate) fn check(tags: &[Tag]) -> Result<(), Invalid> {
    if tags.len() > MAX_TAGS {
        return Err(Invalid::new("tags", format!("there must be at most {MAX_TAGS}")));
    }
    match (0..tags.len()).find(|place| tags[..*place].contains(&tags[*place])) {
        Some(place) => Err(Invalid::new(format!("tags[{place}]"), "is given twice")),
        None => Ok(()),
    }
}

/// One entry of a tag's list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Posting {
    /// The transfer or the hold.
    pub key: TransferKey,
    /// When it committed.
    pub timestamp: Timestamp,
}

impl Posting {
    /// Reads a version of a tag's row, the last posting first. An atomic batch makes several.
    pub fn from_version(version: &Version) -> Result<Vec<Self>, Error> {
        let read = |(_, cause): (_, Option<&Key>)| {
            let (payer, id, _) = keys::parse_record(cause?)?;
            Some(Self { key: TransferKey { payer, id }, timestamp: version.head.written })
        };
        version.writes().map(read).collect::<Option<_>>().ok_or(Error::Unintelligible)
    }

    /// How many postings are older than `version`. A reader who asked for more would have all history
    /// searched in vain.
    pub fn count_before(version: &Version) -> u64 {
        let count = version.head.row.as_ref().map_or(0, |row| row.total.unsigned_abs());
        count.saturating_sub(version.writes().count() as u64)
    }
}
