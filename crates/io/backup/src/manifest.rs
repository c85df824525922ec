//! What a backup is made of, and how that is checked.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tally_types::{Gap, Item, STORED_FORMATS, Timestamp, wire};

use crate::{Error, Result, archived::Archived};

#[derive(Debug, Serialize, Deserialize)]
pub struct Manifest {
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
    /// The versions and records since `base`.
    pub history: Vec<Part>,
    /// The rows that lose their old versions: each as it was at `rows_since`, and its versions from
    /// then on. These replace the base's.
    pub rows: Vec<Part>,
    /// The first moment at which it has those rows, or [`Self::NO_ROWS`].
    pub rows_since: Timestamp,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Part {
    pub name: String,
    pub items: u64,
    pub bytes: u64,
    sha256: String,
    /// Set if it lies in the cluster's archive, and not among the backups.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archived: Option<Archived>,
}

/// The part of a manifest that no format will change.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Envelope {
    format: u8,
    sha256: String,
    backup: Box<RawValue>,
}

fn sha256(bytes: &[u8]) -> String {
    hex::encode(ring::digest::digest(&ring::digest::SHA256, bytes))
}

/// A manifest's checksum, which covers the format's number too.
fn checksum(format: u8, text: &str) -> String {
    sha256(format!("{format}{text}").as_bytes())
}

pub fn damaged(file: impl ToString, problem: &'static str) -> Error {
    Error::Damaged { file: file.to_string(), problem }
}

impl Manifest {
    /// The `rows_since` of a backup that was taken too long after its moment to have those rows.
    pub const NO_ROWS: Timestamp = Timestamp::MAX;

    /// Whether a restore of it would load nothing.
    pub fn is_empty(&self) -> bool {
        self.checksum == 0 && self.history.is_empty() && self.rows.is_empty()
    }

    pub fn name(timestamp: Timestamp) -> String {
        format!("{timestamp}/manifest.json")
    }

    /// Tells a chain of layers from any other.
    pub fn chain_id(layers: &[Self]) -> u64 {
        let bytes: Vec<_> = layers.iter().flat_map(Self::encode).collect();
        u64::from_str_radix(&sha256(&bytes)[..16], 16).expect("it is hexadecimal")
    }

    pub fn encode(&self) -> Vec<u8> {
        let backup = serde_json::value::to_raw_value(self).expect("it has no maps");
        let sha256 = checksum(STORED_FORMATS.writes, backup.get());
        serde_json::to_vec(&Envelope { format: STORED_FORMATS.writes, sha256, backup })
            .expect("nor this")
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
        belongs.then_some(manifest).ok_or(damaged("is another backup's"))
    }
}

impl Part {
    pub fn encode(name: String, items: &[Item]) -> (Self, Vec<u8>) {
        let bytes = lz4_flex::compress_prepend_size(&wire::encode(&items));
        (Self::of(name, items, &bytes), bytes)
    }

    /// The part for a file that has these bytes, and in them these items.
    pub fn of(name: String, items: &[Item], bytes: &[u8]) -> Self {
        let (items, sha256) = (items.len() as u64, sha256(bytes));
        Self { name, items, bytes: bytes.len() as u64, sha256, archived: None }
    }

    /// How many items some parts have, how many of those are archived, and the size of the rest.
    pub fn totals<'a>(parts: impl Iterator<Item = &'a Self>) -> (u64, u64, u64) {
        parts.fold((0, 0, 0), |(items, archived, bytes), part| match part.archived {
            Some(_) => (items + part.items, archived + part.items, bytes),
            None => (items + part.items, archived, bytes + part.bytes),
        })
    }

    pub fn decode(&self, bytes: &Bytes) -> Result<Vec<Item>> {
        if sha256(bytes) != self.sha256 {
            return Err(damaged(&self.name, "fails its checksum"));
        }
        if let Some(archived) = &self.archived {
            return archived.items(&self.name, bytes.clone());
        }
        let plain = lz4_flex::decompress_size_prepended(bytes).ok();
        let items = plain.and_then(|plain| wire::decode(&plain).ok());
        items.ok_or_else(|| damaged(&self.name, "is unreadable"))
    }
}

#[test]
fn no_flipped_bit_in_a_manifest_goes_unnoticed() {
    let (timestamp, history) = (Timestamp(17), vec![Part::encode("17/0".into(), &[]).0]);
    let manifest = Manifest {
        timestamp,
        cluster: Some("east".into()),
        began: Timestamp(3),
        gaps: Vec::new(),
        base: None,
        checksum: 5,
        history,
        rows: Vec::new(),
        rows_since: timestamp,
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
