//! What a write takes for granted about the books, and its rows cannot check.
//!
//! A capture quotes its hold, but a reservation does not name the hold's payees. A
//! change to an account quotes the account's currency, and must suit the account's terms. A reversal
//! quotes the amounts of its original. A period must have ended to be closed. None of these ever changes, so a server can look them up ahead
//! of the write, with nothing locked in between.

use tally_types::{DataRequest, Head, Request, Response, Timestamp, When};

use crate::{
    Account, Amendment, HoldEnding, HoldTerms, Invalid, PeriodClosing, Placed, Status, Transfer,
    TransferKey, batch, imported, keys, memo::TransferMemo, pointer::Pointer, write::Write,
};

/// What must be looked up before a write from a client that is not trusted may run.
#[derive(Debug)]
pub struct Premise(Assumed);

#[derive(Debug)]
enum Assumed {
    /// A capture, a void or an adjustment.
    OfHold(HoldTerms),
    /// The same, of a hold that has been adjusted.
    OfTerms(HoldTerms),
    Amendment(Amendment),
    Reversal(Transfer),
    Period(PeriodClosing),
    Pointer(Pointer),
}

impl Premise {
    /// The premises of a request which [`admit`](crate::admit()) has passed. Plain transfers and holds
    /// have none.
    #[inline]
    pub fn of(request: &Request) -> Vec<Self> {
        match request {
            Request::Data(DataRequest::Commit(transaction))
                if imported::has_other_ops(transaction) =>
            {
                imported::ordinary(transaction).as_ref().map(Self::of).unwrap_or_default()
            }
            Request::Data(DataRequest::Commit(transaction))
                if TransferMemo::of(&transaction.memo).is_none_or(TransferMemo::has_extras) =>
            {
                batch::records(transaction)
                    .filter_map(|(key, memo)| Self::of_record(key, memo))
                    .flat_map(|premise| [premise.of_terms(), Some(premise)])
                    .flatten()
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    fn of_terms(&self) -> Option<Self> {
        let Assumed::OfHold(terms) = &self.0 else { return None };
        terms.adjusted_at().map(|_| Self(Assumed::OfTerms(terms.clone())))
    }

    fn of_record(key: &[u8], memo: &[u8]) -> Option<Self> {
        // A general transaction that has no transfer lies under an id of another kind.
        keys::parse_record(key)?;
        let reversal = |it: Transfer| it.reverses().is_some().then_some(Assumed::Reversal(it));
        Some(Self(match Write::of(key, memo).expect("it was admitted") {
            Write::Transfer(transfer) => reversal(transfer)?,
            Write::Hold(hold) => reversal(hold.transfer().clone())?,
            Write::Ending(ending) => Assumed::OfHold(ending.terms().clone()),
            Write::Adjustment(adjustment) => Assumed::OfHold(adjustment.before().clone()),
            Write::Amendment(amendment) => Assumed::Amendment(amendment),
            Write::Period(closing) => Assumed::Period(closing),
            Write::Pointer(pointer) => Assumed::Pointer(pointer),
            Write::Opening { .. } | Write::Claimed => return None,
        }))
    }

    /// The requests that look up the hold, the account or the original. An original that was an
    /// unnamed capture lies under a key of its own.
    pub fn requests(&self) -> Vec<Request> {
        match &self.0 {
            Assumed::OfHold(terms) => {
                let held = terms.hold().transfer();
                vec![Transfer::find_request(held.payer(), held.id())]
            }
            Assumed::OfTerms(terms) => {
                let (held, at) = (terms.hold().transfer(), terms.adjusted_at().unwrap_or_default());
                vec![HoldTerms::request(held.payer(), held.id(), When::At(at))]
            }
            Assumed::Pointer(pointer) => vec![pointer.find_target()],
            Assumed::Period(_) => vec![PeriodClosing::clock_request()],
            Assumed::Amendment(amendment) => vec![Account::request(amendment.account(), When::Now)],
            Assumed::Reversal(reversal) => {
                let TransferKey { payer, id } = original_of(reversal);
                vec![Transfer::find_request(*payer, id), HoldEnding::find_capture(*payer, id)]
            }
        }
    }

    /// Checks the premise against the answers to [`Self::requests`], of which one must bear it out.
    pub fn check(&self, responses: Vec<Response>) -> Result<(), Invalid> {
        if responses.into_iter().any(|response| self.is_borne_out(response)) {
            return Ok(());
        }
        let problem = match self.0 {
            Assumed::OfHold(_) => "quotes no hold that was placed",
            Assumed::OfTerms(_) => "quotes no adjustment that was made",
            Assumed::Pointer(_) => "points to no decline that has this account",
            Assumed::Period(_) => "closes a day that has not ended",
            Assumed::Amendment(_) => "does not suit the account",
            Assumed::Reversal(_) => "quotes no transfer that committed",
        };
        Err(Invalid::new("memo", problem))
    }

    fn is_borne_out(&self, response: Response) -> bool {
        match &self.0 {
            Assumed::OfHold(terms) => {
                let placed = Placed::found(terms.hold().transfer().id(), response).ok().flatten();
                let held = placed.filter(|placed| placed.receipt.status == Status::Committed);
                held.is_some_and(|it| {
                    it.terms().hold == terms.hold && it.receipt.timestamp == terms.since
                })
            }
            Assumed::Pointer(pointer) => {
                matches!(response, Response::Record(Some(it)) if pointer.is_of_decline(&it))
            }
            Assumed::Period(closing) => closing.check_has_ended(&response).is_ok(),
            Assumed::OfTerms(terms) => terms.as_read(response).as_ref() == Ok(terms),
            Assumed::Amendment(amendment) => {
                let Response::Row { head: Head { row: Some(row), .. }, .. } = response else {
                    return false;
                };
                // Only the account's terms matter, so it is read as if all its holds had expired.
                let account = Account::from_row(amendment.account(), &row, Timestamp::MAX);
                account.is_ok_and(|it| amendment.suits(&it))
            }
            Assumed::Reversal(reversal) => {
                let found = Transfer::found(&original_of(reversal).id, response).ok().flatten();
                let found = found.filter(|(_, receipt)| receipt.status == Status::Committed);
                found
                    .is_some_and(|(it, _)| reversal.clone().reversing(&it).as_ref() == Ok(reversal))
            }
        }
    }
}

fn original_of(reversal: &Transfer) -> &TransferKey {
    reversal.reverses().expect("it is a reversal")
}
