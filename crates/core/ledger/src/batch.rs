//! Atomic batches: transfers that all commit at one timestamp, or are all declined.
//!
//! A batch is one transaction, under the id of its first transfer. It has one operation for each
//! account, with that account's legs in order, so a transfer can spend what an earlier one credits. It
//! *claims* the ids of the other transfers, and the [pointers](crate::pointer) of all. Each transfer thus ends with an ordinary record and ordinary
//! entries, and nothing that reads those needs to know of batches.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_types::{
    Action, DataRequest, Expect, Key, Op, Outcome, Record, Request, Response, Transaction, limits,
    wire,
};

use crate::{
    Calendar, Difference, Error, Invalid, MAX_ID_BYTES, MAX_LEGS, Receipt, Status, Tagged,
    Transfer, keys,
    memo::{self, Membership, TransferMemo},
    transfer::rows::{Part, by_row, join},
};

/// The most transfers in an atomic batch. Together they may have [`MAX_LEGS`] legs.
pub const MAX_BATCH_TRANSFERS: usize = 1000;
/// The most metadata that they may have together, in bytes.
pub const MAX_BATCH_METADATA_BYTES: usize = 512 << 10;

/// The most that a batch's transaction takes when it is encoded. No other transaction is as large.
pub const MAX_BATCH_TRANSACTION_BYTES: usize = {
    /// An id, a reference or a tag, with the rest of a key or of an operation.
    const TEXT: usize = MAX_ID_BYTES + 48;
    // A leg's entry, its tally, its allowance and its pointer each have an id, and the memo its numbers.
    let legs = MAX_LEGS * (4 * TEXT + 64);
    // A tag is in the memo and in a key, beside an id.
    let tags = MAX_LEGS * 3 * TEXT;
    // So is a reference. Besides, there are the transfer's own id, and its original's.
    let transfers = MAX_BATCH_TRANSFERS * (5 * TEXT + 64);
    legs + tags + transfers + MAX_BATCH_METADATA_BYTES
};
const _: () = assert!(MAX_BATCH_TRANSACTION_BYTES <= limits::MAX_REQUEST_BYTES);

/// Transfers that all commit or are all declined. It is idempotent, as a whole and in each transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AtomicBatch {
    transfers: Vec<Transfer>,
    digest: [u8; 16],
    transaction: Arc<Transaction>,
    /// Set if two of its transfers have one id, and share a debited account but not their payer, or if one
    /// is unfit to be new. Such a batch cannot run. It can only be the retry of one that is stored.
    obstacle: Option<Invalid>,
}

impl AtomicBatch {
    /// Checks that the transfers can go together, in this order.
    pub fn new(transfers: Vec<Transfer>) -> Result<Self, Invalid> {
        check(&transfers)?;
        first_at_fault(&transfers, Transfer::check_shares).map_or(Ok(()), Err)?;
        let ids: Vec<_> = transfers.iter().map(|it| keys::transfer(it.payer(), it.id())).collect();
        let digest = memo::digest(&identities(&transfers));
        let mut steps = vec![BTreeMap::new(); transfers.len()];
        let mut ops = Vec::new();
        for (parts, number) in by_row(&transfers).iter().zip(0..) {
            ops.push(join(parts, &ids)?);
            for (Part { place: (transfer, own), .. }, step) in parts.iter().zip(0..) {
                steps[*transfer].insert(*own, (number, step));
            }
        }
        ops.extend(tagging(&transfers, &ids));
        let memos = transfers.iter().zip(steps).zip(0..).map(|((it, steps), place)| {
            it.memo_in(Some(Membership { digest, place, steps: steps.into_values().collect() }))
        });
        let mut records = ids.iter().cloned().zip(memos);
        let (id, memo) = records.next().expect("it was checked");
        let claim =
            |(key, memo)| Op { key, expect: Expect::Anything, action: Action::ClaimId(memo) };
        ops.extend(records.map(claim));
        ops.extend(transfers.iter().flat_map(Transfer::claims));
        let transaction = Arc::new(Transaction { id, memo, ops, scanned: None });
        let obstacle = clash(&transfers).or_else(|| first_at_fault(&transfers, Transfer::fitness));
        Ok(Self { transfers, digest, transaction, obstacle })
    }

    /// The batch that `transaction` stands for, if its memos are to be believed.
    pub(crate) fn from_transaction(transaction: &Transaction) -> Result<Self, Invalid> {
        let read = |(key, memo): (&Key, _)| {
            let (_, id) = keys::parse_transfer(key).ok_or_else(memo::malformed)?;
            Transfer::from_memo(id, memo)
        };
        let batch = Self::new(records(transaction).map(read).collect::<Result<_, _>>()?)?;
        clash(&batch.transfers).map_or(Ok(batch), Err)
    }

    /// The same batch as it must be sent to books that have this `calendar`.
    pub fn placed_in(&self, calendar: &Calendar) -> Result<Cow<'_, Self>, Invalid> {
        let placed = self.transfers.iter().enumerate().map(|(place, transfer)| {
            transfer
                .placed_in(calendar)
                .map_err(|it| Invalid::new(format!("transfers[{place}].{}", it.field), it.problem))
        });
        let placed = placed.collect::<Result<Vec<_>, _>>()?;
        if placed.iter().all(|transfer| matches!(transfer, Cow::Borrowed(_))) {
            return Ok(Cow::Borrowed(self));
        }
        Self::new(placed.into_iter().map(Cow::into_owned).collect()).map(Cow::Owned)
    }

    /// Its transfers, in order.
    pub fn transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    /// The transaction that it stands for, whatever its metadata.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    /// The request that commits it.
    pub fn request(&self) -> Request {
        match self.obstacle {
            None => DataRequest::Commit(self.transaction.clone()).into(),
            Some(_) => DataRequest::Find(self.transaction.id.clone()).into(),
        }
    }

    /// Reads the answer to [`Self::request`]. `None` if the batch was declined. Each transfer's
    /// [outcome](Self::decline) must then be looked up. It is a conflict if any transfer has an
    /// outcome that is not this batch's.
    pub fn receipts(&self, response: Response) -> Result<Option<Vec<Receipt>>, Error> {
        let record = match (response, &self.obstacle) {
            (Response::Record(Some(record)), _) => record,
            (Response::Record(None), Some(obstacle)) => return Err(obstacle.clone().into()),
            (Response::IdTaken(_), _) => return Err(Error::IdConflict(Difference::Batch)),
            _ => return Err(Error::Unintelligible),
        };
        self.check_owns(&record)?;
        let (timestamp, status) = (record.timestamp, Status::Committed);
        let receipts = self.transfers.iter().map(|it| Receipt::new(it.payer(), timestamp, status));
        Ok((record.outcome == Outcome::Committed).then(|| receipts.collect()))
    }

    /// Reads the look-up of one of its transfers, once the batch is known to have an outcome.
    pub fn decline(&self, transfer: &Transfer, response: Response) -> Result<Receipt, Error> {
        match &response {
            Response::Record(Some(record)) => self.check_owns(record)?,
            Response::Record(None) => return Err(Error::IdConflict(Difference::Batch)),
            _ => return Err(Error::Unintelligible),
        }
        transfer.receipt(response)
    }

    fn check_owns(&self, record: &Record) -> Result<(), Error> {
        let memo = TransferMemo::of(&record.memo).ok_or(Error::IdConflict(Difference::Batch))?;
        let (extras, _) = memo.split_extras().or(Err(Error::Unintelligible))?;
        match extras.and_then(|it| it.batch) {
            Some(it) if it.digest == self.digest => Ok(()),
            _ => Err(Error::IdConflict(Difference::Batch)),
        }
    }
}

/// The key and the memo of a transaction's own record, and of each transfer that it claims.
pub(crate) fn records(transaction: &Transaction) -> impl Iterator<Item = (&Key, &[u8])> {
    let claims = transaction.ops.iter().filter_map(|op| {
        let memo = op.action.claimed_memo()?;
        TransferMemo::of(memo).map(|_| (&op.key, &memo[..]))
    });
    std::iter::once((&transaction.id, &transaction.memo[..])).chain(claims)
}

/// Whether these transfers, which were read from records, are all that their batches had.
pub(crate) fn are_whole(mut transfers: Vec<Transfer>) -> bool {
    let membership = |it: &Transfer| {
        let batch = it.extras.as_ref().and_then(|extras| extras.batch.as_ref());
        batch.map(|batch| (batch.digest, batch.place)).expect("it is one of a batch")
    };
    transfers.sort_by_key(membership);
    transfers
        .chunk_by(|a, b| membership(a).0 == membership(b).0)
        .all(|batch| membership(&batch[0]).0 == memo::digest(&identities(batch)))
}

fn check(transfers: &[Transfer]) -> Result<(), Invalid> {
    let total = |size: fn(&Transfer) -> usize| transfers.iter().map(size).sum::<usize>();
    let problem = if !(2..=MAX_BATCH_TRANSFERS).contains(&transfers.len()) {
        format!("there must be 2 to {MAX_BATCH_TRANSFERS}")
    } else if total(|it| it.legs().len()) > MAX_LEGS {
        format!("must have at most {MAX_LEGS} legs together")
    } else if total(|it| it.tags().len()) > MAX_LEGS {
        format!("must have at most {MAX_LEGS} tags together")
    } else if total(|it| it.metadata().len()) > MAX_BATCH_METADATA_BYTES {
        format!("must have at most {MAX_BATCH_METADATA_BYTES} bytes of metadata together")
    } else {
        let mut places = BTreeMap::new();
        let twice =
            (0..).zip(transfers).find(|(place, it)| places.insert(it.key(), *place).is_some());
        let Some((place, _)) = twice else { return Ok(()) };
        return Err(Invalid::new(format!("transfers[{place}].id"), "is in the batch twice"));
    };
    Err(Invalid::new("transfers", problem))
}

/// Blames the first transfer that fails a `check`.
fn first_at_fault(
    transfers: &[Transfer],
    check: fn(&Transfer) -> Result<(), Invalid>,
) -> Option<Invalid> {
    transfers.iter().enumerate().find_map(|(place, transfer)| {
        let Invalid { field, problem, .. } = check(transfer).err()?;
        Some(Invalid::new(format!("transfers[{place}].{field}"), problem))
    })
}

/// Blames the first transfer that debits an account under an id that an earlier one has taken there.
fn clash(transfers: &[Transfer]) -> Option<Invalid> {
    let mut taken = BTreeSet::new();
    transfers.iter().enumerate().find_map(|(place, transfer)| {
        let mut debits =
            transfer.debits().chunk_by(|a, b| a.account == b.account).map(|own| own[0]);
        let shared = debits.find(|leg| !taken.insert((leg.account, transfer.id())))?.account;
        let problem = format!("is in the batch twice, and both debit account {shared}");
        Some(Invalid::new(format!("transfers[{place}].id"), problem))
    })
}

fn identities(transfers: &[Transfer]) -> Vec<u8> {
    let identities = transfers
        .iter()
        .map(|it| (it.key(), memo::encode_plain(it.legs(), ""), it.reference(), it.reverses()));
    wire::encode(&identities.collect::<Vec<_>>())
}

/// One operation for each tag of these transfers, which have these `ids`.
fn tagging(transfers: &[Transfer], ids: &[Key]) -> Vec<Op> {
    let mut uses = BTreeMap::<_, Vec<_>>::new();
    for (transfer, id) in transfers.iter().zip(ids) {
        transfer.tags().iter().for_each(|tag| uses.entry(tag).or_default().push((1, id.clone())));
    }
    let ops = uses.into_iter().map(|(tag, additions)| Op {
        key: tag.key(Tagged::Transfers),
        expect: Expect::Anything,
        action: Action::AddEach(additions.into()),
    });
    ops.collect()
}

#[cfg(test)]
mod tests {
    use tally_types::{Attempt, Timestamp};

    use super::*;
    use crate::{AccountId, Leg, TransferId};

    #[test]
    fn a_batch_whose_ids_clash_never_runs_but_keeps_an_outcome_of_format_9() {
        let through = |pool| {
            let legs = [(pool, -1), (100, -1), (200, 2)];
            let legs = legs.map(|(account, amount)| Leg::new(AccountId(account), amount));
            Transfer::new(TransferId::new("a").unwrap(), legs).unwrap()
        };
        let batch = AtomicBatch::new(vec![through(3), through(4)]).unwrap();
        assert!(!batch.request().may_write());
        assert!(crate::admit(&DataRequest::Commit(batch.transaction.clone()).into()).is_err());
        assert!(matches!(batch.receipts(Response::Record(None)), Err(Error::Invalid(_))));

        let (timestamp, memo) = (Timestamp(9), batch.transaction.memo.clone());
        let stored =
            Record { timestamp, attempt: Attempt::OLDEST, outcome: Outcome::Committed, memo };
        let receipts = batch.receipts(Response::Record(Some(stored))).unwrap().unwrap();
        assert_eq!(Vec::from_iter(receipts.iter().map(|it| it.payer.0)), [3, 4]);
    }
}
