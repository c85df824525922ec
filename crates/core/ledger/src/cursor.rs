//! Cursors: opaque tokens that say where a reader is, and in which [history](History).
//!
//! A timestamp alone cannot say that, since a restored cluster and its parent both go on giving out
//! timestamps. So a cursor also names its history, as a position in PostgreSQL's log names its timeline.
//!
//! | The cursor is of | It is |
//! |---|---|
//! | This history | Taken, also in a gap |
//! | An ancestor | Taken up to the last moment that the two share |
//! | This cluster or an ancestor, while that was blank | Taken for the beginning, once a backup has been restored there |
//! | Any other history | Refused |
//!
//! The entries of the action log that are about a cluster are in no backup, so two histories can differ in
//! those even before their last shared moment. [`Cursor::check_cluster_actions`] covers that.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::{History, NameHash, Timestamp, stable_hash};

use crate::{
    Error, Invalid,
    actions::{LoggedAction, Operation},
};

/// Begins a cursor's text. Readers store cursors, so another layout needs another letter.
const PREFIX: char = 'c';

/// What a cursor is a place in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Listing {
    /// The change feed.
    Changes,
    /// The action log.
    Actions,
    /// An account's statement.
    Entries,
    /// An account's open holds.
    OpenHolds,
    /// The transfers or the holds that have a tag.
    Tagged,
}

/// Where the next page begins. To store one, use its text, which has only letters and digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    listing: Listing,
    at: Timestamp,
    /// The hash of its cluster's name.
    cluster: u64,
    began: Timestamp,
    is_blank: bool,
    /// Its history's oldest ancestor and its parent, each with the last moment that it shares with them.
    /// These only tell a reader that is refused how far to go back.
    ancestors: Option<[(NameHash, Timestamp); 2]>,
    /// Where a statement's period ends. If there is one, its eight bytes follow the rest.
    #[serde(skip)]
    end: Option<Timestamp>,
}

/// Where a reader of the change feed or the action log starts, if not at the beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// After this moment, which must be one at which the books could be read.
    Since(Timestamp),
    /// Where an earlier page ended.
    Cursor(Cursor),
}

impl Start {
    /// The name of the request's field.
    pub fn field(&self) -> &'static str {
        match self {
            Self::Since(_) => "since",
            Self::Cursor(_) => "cursor",
        }
    }
}

impl Cursor {
    /// The cursor of a page that was read from `history`.
    pub fn new(listing: Listing, history: &History, at: Timestamp) -> Self {
        Self {
            listing,
            at,
            cluster: stable_hash(&history.cluster),
            began: history.began,
            is_blank: history.is_blank,
            ancestors: history.ancestors().next().zip(history.ancestors().last()).map(Into::into),
            end: None,
        }
    }

    /// The timestamp that it points at, which means nothing without its history.
    pub fn moment(&self) -> Timestamp {
        self.at
    }

    /// The same cursor, for a reader that has used its page only up to `moment`.
    pub fn back_to(self, moment: Timestamp) -> Self {
        Self { at: self.at.min(moment), ..self }
    }

    /// The same cursor, for a statement whose period ends at `end`.
    pub fn ending_at(self, end: Timestamp) -> Self {
        Self { end: Some(end), ..self }
    }

    /// The cursor that points at the end of this one's period. With no end, that is this one.
    pub fn at_end(self) -> Self {
        Self { at: self.end.unwrap_or(self.at), ..self }
    }

    /// Whether `history` itself gave it out.
    pub fn is_of(&self, history: &History) -> bool {
        (self.cluster, self.began) == (stable_hash(&history.cluster), history.began)
    }

    /// Whether it points before `other`, in the same history.
    pub fn is_behind(&self, other: &Self) -> bool {
        (self.cluster, self.began) == (other.cluster, other.began) && self.at < other.at
    }

    /// The last moment that its history is known to share with `history`, which comes from it.
    pub fn parting_from(&self, history: &History) -> Timestamp {
        history.shared_with(self.cluster.into()).unwrap_or(history.began.previous())
    }

    /// Where the cursor points in a listing of `history`. `None` is the beginning.
    pub fn place_in(
        &self,
        listing: Listing,
        history: &History,
    ) -> Result<Option<Timestamp>, Error> {
        if self.listing != listing {
            let problem = format!("is a cursor of {}, not of {listing}", self.listing);
            return Err(Invalid::new("cursor", problem).into());
        }
        let is_own = self.cluster == stable_hash(&history.cluster);
        let as_ancestor = history.shared_with(NameHash::from(self.cluster));
        if self.began == history.began {
            if is_own || as_ancestor.is_some_and(|shared| self.at <= shared) {
                return Ok(Some(self.at));
            }
        } else if self.is_blank && (is_own || as_ancestor.is_some()) {
            return Ok(None);
        }
        Err(refusal(history, &self.advice(history)))
    }

    /// Whether it is of another cluster's action log, which has a moment in common with that of `history`.
    pub fn is_of_related_log(&self, history: &History) -> bool {
        self.listing == Listing::Actions
            && self.cluster != stable_hash(&history.cluster)
            && self.last_shared_moment(history).is_some()
    }

    /// Refuses [such a cursor](Self::is_of_related_log) if going on from the shared moment would skip any of
    /// `logged`, which are all of this log's actions about the cluster and its tokens.
    pub fn check_cluster_actions(
        &self,
        history: &History,
        logged: &[LoggedAction],
    ) -> Result<(), Error> {
        // A recovery keeps those actions, so an ancestor had them too, unless a restore has come since.
        let is_restored_since = |parted| {
            logged.iter().any(|it| match it.operation {
                Operation::Restore(backup) => backup.max(it.timestamp) >= parted,
                _ => false,
            })
        };
        let as_ancestor = history.shared_with(self.cluster.into());
        let first = logged.iter().map(|it| it.timestamp).min();
        match first.zip(self.last_shared_moment(history)) {
            Some((first, shared))
                if first <= shared && as_ancestor.is_none_or(is_restored_since) =>
            {
                let back = first.previous();
                let advice = format!(
                    "Its reader was not given the earlier actions about this cluster and its tokens. \
                     Undo the actions later than {back}, and go on from the cursor {}",
                    Self::new(self.listing, history, back),
                );
                Err(refusal(history, &advice))
            }
            _ => Ok(()),
        }
    }

    fn advice(&self, history: &History) -> String {
        match (self.listing, self.last_shared_moment(history)) {
            (Listing::Changes | Listing::Actions, Some(shared)) => format!(
                "Its reader may have been given {} that these books lack. Undo those later than \
                 {shared}, and go on from the cursor {}",
                if self.listing == Listing::Changes { "changes" } else { "actions" },
                Self::new(self.listing, history, shared),
            ),
            (Listing::Changes | Listing::Actions, None) => {
                "The two are not known to share anything. If a restore is still to come, wait \
                 for it. Otherwise start again with no cursor"
                    .into()
            }
            _ => "Start again with no cursor".into(),
        }
    }

    /// A moment, not beyond the cursor, up to which its history and this one are known to agree.
    fn last_shared_moment(&self, history: &History) -> Option<Timestamp> {
        let with_present = |cluster| match cluster == NameHash::of(&history.cluster) {
            true => Some(Timestamp::MAX),
            false => history.shared_with(cluster),
        };
        let lineage = self.ancestors.into_iter().flatten().chain([(self.cluster.into(), self.at)]);
        let shared = lineage.filter_map(|(cluster, until)| Some(until.min(with_present(cluster)?)));
        shared.max().filter(|_| self.began == history.began).map(|shared| shared.min(self.at))
    }
}

fn refusal(history: &History, advice: &str) -> Error {
    let problem = format!("is of another history than this cluster's, {}. {advice}", history.id());
    Error::HistoryChanged(Invalid::new("cursor", problem))
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let mut bytes = postcard::to_allocvec(self).expect("a cursor can be encoded");
        bytes.extend(self.end.iter().flat_map(|end| end.0.to_be_bytes()));
        write!(formatter, "{PREFIX}{}{}", hex::encode(&bytes), hex::encode(checksum(&bytes)))
    }
}

impl FromStr for Cursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let decode = || {
            let bytes = hex::decode(text.trim().strip_prefix(PREFIX)?).ok()?;
            let (body, sum) = bytes.split_last_chunk()?;
            let (cursor, rest) = postcard::take_from_bytes(body).ok()?;
            let end = match rest {
                [] => None,
                end => Some(Timestamp(u64::from_be_bytes(end.try_into().ok()?))),
            };
            (checksum(body) == *sum).then_some(Self { end, ..cursor })
        };
        let problem =
            "is not one that a page gave out, or was cut short or changed. A time is no cursor";
        decode().ok_or_else(|| Invalid::new("cursor", problem))
    }
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_be_bytes()
}

impl fmt::Display for Listing {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Changes => "the change feed",
            Self::Actions => "the action log",
            Self::Entries => "a statement",
            Self::OpenHolds => "an account's open holds",
            Self::Tagged => "a tag",
        })
    }
}
