//! What a write takes for granted about the books, and its rows cannot check.
//!
//! A capture quotes its hold, but a reservation does not name the hold's payees. A
//! change to an account quotes the account's currency, and must suit the account's terms. A reversal
//! quotes the amounts of its original. A period must have ended to be closed, and a date must have its day in the ledger's calendar.
//! None of these ever changes, so a server can look them up ahead
//! of the write, with nothing locked in between.

use tally_types::{DataRequest, Head, Request, Response, Timestamp, When};

use crate::{
    Account, Amendment, BusinessDate, Calendar, Day, HoldEnding, HoldTerms, Invalid, PeriodClosing,
    Placed, Status, Transfer, TransferKey, batch, imported, keys, memo::TransferMemo,
    pointer::Pointer, write::Write,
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
    /// A business date, and the local day that is stored with it.
    Date(Timestamp, Option<Day>),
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
                if !is_plain(&transaction.memo) || transaction.has_claims() =>
            {
                let records = batch::records(transaction).filter(|(_, memo)| !is_plain(memo));
                // A general transaction that has no transfer lies under an id of another kind.
                let records = records.filter(|(key, _)| keys::parse_record(key).is_some());
                let writes =
                    records.map(|(key, memo)| Write::of(key, memo).expect("it was admitted"));
                writes.flat_map(Self::of_write).flatten().map(Self).collect()
            }
            _ => Vec::new(),
        }
    }

    fn of_write(write: Write) -> [Option<Assumed>; 3] {
        let date = |it: &Transfer| it.stored_date().map(|(moment, day)| Assumed::Date(moment, day));
        let reversal = |it: Transfer| it.reverses().is_some().then_some(Assumed::Reversal(it));
        let of_hold = |terms: &HoldTerms, date| {
            let adjusted = terms.adjusted_at().map(|_| Assumed::OfTerms(terms.clone()));
            [adjusted, Some(Assumed::OfHold(terms.clone())), date]
        };
        let only = |assumed| [assumed, None, None];
        match write {
            Write::Transfer(transfer) => [date(&transfer), reversal(transfer), None],
            Write::Hold(hold) => only(reversal(hold.transfer().clone())),
            Write::Ending(ending) => {
                of_hold(ending.terms(), ending.transfer().as_ref().and_then(date))
            }
            Write::Adjustment(adjustment) => of_hold(adjustment.before(), None),
            Write::Amendment(amendment) => only(Some(Assumed::Amendment(amendment))),
            Write::Period(closing) => only(Some(Assumed::Period(closing))),
            Write::Pointer(pointer) => only(Some(Assumed::Pointer(pointer))),
            Write::Opening { .. } | Write::Claimed => only(None),
        }
    }

    /// Whether it rests on the books' calendar, which they must then have for good.
    pub fn needs_calendar(&self) -> bool {
        match &self.0 {
            Assumed::Amendment(amendment) => amendment.change().needs_calendar(),
            other => matches!(other, Assumed::Date(..) | Assumed::Period(_)),
        }
    }

    /// Whether the books' `calendar` alone bears it out.
    pub fn follows_from(&self, calendar: &Calendar) -> bool {
        let Assumed::Date(moment, day) = self.0 else { return false };
        calendar.place(BusinessDate::At(moment)) == Ok((moment, day))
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
            Assumed::Date(..) => Vec::new(),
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
    /// Only one that [needs](Self::needs_calendar) the `calendar` looks at it.
    pub fn check(&self, responses: Vec<Response>, calendar: &Calendar) -> Result<(), Invalid> {
        if self.follows_from(calendar)
            || responses.into_iter().any(|it| self.is_borne_out(it, calendar))
        {
            return Ok(());
        }
        let problem = match self.0 {
            Assumed::OfHold(_) => "quotes no hold that was placed",
            Assumed::OfTerms(_) => "quotes no adjustment that was made",
            Assumed::Pointer(_) => "points to no decline that has this account",
            Assumed::Date(..) => "has a date that was not placed in the books' calendar",
            Assumed::Period(_) => "closes a day that has not ended",
            Assumed::Amendment(_) => "does not suit the account",
            Assumed::Reversal(_) => "quotes no transfer that committed",
        };
        Err(Invalid::new("memo", problem))
    }

    fn is_borne_out(&self, response: Response, calendar: &Calendar) -> bool {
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
            Assumed::Period(closing) => closing.check_has_ended(&response, calendar).is_ok(),
            Assumed::Date(..) => false,
            Assumed::OfTerms(terms) => terms.as_read(response).as_ref() == Ok(terms),
            Assumed::Amendment(amendment) => {
                let Response::Row { head: Head { row: Some(row), .. }, .. } = response else {
                    return false;
                };
                // Only the account's terms matter, so it is read as if all its holds had expired.
                let account = Account::from_row(amendment.account(), &row, Timestamp::MAX);
                account.is_ok_and(|it| amendment.suits(&it, calendar))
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

#[inline]
fn is_plain(memo: &[u8]) -> bool {
    TransferMemo::of(memo).is_some_and(|memo| !memo.has_extras())
}

fn original_of(reversal: &Transfer) -> &TransferKey {
    reversal.reverses().expect("it is a reversal")
}
