//! A transaction that is ready to be sent, and how it can end.

use std::sync::Arc;

use crate::{Error, Invalid, Receipt, Status, Transfer, metadata};
use tally_types::{
    Action, DataRequest, Expect, Head, Op, Outcome, Record, Request, Response, ScannedSpans,
    Timestamp, Transaction, Value, When, wire,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{memo, pointer, user_keys::keys};

/// A record's memo ends with a mark and a digest, which tell a repeated commit from another that
/// has the same identity. The mark is never part of a transfer's metadata, which comes before it.
/// From stored format 9 on, another mark and the [number of keys written](keys_written) lie between.
pub(crate) const DIGEST_SUFFIX_BYTES: usize = 17;
/// Set in that number if the transaction scanned, or read a key that it did not write.
const ONLY_READS: u16 = 1 << 15;

/// A finished transaction. It is idempotent: it can be sent any number of times, and takes effect
/// at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Commit {
    transaction: Arc<Transaction>,
    transfer: Option<Box<Transfer>>,
}

/// How a commit ended. Sending it again would change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The whole transaction took effect, at this timestamp.
    Committed(Timestamp),
    /// Nothing took effect, because something that the transaction read has changed. Its identity
    /// can be used again.
    Conflict,
    /// Nothing took effect, because the transaction's transfer is declined for good.
    Declined(Receipt),
    /// Nothing took effect, because something else with the same identity committed at this
    /// timestamp: the same transfer with other writes or with none, or another transaction with
    /// this id.
    Duplicate(Timestamp),
}

impl Commit {
    pub(crate) fn new(
        id: &[u8],
        transfer: Option<Transfer>,
        ops: Vec<Op>,
        scanned: Option<Box<ScannedSpans>>,
    ) -> Result<Self, Invalid> {
        let mut transaction = match transfer.as_ref().map(Transfer::transaction) {
            Some(transaction) => transaction,
            None => {
                let (memo, ops) = Default::default();
                Transaction { id: keys::record(id)?, memo, ops, scanned: None }
            }
        };
        if !ops.is_empty() || scanned.is_some() {
            let digest = memo::digest(&wire::encode(&(&ops, &scanned)));
            let mark = [crate::END_OF_METADATA];
            let writes = ops.iter().filter(|op| op.action != Action::Check).count();
            let only_reads = if writes < ops.len() || scanned.is_some() { ONLY_READS } else { 0 };
            let count = u16::try_from(writes).expect("the builder bounds it") | only_reads;
            let count = count.to_le_bytes();
            transaction.memo = Value::concat(&[&transaction.memo, &mark, &count, &mark, &digest]);
        }
        // After the legs, so that a refusal's number is that of its leg. Claims stay last.
        let first_claim = transaction.ops.partition_point(|op| !op.action.is_claim());
        transaction.ops.splice(first_claim..first_claim, ops);
        transaction.scanned = scanned;
        Ok(Self { transaction: Arc::new(transaction), transfer: transfer.map(Box::new) })
    }

    /// The transfer that it includes, if any.
    pub fn transfer(&self) -> Option<&Transfer> {
        self.transfer.as_deref()
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        metadata::request(self.transaction.clone(), self.metadata())
    }

    fn metadata(&self) -> &str {
        self.transfer.as_ref().map_or("", |transfer| transfer.metadata())
    }

    fn user_ops(&self) -> impl Iterator<Item = &Op> {
        self.transaction.ops.iter().filter(|op| keys::parse_row(&op.key).is_some())
    }

    /// Whether a record of stored format 6 has its digest. Another transaction can be crafted to
    /// share that.
    fn has_old_digest(&self, record: &Record) -> bool {
        let Transaction { id, scanned, .. } = &*self.transaction;
        let ops = Vec::from_iter(self.user_ops());
        let digest = xxh3_128(&wire::encode(&(ops, scanned))).to_le_bytes();
        let rest = record.memo.strip_suffix(&digest);
        rest.is_some_and(|it| it.ends_with(&[memo::OLD_END_OF_METADATA]))
            && may_have_written(id, record)
    }

    /// Reads the answer to [`Self::request`]. After [`Error::Unverifiable`], the
    /// [evidence](Self::evidence) may still tell.
    pub fn ending(&self, response: Response) -> Result<Ending, Error> {
        metadata::refuse_if_new(&response, self.metadata())?;
        let record = &match (response, &self.transfer) {
            (Response::Conflict, _) => return Ok(Ending::Conflict),
            (response, Some(transfer)) => pointer::own_record(transfer.payer(), response)?,
            (Response::Record(Some(record)), None) => record,
            _ => return Err(Error::Unintelligible),
        };
        let response = Response::Record(Some(record.clone()));
        let own = &self.transaction;
        let is_own = !is_general(own)
            || record.memo.ends_with(&own.memo[own.memo.len() - DIGEST_SUFFIX_BYTES..]);
        let ending = if is_own {
            Ok(Ending::Committed(record.timestamp))
        } else if self.has_old_digest(record) {
            Err(Error::Unverifiable(record.timestamp))
        } else {
            Ok(Ending::Duplicate(record.timestamp))
        };
        match &self.transfer {
            Some(transfer) => transfer.receipt(response).and_then(|receipt| match receipt.status {
                Status::Committed => ending,
                _ => Ok(Ending::Declined(receipt)),
            }),
            None if record.outcome == Outcome::Committed => ending,
            None => Err(Error::Unintelligible),
        }
    }

    /// A read of each of its keys, for [`Self::verify`].
    pub fn evidence(&self) -> Vec<DataRequest> {
        let read = |op: &Op| DataRequest::Read { key: op.key.clone(), when: When::Now };
        self.user_ops().map(read).collect()
    }

    /// Tells whether it is the transaction that committed at `at`, from the answers to
    /// [`Self::evidence`], in order.
    ///
    /// A restore keeps only each key's last version. So this proves a write only until its key is
    /// written again, and never that what was read was still true at `at`.
    pub fn verify(&self, at: Timestamp, heads: &[Head]) -> Result<Ending, Error> {
        let ops = Vec::from_iter(self.user_ops());
        let mut is_proved = heads.len() == ops.len() && self.transaction.scanned.is_none();
        for (op, head) in ops.into_iter().zip(heads) {
            let is_same = match (&op.action, &head.row) {
                (Action::Put { value, .. }, Some(row)) => *value == row.value,
                (Action::Delete, None) => true,
                _ => false,
            };
            if head.written == at && !is_same {
                return Ok(Ending::Duplicate(at));
            }
            is_proved &= head.written == at && op.expect == Expect::Anything;
        }
        if is_proved { Ok(Ending::Committed(at)) } else { Err(Error::Unverifiable(at)) }
    }
}

/// Whether this is the record of a general transaction that committed. No other kind writes to users'
/// keys.
pub fn may_have_written(key: &[u8], record: &Record) -> bool {
    keys_written(key, record).is_some()
}

/// How many users' keys a general transaction put or deleted. Each got a version at its timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeysWritten {
    /// With whether it read others, which leaves no version.
    Counted { count: u16, read_others: bool },
    /// Its record is older than stored format 9.
    Unknown,
}

/// `None` unless this is the record of a general transaction that committed.
pub(crate) fn keys_written(key: &[u8], record: &Record) -> Option<KeysWritten> {
    let (rest, suffix) = record.memo.split_at(record.memo.len().checked_sub(DIGEST_SUFFIX_BYTES)?);
    if record.outcome != Outcome::Committed || !memo::ends_metadata(&suffix[0]) {
        return None;
    }
    // The same byte can lie there by chance. Only the mark has a transfer's whole memo before it.
    let between = match crate::keys::parse_transfer(key) {
        Some((_, id)) => rest.strip_prefix(&*Transfer::from_memo(id, &record.memo).ok()?.memo())?,
        None if key.first() == Some(&keys::RECORD_PREFIX) => rest,
        None => return None,
    };
    Some(match *between {
        [_mark, low, high] => {
            let both = u16::from_le_bytes([low, high]);
            KeysWritten::Counted { count: both & !ONLY_READS, read_others: both & ONLY_READS != 0 }
        }
        _ => KeysWritten::Unknown,
    })
}

/// Whether a transaction touches users' keys, and not only the ledger's. Only claims come after
/// users' rows.
pub(crate) fn is_general(transaction: &Transaction) -> bool {
    let last = transaction.ops.iter().rfind(|op| !op.action.is_claim());
    transaction.scanned.is_some() || last.is_some_and(|op| keys::parse_row(&op.key).is_some())
}
