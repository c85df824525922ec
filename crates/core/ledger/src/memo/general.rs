//! What a [general transaction](crate::user_keys) adds to the memo of its transfer, or has for a memo if it has none.
//!
//! ```text
//! transfer's memo, if any | fe | how many keys it wrote | fe | digest    a commit
//! 00 | fe | digest                                                       the claim of its id in a tenant's namespace
//! 01 | timestamp, big-endian                                             a fence on that id
//! ```

use tally_types::{Timestamp, Value};

use super::{END_OF_METADATA, TransferMemo};

/// Set in the number of keys if the transaction scanned, or read a key that it did not write.
const ONLY_READS: u16 = 1 << 15;

/// What a claim's memo has before the digest. It has no count of keys, which only the commit's own record may have.
const CLAIM: u8 = 0;

/// What a fence's memo has before the timestamp of the commit that has the common id.
const FENCE: u8 = 1;

/// The end of a commit's memo: a mark and a digest. They tell a repeated commit from another that has the same identity.
pub(crate) type Seal = [u8; 17];

/// How many users' keys a general transaction put or deleted. Each got a version at its timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct KeysWritten {
    pub count: u16,
    /// Whether it read others, which leaves no version.
    pub read_others: bool,
}

/// The memo of a commit, given that of its `transfer`, which is empty if it has none.
pub(crate) fn encode(transfer: &[u8], written: KeysWritten, digest: [u8; 16]) -> Value {
    let count = written.count | if written.read_others { ONLY_READS } else { 0 };
    let mark = [END_OF_METADATA];
    Value::concat(&[transfer, &mark, &count.to_le_bytes(), &mark, &digest])
}

/// The seal of a memo that is a commit's or a claim's.
pub(crate) fn seal(memo: &[u8]) -> Option<&Seal> {
    memo.last_chunk()
}

/// Whether `memo` ends as a commit's does. That of a plain transfer may, by chance.
pub(crate) fn looks_sealed(memo: &[u8]) -> bool {
    seal(memo).is_some_and(|seal| seal[0] == END_OF_METADATA)
}

/// What a commit's `memo` says that it wrote. `transfer` is what the memo of its transfer would be alone, if it has one.
pub(crate) fn keys_written(memo: &[u8], transfer: Option<&[u8]>) -> Option<KeysWritten> {
    let mut between = &memo[..memo.len().checked_sub(size_of::<Seal>())?];
    if let Some(transfer) = transfer {
        // Extras that were stored with padding are read without it.
        let after_extras = |memo| Some(TransferMemo::of(memo)?.split_extras().ok()?.1);
        between = after_extras(between)?.strip_prefix(after_extras(transfer)?)?;
    }
    let [_mark, low, high] = *between else { return None };
    let both = u16::from_le_bytes([low, high]);
    Some(KeysWritten { count: both & !ONLY_READS, read_others: both & ONLY_READS != 0 })
}

/// The memo of the claim that a commit with this seal makes.
pub(crate) fn claim(seal: &Seal) -> Value {
    Value::concat(&[&[CLAIM], seal])
}

/// Whether a memo under the id of a general transaction is a claim's.
pub(crate) fn is_claim(memo: &[u8]) -> bool {
    memo.len() == 1 + size_of::<Seal>()
}

/// The memo of a fence, whose rival committed at this timestamp.
pub(crate) fn fence(rival: Timestamp) -> Value {
    Value::concat(&[&[FENCE], &rival.0.to_be_bytes()])
}

/// The inverse of [`fence`].
pub(crate) fn rival_of_fence(memo: &[u8]) -> Option<Timestamp> {
    Some(Timestamp(u64::from_be_bytes(memo.strip_prefix(&[FENCE])?.try_into().ok()?)))
}
