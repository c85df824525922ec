//! The MVCC layout: which keys and values go in which RocksDB column family.
//!
//! Every version of a row is stored in `History` under its *position*: the row's key, and then the
//! timestamp inverted. A row's versions thus sort newest first, and a read at a timestamp is one
//! seek. The newest version, the row's *head*, is also stored in `Heads` under the plain key.

use serde::{Deserialize, Serialize};
use tally_storage::{Error, Result};
use tally_types::{
    Attempt, Head, Key, Outcome, Position, Record, Row, Span, Timestamp, Value, Version, wire,
};

/// The column families.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Family {
    /// Each row's newest state, by key. Audits read little else.
    Heads,
    /// Every version, by position.
    History,
    /// Every record, by key.
    Records,
    /// The positions of a few versions and records, from which spans are measured.
    Sample,
    /// Each range's state, by id.
    States,
    /// The engine's notes to itself.
    Notes,
}

impl Family {
    pub const ALL: [Self; 6] =
        [Self::Heads, Self::History, Self::Records, Self::Sample, Self::States, Self::Notes];
    /// Those that belong to spans.
    pub const DATA: [Self; 4] = [Self::Heads, Self::History, Self::Records, Self::Sample];

    pub fn name(self) -> &'static str {
        match self {
            Self::Heads => "heads",
            Self::History => "history",
            Self::Records => "records",
            Self::Sample => "sample",
            Self::States => "states",
            Self::Notes => rocksdb::DEFAULT_COLUMN_FAMILY_NAME,
        }
    }

    /// The stored keys that lie in `span`: from the first, up to but not including the second.
    pub fn bounds(self, span: &Span) -> [Vec<u8>; 2] {
        [&span.start, (&span.end).max(&span.start)].map(|bound| match self {
            Self::History | Self::Sample => position(&bound.key, bound.at),
            _ if bound.at == Timestamp::MAX => bound.key.to_vec(),
            _ => [&bound.key[..], &[0]].concat(),
        })
    }
}

/// Appends bytes that sort as the position does, even if one key is a prefix of another: the key
/// at seven bits a byte with the top bit set, a zero, and the timestamp inverted.
pub fn append_position(key: &[u8], at: Timestamp, out: &mut Vec<u8>) {
    let (mut pending, mut bits) = (0u32, 0);
    for &byte in key {
        (pending, bits) = (pending << 8 | u32::from(byte), bits + 8);
        while bits >= 7 {
            bits -= 7;
            out.push(0x80 | (pending >> bits) as u8);
        }
    }
    if bits > 0 {
        out.push(0x80 | (pending << (7 - bits)) as u8);
    }
    out.push(0);
    out.extend_from_slice(&(!at.0).to_be_bytes());
}

pub fn position(key: &[u8], at: Timestamp) -> Vec<u8> {
    let mut out = Vec::with_capacity(key.len() * 8 / 7 + 10);
    append_position(key, at, &mut out);
    out
}

/// The part of a stored position that stands for its key, and its timestamp.
pub fn split_position(stored: &[u8]) -> Result<(&[u8], Timestamp)> {
    let short = || Error::Corrupt("a stored position is too short".into());
    let (key, at) = stored.split_last_chunk().ok_or_else(short)?;
    Ok((key, Timestamp(!u64::from_be_bytes(*at))))
}

pub fn read_position(stored: &[u8]) -> Result<Position> {
    let (spread, at) = split_position(stored)?;
    let (mut key, mut pending, mut bits) = (Vec::with_capacity(spread.len()), 0u32, 0);
    for &byte in spread.iter().take_while(|byte| **byte != 0) {
        (pending, bits) = (pending << 7 | u32::from(byte & 0x7f), bits + 7);
        if bits >= 8 {
            bits -= 8;
            key.push((pending >> bits) as u8);
        }
    }
    Ok(Position { key: Key::new(&key), at })
}

/// Appends a version's value and returns how much of that is its row. The timestamp is in the
/// stored key, and a cause leaves out the start that it shares with the row's key.
pub fn append_version(key: &[u8], version: &Version, out: &mut Vec<u8>) -> usize {
    let start = out.len();
    wire::append(&version.head.row, out);
    let row_length = out.len() - start;
    let cause = version.cause.as_deref();
    let shared = cause.map(|id| id.iter().zip(key).take_while(|(a, b)| a == b).count());
    wire::append(&(version.delta, &version.tied, shared), out);
    out.extend_from_slice(&cause.unwrap_or_default()[shared.unwrap_or(0)..]);
    row_length
}

pub fn read_version(key: &[u8], written: Timestamp, mut value: &[u8]) -> Result<Version> {
    let (row, delta, tied, shared): (Option<Row>, i64, _, Option<usize>) = wire::take(&mut value)?;
    let cause = shared.map(|shared| match key.get(..shared) {
        Some(start) => Ok(Key::concat(&[start, value])),
        None => Err(Error::Corrupt("a version's cause does not fit its key".into())),
    });
    Ok(Version { head: Head { written, row }, delta, cause: cause.transpose()?, tied })
}

/// A head is its timestamp, and then its row just as the version has it.
pub fn append_head(written: Timestamp, row: &[u8], out: &mut Vec<u8>) {
    out.extend_from_slice(&written.0.to_le_bytes());
    out.extend_from_slice(row);
}

pub fn read_head(value: &[u8]) -> Result<Head> {
    let (written, row) = wire::decode(value)?;
    Ok(Head { written: Timestamp(u64::from_le_bytes(written)), row })
}

/// An attempt begins shortly before its timestamp, so only the gap is kept.
pub fn append_record(record: &Record, out: &mut Vec<u8>) {
    let gap = record.timestamp.0.wrapping_sub(record.attempt.began.0) as i64;
    out.extend_from_slice(&record.timestamp.0.to_le_bytes());
    out.extend_from_slice(&record.attempt.incarnation.to_le_bytes());
    wire::append(&(gap, &record.outcome, &record.memo), out);
}

pub fn read_record(value: &[u8]) -> Result<Record> {
    let (timestamp, incarnation, gap, outcome, memo): ([u8; 8], [u8; 4], i64, Outcome, Value) =
        wire::decode(value)?;
    let timestamp = u64::from_le_bytes(timestamp);
    let began = Timestamp(timestamp.wrapping_sub(gap as u64));
    let attempt = Attempt { began, incarnation: u32::from_le_bytes(incarnation) };
    Ok(Record { timestamp: Timestamp(timestamp), attempt, outcome, memo })
}

#[cfg(test)]
mod fuzz {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Small bytes are mostly valid tags and lengths, so they get further in.
        #[test]
        fn no_stored_bytes_panic_a_decoder(
            key in vec(any::<u8>(), 0..12),
            bytes in vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..40),
        ) {
            let _ = (read_position(&bytes), read_head(&bytes), read_record(&bytes));
            let _ = read_version(&key, Timestamp::ZERO, &bytes);
        }
    }
}
