//! Takes what is an outsider's out of the records that lie under a tenant's own accounts.
//!
//! | A record of | Becomes |
//! |---|---|
//! | A commit that has a leg outside | Its excerpt |
//! | Such a decline, for one of the tenant's accounts | Its excerpt, with the same account and reason |
//! | Such a decline, for an outsider's | A pointer to itself, so the id is in use, but a look-up finds nothing |
//! | Any other decline that was for a row of another's, as in a batch or under a pointer | The same, less that row's refusal |
//!
//! It needs only the answer, since a node's reply does not repeat its request. Redacting twice changes nothing.

use tally_types::{CommittedBody, Outcome, Record, Refusal, Response, Scanned, Value};

use super::Cut;
use crate::{
    AccountId, Change, Reason, Tenant, Transfer, TransferId,
    memo::{AdjustmentMemo, EndingMemo, HoldMemo, Memo, TransferMemo, TransferParts},
    receipt::Blame,
    write::Write,
};

/// A decline that names no operation.
const UNEXPLAINED: Outcome = Outcome::Refused { op: u32::MAX, why: Refusal::Absent };

impl Tenant {
    /// Leaves only what the tenant may know of the records in an answer.
    pub fn redact_records(self, response: &mut Response) {
        match response {
            Response::Record(Some(record)) => self.redact_record(record),
            Response::Scanned { result: Scanned::Records(records), .. } => {
                records.iter_mut().for_each(|(_, record)| self.redact_record(record));
            }
            Response::Scanned { result: Scanned::Commits(commits), .. } => {
                for commit in commits {
                    if let CommittedBody::Memo(memo) = &mut commit.body {
                        self.redact_commit(memo);
                    }
                }
            }
            _ => {}
        }
    }

    fn redact_commit(self, memo: &mut Value) {
        if self.payer_if_shared(memo).is_some() {
            // What cannot be cut is shown as malformed.
            *memo = self.excerpt_under(&any_id(memo), memo).unwrap_or_default();
        }
    }

    fn redact_record(self, record: &mut Record) {
        let Outcome::Refused { op, why } = record.outcome.clone() else {
            return self.redact_commit(&mut record.memo);
        };
        let shared = self.payer_if_shared(&record.memo);
        let write = read(&record.memo);
        let blame = write.as_ref().and_then(|write| blame_of(write, op, &why));
        // The row of a reference has the key of whatever took it.
        let is_taken = blame.is_some_and(|it| it.shortfall == Reason::ReferenceTaken);
        let why = if is_taken { Refusal::Absent } else { why };
        if let Some(payer) = shared {
            let shown = self.excerpt_of_decline(record, blame, &why);
            let hidden = || (Memo::Pointer { payer, is_backfilled: false }.encode(), UNEXPLAINED);
            (record.memo, record.outcome) = shown.unwrap_or_else(hidden);
            return;
        }
        let may_be_anothers = match Memo::parse(&record.memo) {
            Ok(Memo::Pointer { .. }) => true,
            Ok(Memo::Transfer(_)) => write.is_some() && blame.is_none(),
            Ok(Memo::Change { change, .. }) => {
                matches!(change, Change::CloseInto(to) if !self.has(to))
            }
            Ok(Memo::Hold(_) | Memo::Ending(..) | Memo::Adjustment(..))
            | Ok(Memo::Opening(_) | Memo::Period(_))
            | Err(_) => false,
        };
        record.outcome = if may_be_anothers { UNEXPLAINED } else { Outcome::Refused { op, why } };
    }

    /// The memo and the outcome to show of a decline that has a leg outside, unless it is about an outsider's account.
    /// One that has no `blame` was declined with its batch.
    fn excerpt_of_decline(
        self,
        record: &Record,
        blame: Option<Blame>,
        why: &Refusal,
    ) -> Option<(Value, Outcome)> {
        let id = any_id(&record.memo);
        let refusal = |memo: &[u8], blame| {
            let op = blames(&read(memo)?).iter().position(|it| *it == blame)? as u32;
            Some((op, Outcome::Refused { op, why: why.step().1.clone() }))
        };
        if TransferMemo::of(&record.memo).is_none() {
            let memo = self.excerpt_under(&id, &record.memo)?;
            return refusal(&memo, blame?).map(|(_, outcome)| (memo, outcome));
        }
        // A look-up knows which amount a declined sweep shows.
        let (whole, _) = Transfer::found(&id, Response::Record(Some(record.clone()))).ok()??;
        let mut cut = Cut::of(self, &whole)?;
        let Some(blame) = blame else { return Some((cut.memo(), UNEXPLAINED)) };
        let (op, outcome) = refusal(&cut.memo(), blame)?;
        if let Some(batch) = &mut cut.extras.batch {
            batch.steps = (0..=op).map(|op| (op, 0)).collect();
        }
        Some((cut.memo(), outcome))
    }

    /// The payer, if a memo has the leg of an outsider.
    fn payer_if_shared(self, memo: &[u8]) -> Option<AccountId> {
        let payer = |memo: TransferMemo| match memo.parts().ok()? {
            TransferParts::Whole { legs, .. } => {
                legs.iter().any(|leg| !self.has(leg.account)).then(|| legs[0].account)
            }
            TransferParts::Excerpt { .. } => None,
        };
        match Memo::parse(memo).ok()? {
            Memo::Transfer(memo) => payer(memo),
            Memo::Hold(HoldMemo { transfer, .. })
            | Memo::Ending(EndingMemo { transfer, .. }, ..)
            | Memo::Adjustment(AdjustmentMemo { transfer, .. }, _) => {
                payer(TransferMemo::of(&transfer)?)
            }
            Memo::Change { .. } | Memo::Opening(_) | Memo::Period(_) | Memo::Pointer { .. } => None,
        }
    }
}

/// An id that the record with this memo could have. Only a capture's matters, which must not be its hold's.
fn any_id(memo: &[u8]) -> TransferId {
    let [one, other] = ["a", "b"].map(|id| TransferId::new(id).expect("it is short"));
    match Memo::parse(memo) {
        Ok(Memo::Ending(EndingMemo { hold: Some(hold), .. }, ..)) if hold == one => other,
        _ => one,
    }
}

/// What a memo stands for, under any key.
fn read(memo: &[u8]) -> Option<Write> {
    Write::under(AccountId(0), any_id(memo), memo).ok()
}

/// What the refusal of an operation says about a write that has legs. `None` if it is about another of its batch.
fn blame_of(write: &Write, op: u32, why: &Refusal) -> Option<Blame> {
    let mut own = op as usize;
    if let Write::Transfer(transfer) = write
        && let Some(batch) = transfer.extras.as_ref().and_then(|it| it.batch.as_ref())
    {
        own = batch.own_op(op, why)?;
    }
    blames(write).get(own).copied()
}

/// Those of a write's operations, in order, if it has legs.
fn blames(write: &Write) -> Vec<Blame> {
    let ops = match write {
        Write::Transfer(transfer) => return transfer.op_blames(),
        Write::Hold(hold) => return hold.transfer().op_blames(),
        Write::Ending(ending) => ending.ops(),
        Write::Adjustment(adjustment) => adjustment.ops(),
        Write::Amendment(_)
        | Write::Opening { .. }
        | Write::Period(_)
        | Write::Pointer(_)
        | Write::Claimed => Vec::new(),
    };
    ops.into_iter().map(|(_, blame)| blame).collect()
}
