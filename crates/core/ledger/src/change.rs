//! Changes to an account: freezing, closing, its limits and its metadata.
//!
//! Each change is a transaction with an id and a record, which makes it idempotent. A plain write
//! would do the same work, but a delayed duplicate of a freeze could then undo the unfreeze that
//! followed it.

use std::sync::Arc;

use tally_types::{
    Action, Authority, DataRequest, Days, Denial, Expect, Limits, Op, Outcome, Refusal, Request,
    Response, Restraint, Restriction, Transaction, Value, When,
};

use crate::{
    Account, AccountId, AsOf, Calendar, Change, Currency, Difference, Error, Invalid, Receipt,
    State, Status, Transfer, TransferId, check_metadata,
    keys::{self, Step},
    memo::{self, Memo},
    metadata, receipt, retry, row_value,
};

/// A change to one account, made at most once for each id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    account: AccountId,
    currency: Currency,
    id: TransferId,
    change: Change,
    /// When the account's days end, if the change gives it a daily limit.
    days: Option<Arc<Days>>,
}

impl Amendment {
    /// Checks that `change` suits the account, of which only what never changes is used. A daily limit goes by days in UTC.
    pub fn new(account: &Account, id: TransferId, change: Change) -> Result<Self, Invalid> {
        Self::in_calendar(account, id, change, &Calendar::default())
    }

    /// The same, in books that have this `calendar`. That matters only if the change [needs it](Change::needs_calendar).
    pub fn in_calendar(
        account: &Account,
        id: TransferId,
        change: Change,
        calendar: &Calendar,
    ) -> Result<Self, Invalid> {
        if account.allow_negative && matches!(change, Change::CreditLimit(_)) {
            return Err(Invalid::new("credit_limit", "cannot go with `allow_negative`"));
        }
        let days = change.needs_calendar().then(|| calendar.days().into());
        Self { account: account.id, currency: account.currency, id, change, days }.checked()
    }

    /// The account that it changes.
    pub fn account(&self) -> AccountId {
        self.account
    }

    /// Its id, which is unique among the changes to its account.
    pub fn id(&self) -> &TransferId {
        &self.id
    }

    /// What it does.
    pub fn change(&self) -> &Change {
        &self.change
    }

    /// Whether it is what [`Self::in_calendar`] makes for `account`.
    pub(crate) fn suits(&self, account: &Account, calendar: &Calendar) -> bool {
        Self::in_calendar(account, self.id.clone(), self.change.clone(), calendar).as_ref()
            == Ok(self)
    }

    fn checked(self) -> Result<Self, Invalid> {
        match &self.change {
            change if change.needs_calendar() != self.days.is_some() => Err(memo::malformed()),
            Change::Limits(limits) => check_limits(limits).map(|()| self),
            Change::CreditLimit(..0) => Err(Invalid::new("credit_limit", "must not be negative")),
            Change::Metadata(text) => check_metadata(text).map(|()| self),
            Change::CloseInto(to) => self.sweep_into(*to).map(|_| self),
            _ => Ok(self),
        }
    }

    fn sweep_into(&self, to: AccountId) -> Result<Transfer, Invalid> {
        Transfer::closing(self.id.clone(), self.account, to, self.currency)
    }

    /// The transfer that makes it, if it closes the account with a sweep.
    fn sweep(&self) -> Option<Transfer> {
        let Change::CloseInto(to) = self.change else { return None };
        Some(self.sweep_into(to).expect("it was checked"))
    }

    /// Reads what its memo says. The account and the id are in the record's key.
    pub(crate) fn read(
        account: AccountId,
        id: TransferId,
        currency: &str,
        change: Change,
        days: Option<Arc<Days>>,
    ) -> Result<Self, Invalid> {
        Self { account, currency: currency.parse()?, id, change, days }.checked()
    }

    /// The row's value after the change and before it, if the change is one of state.
    fn states(&self) -> Option<[Value; 2]> {
        let states = match self.change {
            Change::Freeze => [State::Frozen, State::Open],
            Change::Unfreeze => [State::Open, State::Frozen],
            Change::Close => [State::Closed, State::Open],
            Change::CreditLimit(_)
            | Change::Metadata(_)
            | Change::CloseInto(_)
            | Change::Limits(_) => return None,
        };
        Some(states.map(|state| row_value(self.currency, state)))
    }

    /// The transaction that it stands for, whatever its metadata.
    pub fn transaction(&self) -> Transaction {
        if let Some(sweep) = self.sweep() {
            return sweep.transaction();
        }
        let on_account = |expect, action| Op { key: keys::account(self.account), expect, action };
        let unclosed = Expect::OtherThan(row_value(self.currency, State::Closed));
        let restrict =
            |change| Action::Restrict(Restriction { change, by: None, imported: None }.into());
        let ops = match (&self.change, self.states()) {
            // To repeat a freeze may raise its guard.
            (Change::Freeze, Some(states)) => {
                let freeze = restrict(Restraint::Freeze(states[0].clone()));
                vec![on_account(Expect::Either(states.into()), freeze)]
            }
            (Change::Unfreeze, Some([value, old])) => {
                vec![on_account(Expect::Value(old), restrict(Restraint::Unfreeze(value)))]
            }
            (_, Some([value, old])) => {
                vec![on_account(Expect::Value(old), Action::Relabel { value, if_empty: true })]
            }
            (Change::Limits(limits), _) => {
                vec![on_account(unclosed, restrict(Restraint::Limits(*limits, self.days.clone())))]
            }
            (Change::CreditLimit(limit), _) => vec![on_account(unclosed, Action::Limit(-limit))],
            (Change::Metadata(text), _) => {
                let action = Action::Put { value: Value::new(text.as_bytes()), minimum: 0 };
                let put =
                    Op { key: keys::metadata(self.account), expect: Expect::Anything, action };
                vec![on_account(unclosed, Action::Check), put]
            }
            (_, None) => unreachable!("the others change the state"),
        };
        let memo = Memo::Change {
            currency: self.currency.to_string(),
            change: self.change.clone(),
            days: self.days.clone(),
        };
        Transaction {
            id: keys::step(self.account, &self.id, Step::Change),
            memo: memo.encode(),
            ops,
            scanned: None,
        }
    }

    /// The request that makes it.
    pub fn request(&self) -> Request {
        retry::request(Arc::new(self.transaction()), metadata::check(self.new_metadata()))
    }

    pub(crate) fn new_metadata(&self) -> &str {
        if let Change::Metadata(text) = &self.change { text } else { "" }
    }

    /// Reads the answer to [`Self::request`]. To find the account in the state wanted is success. It is
    /// forbidden if it would lift what a higher caller has set.
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        if let Some(sweep) = self.sweep() {
            return self.receipt_of_sweep(&sweep, response);
        }
        if matches!(response, Response::Conflict | Response::Stopped { .. }) {
            return Err(Error::Denied(Denial::Forbidden));
        }
        retry::refuse_if_new(&response, || metadata::check(self.new_metadata()))?;
        let record = receipt::record(response)?.ok_or(Error::Unintelligible)?;
        let Ok(Memo::Change { currency, change, days }) = Memo::parse(&record.memo) else {
            return Err(Error::Unintelligible);
        };
        let first = Self::read(self.account, self.id.clone(), &currency, change, days);
        match (&record.outcome, self.states()) {
            _ if first.or(Err(Error::Unintelligible))? != *self => {
                Err(Error::IdConflict(Difference::Change))
            }
            (Outcome::Refused { why: Refusal::Mismatch { value, .. }, .. }, Some([wanted, _]))
                if *value == wanted =>
            {
                Ok(Receipt::new(self.account, record.timestamp, Status::Committed))
            }
            _ => {
                Receipt::from_record(&record, self.account, std::iter::repeat(self.account.into()))
            }
        }
    }

    fn receipt_of_sweep(&self, sweep: &Transfer, response: Response) -> Result<Receipt, Error> {
        if let Response::IdTaken(_) = response {
            return Err(Error::IdConflict(Difference::Change));
        }
        let receipt = sweep.receipt(response)?;
        if sweep.is_needless_closing(&receipt) {
            return Ok(Receipt { status: Status::Committed, swept: Some(0), ..receipt });
        }
        Ok(receipt)
    }
}

impl Change {
    /// Whether it rests on the books' calendar, as a daily limit does.
    pub fn needs_calendar(&self) -> bool {
        matches!(self, Self::Limits(Limits { daily_debits: Some(_), .. }))
    }

    /// Whether it may lift what another caller has set, and so can be forbidden to this one.
    pub fn may_lift(&self) -> bool {
        matches!(self, Self::Unfreeze | Self::Limits(_))
    }
}

/// Checks an account's new limits.
pub fn check_limits(limits: &Limits) -> Result<(), Invalid> {
    let Limits { min_balance, max_balance, block_debits: _, daily_debits } = *limits;
    let amounts = [
        ("min_balance", min_balance),
        ("max_balance", max_balance),
        ("daily_debits", daily_debits),
    ];
    if let Some((field, _)) =
        amounts.into_iter().find(|(_, amount)| amount.is_some_and(|it| it < 0))
    {
        return Err(Invalid::new(field, "must not be negative"));
    }
    if min_balance.zip(max_balance).is_some_and(|(least, most)| most < least) {
        return Err(Invalid::new("max_balance", "must not be below `min_balance`"));
    }
    Ok(())
}

/// Says who asks for a transaction, if that freezes an account, unfreezes it or sets its limits. Only a server knows.
pub fn authorize(transaction: &mut Transaction, caller: Authority) {
    if let Some(Op { action: Action::Restrict(restriction), .. }) = transaction.ops.first_mut() {
        restriction.by = Some(caller);
    }
}

/// The request that reads an account's metadata.
pub fn metadata_request(account: AccountId, when: When) -> Request {
    DataRequest::Read { key: keys::metadata(account), when }.into()
}

/// Reads the answer to [`metadata_request`]: empty if there was none.
pub fn metadata_from_response(response: Response) -> Result<AsOf<String>, Error> {
    let Response::Row { at, head } = response else { return Err(Error::Unintelligible) };
    let text = head.row.map(|row| row.value.to_vec()).unwrap_or_default();
    Ok(AsOf { timestamp: at, value: String::from_utf8(text).or(Err(Error::Unintelligible))? })
}
