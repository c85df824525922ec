//! Changes to an account: freezing, closing, its credit limit and its metadata.
//!
//! Each change is a transaction with an id and a record, which makes it idempotent. A plain write
//! would do the same work, but a delayed duplicate of a freeze could then undo the unfreeze that
//! followed it.

use std::sync::Arc;

use tally_types::{
    Action, DataRequest, Expect, Op, Outcome, Refusal, Request, Response, Transaction, Value, When,
};

use crate::{
    Account, AccountId, AsOf, Change, Currency, Difference, Error, Invalid, Receipt, State, Status,
    Transfer, TransferId, check_metadata,
    keys::{self, Step},
    memo::Memo,
    metadata, receipt, retry, row_value,
};

/// A change to one account, made at most once for each id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Amendment {
    account: AccountId,
    currency: Currency,
    id: TransferId,
    change: Change,
}

impl Amendment {
    /// Checks that `change` suits the account, of which only what never changes is used.
    pub fn new(account: &Account, id: TransferId, change: Change) -> Result<Self, Invalid> {
        if account.allow_negative && matches!(change, Change::CreditLimit(_)) {
            return Err(Invalid::new("credit_limit", "cannot go with `allow_negative`"));
        }
        Self { account: account.id, currency: account.currency, id, change }.checked()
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

    /// Whether it is what [`Self::new`] makes for `account`.
    pub(crate) fn suits(&self, account: &Account) -> bool {
        Self::new(account, self.id.clone(), self.change.clone()).as_ref() == Ok(self)
    }

    fn checked(self) -> Result<Self, Invalid> {
        match &self.change {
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
    ) -> Result<Self, Invalid> {
        Self { account, currency: currency.parse()?, id, change }.checked()
    }

    /// The row's value after the change and before it, if the change is one of state.
    fn states(&self) -> Option<[Value; 2]> {
        let states = match self.change {
            Change::Freeze => [State::Frozen, State::Open],
            Change::Unfreeze => [State::Open, State::Frozen],
            Change::Close => [State::Closed, State::Open],
            Change::CreditLimit(_) | Change::Metadata(_) | Change::CloseInto(_) => return None,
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
        let ops = match (&self.change, self.states()) {
            (change, Some([value, old])) => {
                let if_empty = *change == Change::Close;
                vec![on_account(Expect::Value(old), Action::Relabel { value, if_empty })]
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
        let memo =
            Memo::Change { currency: self.currency.to_string(), change: self.change.clone() };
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

    /// Reads the answer to [`Self::request`]. To find the account in the state wanted is success.
    pub fn receipt(&self, response: Response) -> Result<Receipt, Error> {
        if let Some(sweep) = self.sweep() {
            return self.receipt_of_sweep(&sweep, response);
        }
        retry::refuse_if_new(&response, || metadata::check(self.new_metadata()))?;
        let record = receipt::record(response)?.ok_or(Error::Unintelligible)?;
        let Ok(Memo::Change { currency, change }) = Memo::parse(&record.memo) else {
            return Err(Error::Unintelligible);
        };
        let first = Self::read(self.account, self.id.clone(), &currency, change);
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
