//! Raising, lowering, extending and shortening holds.

use std::time::Duration;

use futures::future::try_join;
use tally_ledger::{
    AccountId, Adjustment, Error, HoldTerms, Invalid, Leg, MAX_CAPTURES, Receipt, Status,
    TransferId, imported::ImportedLife,
};

use crate::{
    Client, Cluster,
    doubt::{begin_call, is_conflict},
    holds::{standing, terms_now},
    moments::CheckedWhen,
};

/// The first and only outcome of an adjustment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Adjusted {
    /// Whether it committed, and when.
    pub receipt: Receipt,
    /// If it did, the terms that it left, whatever has become of the hold since.
    pub terms: Option<HoldTerms>,
}

impl<C: Cluster> Client<C> {
    /// Gives the `hold` of `account` new `legs`, or has it last this long from now on, or both. It does so once for
    /// each `id`. The legs include whatever has been captured, and an increase is judged as a debit. If it is declined, the
    /// hold stays as it was.
    pub async fn adjust(
        &self,
        hold: (AccountId, &TransferId),
        id: &TransferId,
        legs: Option<&[Leg]>,
        lasts: Option<Duration>,
    ) -> Result<Adjusted, Error> {
        adjust_by(self, hold, |terms| terms.adjust(id.clone(), legs, lasts)).await
    }

    /// The same for [the adjustment](Adjustment::imported) that only an admin's import makes.
    pub async fn import_adjustment(
        &self,
        hold: (AccountId, &TransferId),
        id: &TransferId,
        (legs, lasts): (Option<&[Leg]>, Option<Duration>),
        life: ImportedLife,
    ) -> Result<Adjusted, Error> {
        adjust_by(self, hold, |terms| terms.adjust(id.clone(), legs, lasts)?.imported(life)).await
    }
}

async fn adjust_by<C: Cluster>(
    client: &Client<C>,
    (account, hold): (AccountId, &TransferId),
    adjustment: impl FnOnce(HoldTerms) -> Result<Adjustment, Invalid>,
) -> Result<Adjusted, Error> {
    let placed = match client.held(account, hold).await? {
        Ok(placed) => placed,
        Err(receipt) => return Ok(Adjusted { receipt, terms: None }),
    };
    let asked = adjustment(placed.terms())?;
    let captures =
        client.named_captures(placed.receipt.payer, hold, CheckedWhen::NOW, MAX_CAPTURES);
    let (terms, captures) = try_join(terms_now(client, &placed), captures).await?;
    let call = begin_call(client);
    call.conclude(send_adjustment(&call, &asked, asked.after(terms, &captures)).await)
}

async fn send_adjustment<C: Cluster>(
    client: &Client<C>,
    asked: &Adjustment,
    mut adjustment: Adjustment,
) -> Result<Adjusted, Error> {
    let hold = asked.before().hold().transfer().id();
    let mut response = client.call(adjustment.request()).await?;
    // Each conflict means that a capture or another adjustment has committed.
    for _ in 0..=MAX_CAPTURES {
        if !is_conflict(&response) {
            let (first, mut receipt) = adjustment.receipt(response)?;
            client.explain(hold, &mut receipt).await.map_err(Error::after_decline)?;
            let terms =
                (receipt.status == Status::Committed).then(|| first.answer_at(receipt.timestamp));
            return Ok(Adjusted { receipt, terms });
        }
        let (terms, captures) = standing(client, adjustment.before()).await?;
        adjustment = asked.after(terms, &captures);
        response = client.call(adjustment.request()).await?;
    }
    Err(Error::OutcomeUnknown)
}
