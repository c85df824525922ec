//! What a backup is made of, and how that is checked.

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tally_types::{Gap, History, STORED_FORMATS, Timestamp};

use crate::{
    Error, Result, Summary, TaskCounts, damaged,
    part::{Part, sha256},
};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Nothing in it is of a newer format. The envelope has this.
    #[serde(skip)]
    pub format: u8,
    pub timestamp: Timestamp,
    /// The name of the cluster that it is of. The first backups did not say.
    pub cluster: Option<String>,
    /// When the books in it began.
    pub began: Timestamp,
    /// The gaps in their history.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
    /// The backup that this is a layer on.
    pub base: Option<Timestamp>,
    /// The cluster's checksum of all that it keeps for good, up to `timestamp`.
    pub checksum: u64,
    /// The newest item of history, in this layer or below. Format 9 did not say.
    #[serde(default)]
    pub last_write: Option<LastWrite>,
    /// The versions and records since `base`.
    pub history: Vec<Part>,
    /// The rows that lose their old versions: each as it was at `rows_since`, and its versions from
    /// then on. These replace the base's.
    pub rows: Vec<Part>,
    /// The first moment at which it has those rows, or [`Self::NO_ROWS`].
    pub rows_since: Timestamp,
    /// If set, `rows` has only the versions since `base`, and adds to the base's.
    #[serde(default)]
    pub rows_continue: bool,
    /// Every range of its cluster was fenced for good, so the books there end with this backup.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_final: bool,
    /// The stored row of tokens, in hexadecimal, with every change up to `timestamp`. It has only their hashes.
    /// `None` if the directory did not answer, and before format 13.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tokens: Option<String>,
    /// The moments at which [sending again](tally_ledger::SentAgain) was ended, each for all gaps before it. From format 14 on.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sent_again: Vec<Timestamp>,
}

/// What a later layer looks for in its cluster, to tell cheaply that it has the same history.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastWrite {
    pub timestamp: Timestamp,
    /// In hexadecimal.
    pub key: String,
}

/// The part of a manifest that no format will change.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope {
    format: u8,
    sha256: String,
    backup: Box<RawValue>,
}

/// A manifest's checksum, which covers the format's number too.
fn checksum(format: u8, text: &str) -> String {
    sha256(format!("{format}{text}").as_bytes())
}

impl Manifest {
    /// The `rows_since` of a backup that was taken too long after its moment to have those rows.
    pub const NO_ROWS: Timestamp = Timestamp::MAX;

    /// What stands for the next backup of these books, when it is compared with others.
    pub fn of_next(books: &History) -> Self {
        Self {
            format: STORED_FORMATS.newest,
            timestamp: Timestamp::MAX,
            cluster: Some(books.cluster.clone()),
            began: books.began,
            gaps: books.gaps.clone(),
            ..Self::default()
        }
    }

    /// Whether a restore of it would load nothing.
    pub fn is_empty(&self) -> bool {
        self.checksum == 0 && self.history.is_empty() && self.rows.is_empty()
    }

    /// Whether it was taken of the very cluster that has these books.
    pub fn is_of(&self, books: &History) -> bool {
        self.cluster.as_ref() == Some(&books.cluster)
            && (self.began, &self.gaps) == (books.began, &books.gaps)
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        self.history.iter().chain(&self.rows)
    }

    /// What it holds, with nothing about the work of making it.
    pub fn summary(&self) -> Summary {
        let (items, archived_items, bytes) = Part::totals(self.parts());
        Summary {
            timestamp: self.origin(self.timestamp).vouches_for(self.timestamp),
            loaded_through: self.timestamp,
            lacks_after: None,
            backup: self.timestamp,
            has_keys: self.rows_since != Self::NO_ROWS,
            is_final: self.is_final,
            base: self.base,
            items,
            bytes,
            archived_items,
            resumed_items: 0,
            tasks: TaskCounts::default(),
        }
    }

    pub fn name(timestamp: Timestamp) -> String {
        format!("{timestamp}/manifest.json")
    }

    pub fn encode(&self) -> Vec<u8> {
        self.encode_as(self.format)
    }

    /// Tells it from any other. Ranges keep this during a restore, so it must not change with the format.
    pub fn digest(&self) -> String {
        sha256(&self.encode_as(10))
    }

    fn encode_as(&self, format: u8) -> Vec<u8> {
        let backup = serde_json::value::to_raw_value(self).expect("it has no maps");
        let sha256 = checksum(format, backup.get());
        serde_json::to_vec(&Envelope { format, sha256, backup }).expect("nor this")
    }

    pub fn decode(timestamp: Timestamp, bytes: &[u8]) -> Result<Self> {
        let damaged = |problem| damaged(Self::name(timestamp), problem);
        let envelope: Envelope = serde_json::from_slice(bytes).or(Err(damaged("is unreadable")))?;
        STORED_FORMATS.check(envelope.format).map_err(Error::Format)?;
        let text = envelope.backup.get();
        if checksum(envelope.format, text) != envelope.sha256 {
            return Err(damaged("fails its checksum"));
        }
        let manifest: Self = serde_json::from_str(text).or(Err(damaged("is unreadable")))?;
        let belongs = manifest.timestamp == timestamp && manifest.base < Some(timestamp);
        belongs
            .then_some(Self { format: envelope.format, ..manifest })
            .ok_or(damaged("is another backup's"))
    }
}

#[test]
fn no_flipped_bit_in_a_manifest_goes_unnoticed() {
    let (timestamp, history) = (Timestamp(17), vec![Part::of("17/0".into(), 0, &[])]);
    let manifest = Manifest {
        format: STORED_FORMATS.newest,
        timestamp,
        cluster: Some("east".into()),
        began: Timestamp(3),
        gaps: Vec::new(),
        base: None,
        checksum: 5,
        last_write: Some(LastWrite { timestamp, key: "01".into() }),
        history,
        rows: Vec::new(),
        rows_since: timestamp,
        rows_continue: false,
        is_final: true,
        tokens: Some("0000".into()),
        sent_again: vec![timestamp],
    };
    let whole = manifest.encode();
    assert!(Manifest::decode(timestamp, &whole).is_ok());
    assert!(Manifest::decode(timestamp.next(), &whole).is_err());
    for bit in 0..whole.len() * 8 {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(Manifest::decode(timestamp, &bytes).is_err(), "bit {bit}");
    }
}
