//! What a write takes for granted about the books, and its rows cannot check.
//!
//! A capture quotes its hold, but a reservation does not name the hold's payees. A
//! change to an account quotes the account's currency, and must suit the account's terms. A reversal
//! quotes the amounts of its original. A period must have ended to be closed. None of these ever changes, so a server can look them up ahead
//! of the write, with nothing locked in between.

use tally_types::{DataRequest, Head, Request, Response, Timestamp, When};

use crate::{
    Account, Adjustment, Amendment, HoldEnding, HoldTerms, Invalid, PeriodClosing, Placed, Status,
    Transfer, TransferKey, batch, imported, keys,
    memo::{self, Special},
    pointer::backfill::Pointer,
};

/// What must be looked up before a write from a client that is not trusted may run.
#[derive(Debug)]
pub struct Premise(Write);

#[derive(Debug)]
enum Write {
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
                if memo::is_special(&transaction.memo) || memo::has_extras(&transaction.memo) =>
            {
                batch::records(transaction)
                    .filter_map(|(key, memo)| Self::of_memo(key, memo))
                    .flat_map(|premise| [premise.of_terms(), Some(premise)])
                    .flatten()
                    .collect()
            }
            _ => Vec::new(),
        }
    }

    fn of_terms(&self) -> Option<Self> {
        let Write::OfHold(terms) = &self.0 else { return None };
        terms.adjusted_at().map(|_| Self(Write::OfTerms(terms.clone())))
    }

    fn of_memo(key: &[u8], memo: &[u8]) -> Option<Self> {
        const ADMITTED: &str = "it was admitted";
        let (account, id, _) = keys::parse_record(key)?;
        Some(Self(match Special::decode(memo) {
            Some(Special::Opening(_)) => return None,
            Some(Special::Pointer { .. }) => Write::Pointer(Pointer::of(key, memo)?),
            Some(Special::Hold { transfer, .. } | Special::ImportedHold { transfer, .. }) => {
                return Self::of_memo(key, &transfer);
            }
            Some(it @ (Special::Ending(_) | Special::EndingWith(..))) => {
                Write::OfHold(HoldEnding::of(id, it).expect(ADMITTED).terms().clone())
            }
            Some(Special::Period(through)) => Write::Period(PeriodClosing { id, through }),
            Some(it @ (Special::Adjustment(_) | Special::ImportedAdjustment { .. })) => {
                Write::OfHold(Adjustment::of(it).expect(ADMITTED).before().clone())
            }
            Some(Special::Change { .. }) => {
                Write::Amendment(Amendment::from_memo(account, id, memo).expect(ADMITTED))
            }
            None => {
                let transfer = Transfer::from_memo(id, memo).expect(ADMITTED);
                transfer.reverses()?;
                Write::Reversal(transfer)
            }
        }))
    }

    /// The requests that look up the hold, the account or the original. An original that was an
    /// unnamed capture lies under a key of its own.
    pub fn requests(&self) -> Vec<Request> {
        match &self.0 {
            Write::OfHold(terms) => {
                let held = terms.hold().transfer();
                vec![Transfer::find_request(held.payer(), held.id())]
            }
            Write::OfTerms(terms) => {
                let (held, at) = (terms.hold().transfer(), terms.adjusted_at().unwrap_or_default());
                vec![HoldTerms::request(held.payer(), held.id(), When::At(at))]
            }
            Write::Pointer(pointer) => vec![pointer.find_target()],
            Write::Period(_) => vec![PeriodClosing::clock_request()],
            Write::Amendment(amendment) => vec![Account::request(amendment.account(), When::Now)],
            Write::Reversal(reversal) => {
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
            Write::OfHold(_) => "quotes no hold that was placed",
            Write::OfTerms(_) => "quotes no adjustment that was made",
            Write::Pointer(_) => "points to no decline that has this account",
            Write::Period(_) => "closes a day that has not ended",
            Write::Amendment(_) => "does not suit the account",
            Write::Reversal(_) => "quotes no transfer that committed",
        };
        Err(Invalid::new("memo", problem))
    }

    fn is_borne_out(&self, response: Response) -> bool {
        match &self.0 {
            Write::OfHold(terms) => {
                let placed = Placed::found(terms.hold().transfer().id(), response).ok().flatten();
                let held = placed.filter(|placed| placed.receipt.status == Status::Committed);
                held.is_some_and(|it| {
                    it.terms().hold == terms.hold && it.receipt.timestamp == terms.since
                })
            }
            Write::Pointer(pointer) => {
                matches!(response, Response::Record(Some(it)) if pointer.is_of_decline(&it))
            }
            Write::Period(closing) => closing.check_has_ended(&response).is_ok(),
            Write::OfTerms(terms) => terms.as_read(response).as_ref() == Ok(terms),
            Write::Amendment(amendment) => {
                let Response::Row { head: Head { row: Some(row), .. }, .. } = response else {
                    return false;
                };
                // Only the account's terms matter, so it is read as if all its holds had expired.
                let account = Account::from_row(amendment.account(), &row, Timestamp::MAX);
                account.is_ok_and(|it| amendment.suits(&it))
            }
            Write::Reversal(reversal) => {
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
