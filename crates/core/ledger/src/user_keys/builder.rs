//! A transaction's read set and write set, which the client buffers until it commits.

use std::collections::BTreeMap;

use crate::{Invalid, Transfer};
use tally_types::{Action, Expect, Op, ScannedSpans, Timestamp, Value};

use crate::user_keys::{
    Commit, KeyRange, MAX_KEYS, MAX_SCANS, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES, keys,
};

/// What a transaction has read and wants to write. A call that would exceed a limit fails, and
/// changes nothing.
#[derive(Clone, Debug, Default)]
pub struct TransactionBuilder {
    /// The timestamp of all its reads.
    pub snapshot: Option<Timestamp>,
    /// Money to move along with the writes. Its identity then stands in for the transaction's id.
    pub transfer: Option<Transfer>,
    accesses: BTreeMap<Vec<u8>, KeyAccess>,
    /// The scanned ranges, in order. Ranges that touch or overlap are joined.
    scans: Vec<KeyRange>,
    bytes: usize,
}

/// What is done with one key.
#[derive(Clone, Debug, Default)]
struct KeyAccess {
    read: bool,
    /// The new value, or `None` within to delete the key.
    write: Option<Option<Vec<u8>>>,
}

impl KeyAccess {
    fn bytes(&self, key: &[u8]) -> usize {
        key.len() + self.write.as_ref().and_then(Option::as_ref).map_or(0, Vec::len)
    }
}

impl TransactionBuilder {
    /// Notes that `key` was read at the snapshot, whether or not it had a value.
    pub fn read(&mut self, key: &[u8]) -> Result<(), Invalid> {
        let Some(access) = self.accesses.get_mut(key) else {
            return self.set(key, KeyAccess { read: true, write: None });
        };
        access.read = true;
        Ok(())
    }

    /// Notes that all of `range` was read at the snapshot.
    pub fn scanned(&mut self, range: KeyRange) -> Result<(), Invalid> {
        if range.span()?.is_none() {
            return Ok(());
        }
        let meets = |other: &KeyRange| other.reaches(&range.start) && range.reaches(&other.start);
        if self.scans.len() == MAX_SCANS && !self.scans.iter().any(meets) {
            return Err(Invalid::new("scans", format!("there can be at most {MAX_SCANS}")));
        }
        let mut whole = range.clone();
        for KeyRange { start, end } in self.scans.extract_if(.., |other| meets(other)) {
            whole.start = whole.start.min(start);
            whole.end = whole.end.zip(end).map(|(one, other)| one.max(other));
        }
        self.scans.insert(self.scans.partition_point(|other| other.start < whole.start), whole);
        Ok(())
    }

    /// Gives `key` a value, or with `None` deletes it.
    pub fn write(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), Invalid> {
        if value.is_some_and(|value| value.len() > MAX_VALUE_BYTES) {
            let problem = format!("must be at most {MAX_VALUE_BYTES} bytes long");
            return Err(Invalid::new("value", problem));
        }
        let read = self.accesses.get(key).is_some_and(|old| old.read);
        self.set(key, KeyAccess { read, write: Some(value.map(Vec::from)) })
    }

    fn set(&mut self, key: &[u8], new: KeyAccess) -> Result<(), Invalid> {
        keys::row(key)?;
        let old = self.accesses.get(key);
        let bytes = self.bytes - old.map_or(0, |old| old.bytes(key)) + new.bytes(key);
        if bytes > MAX_TRANSACTION_BYTES || (old.is_none() && self.accesses.len() == MAX_KEYS) {
            let problem =
                format!("can have at most {MAX_KEYS} keys and {MAX_TRANSACTION_BYTES} bytes");
            return Err(Invalid::new("transaction", problem));
        }
        self.bytes = bytes;
        self.accesses.insert(key.into(), new);
        Ok(())
    }

    /// What the transaction has written to `key`, if anything.
    pub fn written(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        self.accesses.get(key)?.write.as_ref().map(Option::as_deref)
    }

    /// The transaction's writes, in order of key.
    pub fn writes(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        let accesses = self.accesses.iter();
        accesses.filter_map(|(key, used)| Some((&key[..], used.write.as_ref()?.as_deref())))
    }

    /// The request to send, or `None` if the transaction changes nothing: reads at one timestamp
    /// need no commit. At most one commit with this `id` takes effect.
    pub fn finish(self, id: &[u8]) -> Result<Option<Commit>, Invalid> {
        if self.transfer.is_none() && self.writes().next().is_none() {
            return Ok(None);
        }
        let Self { snapshot, transfer, accesses, scans, .. } = self;
        let snapshot = || snapshot.ok_or_else(|| Invalid::new("snapshot", "must go with reads"));
        let mut ops = Vec::new();
        for (key, KeyAccess { read, write }) in accesses {
            // A key inside a scanned range counts as read, because its row detects a conflict
            // sooner than the second reading of the range does.
            let read = read || scans.iter().any(|range| range.contains(&key));
            let expect = if read { Expect::Unchanged(snapshot()?) } else { Expect::Anything };
            let action = match write {
                None => Action::Check,
                Some(None) => Action::Delete,
                Some(Some(value)) => Action::Put { value: Value::new(&value), minimum: 0 },
            };
            ops.push(Op { key: keys::prefixed(&key), expect, action });
        }
        let spans: Vec<_> = scans.iter().filter_map(|range| range.span().ok()?).collect();
        let scanned = match spans.is_empty() {
            true => None,
            false => Some(Box::new(ScannedSpans { at: snapshot()?, spans })),
        };
        Commit::new(id, transfer, ops, scanned).map(Some)
    }
}
