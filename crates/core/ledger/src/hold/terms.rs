//! A hold's *terms*: its amounts and its expiry, as it was placed or last adjusted.
//!
//! A hold that has been adjusted has a row with its terms. Every capture, void and adjustment quotes the
//! terms, and expects that row to be unchanged (optimistic concurrency control). One that has lost a race
//! with an adjustment therefore ends in a conflict, which leaves no record, and is worked out again.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tally_types::{
    Action, DataRequest, Expect, Key, Map, Op, Request, Reservation, Response, Timestamp, Value,
    When, wire,
};

use super::{Hold, Placed};
use crate::{
    Error, Invalid, Leg, Transfer,
    keys::{self, Allowance},
    memo::Adjusted,
    receipt::Blame,
};

/// A hold that was placed, as it stood at some moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HoldTerms {
    pub(crate) hold: Hold,
    pub(crate) since: Timestamp,
    pub(crate) adjusted: Option<Adjusted>,
    /// Set only in [the answer](super::Adjustment::answer_at) to an imported adjustment.
    pub(super) first_expiry: Option<Timestamp>,
}

/// The value of the row of a hold's terms. It is made before its own timestamp is known.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NewTerms {
    pub amounts: Vec<i64>,
    pub expiry: Expiry,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Expiry {
    At(Timestamp),
    After(Duration),
}

impl Placed {
    /// Its terms, before any adjustment.
    pub fn terms(&self) -> HoldTerms {
        let hold = Hold { first_expiry: None, ..self.hold.clone() };
        HoldTerms { hold, since: self.receipt.timestamp, adjusted: None, first_expiry: None }
    }
}

impl HoldTerms {
    /// Checks what a memo quotes.
    pub(crate) fn quoted(
        hold: Hold,
        since: Timestamp,
        adjusted: Option<Adjusted>,
    ) -> Result<Self, Invalid> {
        adjusted.as_ref().map_or(Ok(()), |it| hold.check_amounts(&it.amounts))?;
        Ok(Self { hold, since, adjusted, first_expiry: None })
    }

    /// The hold, as it was placed.
    pub fn hold(&self) -> &Hold {
        &self.hold
    }

    /// The hold's legs, with their present amounts. Those include whatever has been captured.
    pub fn legs(&self) -> Vec<Leg> {
        match &self.adjusted {
            Some(adjusted) => self.hold.with_amounts(&adjusted.amounts),
            None => self.hold.transfer.legs().to_vec(),
        }
    }

    /// The hold, with its [present legs](Self::legs).
    pub(crate) fn as_adjusted(&self) -> Hold {
        let mut hold = self.hold.clone();
        hold.transfer.legs = self.legs().into();
        hold
    }

    /// The first timestamp at which it has expired, unless it has ended or been adjusted by then.
    pub fn expires(&self) -> Timestamp {
        self.first_expiry.unwrap_or(self.deadline())
    }

    /// The expiry that its rows have.
    pub(super) fn deadline(&self) -> Timestamp {
        self.adjusted.as_ref().map_or(self.since + self.hold.lasts, |it| it.expires)
    }

    /// When it was last adjusted, if ever.
    pub fn adjusted_at(&self) -> Option<Timestamp> {
        Some(self.adjusted.as_ref()?.at)
    }

    /// The request that reads a hold's terms.
    pub fn request(payer: crate::AccountId, id: &crate::TransferId, when: When) -> Request {
        DataRequest::Read { key: keys::allowance(payer, id, Allowance::Terms), when }.into()
    }

    /// The same hold, with the terms in an answer to [`Self::request`].
    pub fn as_read(&self, response: Response) -> Result<Self, Error> {
        let Response::Row { head, .. } = response else { return Err(Error::Unintelligible) };
        let Some(row) = head.row else {
            return Ok(Self { adjusted: None, first_expiry: None, ..self.clone() });
        };
        Ok(self.revised(wire::decode(&row.value).or(Err(Error::Unintelligible))?, head.written))
    }

    pub(super) fn revised(&self, NewTerms { amounts, expiry }: NewTerms, at: Timestamp) -> Self {
        let expires = match expiry {
            Expiry::At(expires) => expires,
            Expiry::After(lasts) => at + lasts,
        };
        let adjusted = Some(Adjusted { at, amounts, expires });
        Self { adjusted, first_expiry: None, ..self.clone() }
    }

    pub(super) fn key_of(&self, row: Allowance) -> Key {
        keys::allowance(self.hold.transfer.payer(), self.hold.transfer.id(), row)
    }

    /// An operation on the row of the terms, which is a conflict unless they are still these.
    pub(super) fn unchanged(&self, action: Action) -> (Op, Blame) {
        let expect = Expect::Unchanged(self.adjusted_at().unwrap_or_default());
        (
            Op { key: self.key_of(Allowance::Terms), expect, action },
            self.hold.transfer.payer().into(),
        )
    }

    /// The operation that replaces these terms.
    pub(super) fn replaced_by(&self, new: &NewTerms) -> (Op, Blame) {
        self.unchanged(Action::Put { value: Value::new(&wire::encode(new)), minimum: 0 })
    }

    /// What is set aside for one of [its legs](Self::legs), in its account or in an allowance.
    pub(super) fn reservation(&self, leg: &Leg) -> Reservation {
        let (owner, amount) = (self.hold.owner(), leg.amount.unsigned_abs());
        Reservation { owner, since: self.since, until: self.deadline(), amount }
    }

    /// Counts `amount` as captured of a credit, which is refused if the captures would then exceed `leg`.
    pub(super) fn capturing(&self, leg: &Leg, amount: u64) -> Op {
        let action = Action::Spend {
            amount,
            allowance: leg.amount.unsigned_abs(),
            deadline: self.deadline(),
        };
        Op { key: self.key_of(Allowance::Captured(leg.account)), expect: Expect::Anything, action }
    }
}

impl Hold {
    /// Its legs, with these amounts in place of theirs.
    pub(super) fn with_amounts(&self, amounts: &[i64]) -> Vec<Leg> {
        let legs = self.transfer.legs().iter().zip(amounts);
        legs.map(|(leg, &amount)| Leg { amount, ..*leg }).collect()
    }

    /// Whether its reservations fail to bound each credit, which then has an allowance.
    pub(super) fn has_several_credits(&self) -> bool {
        self.transfer.legs().len() > self.transfer.debits().len() + 1
    }

    /// What `given` moves on each of the hold's legs. They must be a valid transfer's, on the hold's own
    /// accounts, and run the same way.
    pub(super) fn amounts_of(&self, given: &[Leg]) -> Result<Vec<i64>, Invalid> {
        let (held, debits) = (self.transfer.legs(), self.transfer.debits().len());
        let places: Map<_, usize> =
            held.iter().map(|leg| (leg.account, leg.currency)).zip(0..).collect();
        let mut amounts = vec![0; held.len()];
        for leg in Transfer::new(self.transfer.id().clone(), given.to_vec())?.netted()?.legs() {
            let invalid = |field, problem| Invalid::new(leg_field(given, leg, field), problem);
            let place = places.get(&(leg.account, leg.currency));
            let place = *place.ok_or_else(|| {
                invalid("", "is not among the hold's legs, by account and `currency`")
            })?;
            if leg.amount != 0 && (leg.amount < 0) != (place < debits) {
                return Err(invalid(".amount", "must run the same way as the hold's"));
            }
            amounts[place] = leg.amount;
        }
        Ok(amounts)
    }

    /// Checks that these are amounts that [`Self::amounts_of`] can give.
    pub(super) fn check_amounts(&self, amounts: &[i64]) -> Result<(), Invalid> {
        let is_same = match self.transfer.is_excerpt() {
            true => amounts.len() == self.transfer.legs().len(),
            false => self.amounts_of(&self.with_amounts(amounts))? == amounts,
        };
        if is_same { Ok(()) } else { Err(crate::memo::malformed()) }
    }
}

/// The path of the first of the `given` legs on the account of `leg`, and then `field`.
pub(super) fn leg_field(given: &[Leg], leg: &Leg, field: &str) -> String {
    let index = given.iter().position(|it| it.account == leg.account).unwrap_or_default();
    format!("legs[{index}]{field}")
}

#[cfg(test)]
mod tests {
    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<super::NewTerms>("hold-terms");
    }
}
