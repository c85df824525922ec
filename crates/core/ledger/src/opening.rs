//! Opening an account together with its name, its credit limit and its metadata.
//!
//! A [`NewAccount`] is one lone write. Anything more takes several rows, and so a transaction, in which
//! neither the account's row nor the name's may exist yet. Those two conditions are what makes it
//! idempotent, and not its id, which is a nonce. A client whose opening is refused reads what is there,
//! and [compares](AccountSpec::check_repeats) that with what it wanted.

use tally_types::{
    Action, DataRequest, Expect, Head, Op, Outcome, Refusal, Request, Response, Timestamp,
    Transaction, Value, wire,
};

use crate::{
    Account, AccountId, AccountName, Currency, Difference, Error, Invalid, NameEntry, NewAccount,
    OpeningTerms, State, TransferId, check_metadata,
    keys::{self, Step},
    memo::{Memo, OpeningMemo},
    metadata, row_value,
};

/// All that an account can be opened with. It needs an id or a name, and may have both.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccountSpec {
    /// If there is none, a free one is [picked](crate::Candidates).
    pub id: Option<AccountId>,
    /// Unique, and for good.
    pub name: Option<AccountName>,
    /// Its currency, for good.
    pub currency: Currency,
    /// Whether its balance may fall below zero without limit.
    pub allow_negative: bool,
    /// Its first credit limit, which is zero by default. If a retry gives one, it must be the same.
    pub credit_limit: Option<i64>,
    /// Its first metadata. A retry with other metadata changes nothing.
    pub metadata: String,
}

impl AccountSpec {
    /// An account with this name, in the default currency, that cannot be overdrawn.
    pub fn named(name: AccountName) -> Self {
        Self { name: Some(name), ..Self::default() }
    }

    /// Checks the rules.
    pub fn check(&self) -> Result<(), Invalid> {
        if self.id.is_none() && self.name.is_none() {
            return Err(Invalid::new("id", "is required, unless there is a `name`"));
        }
        check_terms(self.allow_negative, self.credit_limit.unwrap_or(0), &self.metadata)?;
        metadata::check(&self.metadata)
    }

    /// The opening of such an account under `id`, with its name in this [namespace](keys::name).
    pub fn opening(&self, id: AccountId, namespace: Option<AccountId>) -> Opening {
        Opening {
            id,
            currency: self.currency,
            allow_negative: self.allow_negative,
            name: self.name.clone(),
            namespace,
            credit_limit: self.credit_limit.unwrap_or(0),
            metadata: self.metadata.clone(),
        }
    }

    /// The lone write that opens such an account, if one can.
    pub fn as_plain(&self) -> Option<NewAccount> {
        let Self { id, currency, allow_negative, .. } = *self;
        let is_plain =
            self.name.is_none() && self.credit_limit.unwrap_or(0) == 0 && self.metadata.is_empty();
        is_plain.then_some(NewAccount { id: id?, currency, allow_negative })
    }

    /// Checks that it asks for the `account` that has its name or its id. `namespace` is its sender's.
    pub fn check_repeats(
        &self,
        account: &Account,
        terms: &OpeningTerms,
        namespace: Option<AccountId>,
    ) -> Result<(), Error> {
        let difference = if self.id.is_some_and(|id| id != account.id) {
            Difference::NameTaken(account.id)
        } else if self.name != terms.name {
            Difference::Name
        } else if ![None, namespace].contains(&terms.namespace) {
            Difference::NameTaken(account.id)
        } else if self.currency != account.currency {
            Difference::Currency
        } else if self.allow_negative != account.allow_negative {
            Difference::AllowNegative
        } else if self.credit_limit.is_some_and(|limit| limit != terms.credit_limit) {
            Difference::CreditLimit
        } else {
            return Ok(());
        };
        Err(Error::IdConflict(difference))
    }
}

fn check_terms(allow_negative: bool, credit_limit: i64, metadata: &str) -> Result<(), Invalid> {
    if credit_limit < 0 {
        return Err(Invalid::new("credit_limit", "must not be negative"));
    }
    if credit_limit > 0 && allow_negative {
        return Err(Invalid::new("credit_limit", "cannot go with `allow_negative`"));
    }
    check_metadata(metadata)
}

impl OpeningTerms {
    /// Reads the row at [`keys::terms`]. An account that has the default terms has no such row.
    pub fn from_head(head: &Head) -> Result<Self, Error> {
        let Some(row) = &head.row else { return Ok(Self::default()) };
        wire::decode(&row.value).or(Err(Error::Unintelligible))
    }

    /// Reads only the name from the value of that row, and copies nothing.
    pub fn name_in(value: &[u8]) -> Result<Option<&str>, Error> {
        Ok(postcard::take_from_bytes(value).or(Err(Error::Unintelligible))?.0)
    }
}

/// The opening of one account, whose id has been settled.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opening {
    /// Its id.
    pub id: AccountId,
    /// Its currency.
    pub currency: Currency,
    /// Whether its balance may fall below zero without limit.
    pub allow_negative: bool,
    /// Its name.
    pub name: Option<AccountName>,
    /// The [namespace](keys::name) of its name.
    pub namespace: Option<AccountId>,
    /// Its first credit limit.
    pub credit_limit: i64,
    /// Its first metadata; empty if it has none.
    pub metadata: String,
}

impl From<NewAccount> for Opening {
    fn from(NewAccount { id, currency, allow_negative }: NewAccount) -> Self {
        AccountSpec { currency, allow_negative, ..AccountSpec::default() }.opening(id, None)
    }
}

impl Opening {
    pub(crate) fn read(id: AccountId, memo: OpeningMemo) -> Result<Self, Invalid> {
        let OpeningMemo { currency, allow_negative, terms, metadata } = memo;
        let OpeningTerms { name, namespace, credit_limit } = terms;
        check_terms(allow_negative, credit_limit, &metadata)?;
        let currency = currency.parse()?;
        Ok(Self { id, currency, allow_negative, name, namespace, credit_limit, metadata })
    }

    /// The opening that a transaction or a record with this id and memo stands for, if any.
    #[inline]
    pub fn of(key: &[u8], memo: &[u8]) -> Option<Self> {
        let Memo::Opening(memo) = Memo::parse(memo).ok()? else { return None };
        let (account, _, Some(Step::Open)) = keys::parse_record(key)? else { return None };
        Self::read(account, memo).ok()
    }

    /// The transaction that it stands for.
    pub(crate) fn transaction(&self, nonce: &TransferId) -> Transaction {
        let create = |key, value, minimum| Op {
            key,
            expect: Expect::Absent,
            action: Action::Put { value, minimum },
        };
        let minimum = if self.allow_negative { i64::MIN } else { -self.credit_limit };
        let namespace = self.namespace.filter(|_| self.name.is_some());
        let terms =
            OpeningTerms { name: self.name.clone(), namespace, credit_limit: self.credit_limit };
        let mut ops =
            vec![create(keys::account(self.id), row_value(self.currency, State::Open), minimum)];
        if let Some(name) = &self.name {
            let key = keys::name(name.as_str(), self.namespace);
            ops.push(create(key, NameEntry::value_of(self.id), 0));
        }
        if terms != OpeningTerms::default() {
            ops.push(create(keys::terms(self.id), Value::new(&wire::encode(&terms)), 0));
        }
        if !self.metadata.is_empty() {
            ops.push(create(keys::metadata(self.id), Value::new(self.metadata.as_bytes()), 0));
        }
        let memo = Memo::Opening(OpeningMemo {
            currency: self.currency.to_string(),
            allow_negative: self.allow_negative,
            terms,
            metadata: self.metadata.clone(),
        });
        let id = keys::step(self.id, nonce, Step::Open);
        Transaction { id, memo: memo.encode(), ops, scanned: None }
    }

    /// The request that makes it. The `nonce` is a number that nobody else will draw.
    pub fn request(&self, nonce: u64) -> Request {
        let nonce = TransferId::new(&format!("{nonce:016x}")).expect("it has 16 bytes");
        DataRequest::Commit(self.transaction(&nonce).into()).into()
    }

    /// The account that has the name, if that is why the opening got this answer.
    pub fn namesake(response: &Response) -> Option<AccountId> {
        let Response::Record(Some(record)) = response else { return None };
        // The name's operation follows the account's.
        let Outcome::Refused { op: 1, why: Refusal::Mismatch { value, .. } } = &record.outcome
        else {
            return None;
        };
        Some(AccountId(u64::from_be_bytes(value[..].try_into().ok()?)))
    }

    /// Reads the answer to [`Self::request`]: `None` if the id or the name was taken.
    pub fn created_at(response: Response) -> Result<Option<Timestamp>, Error> {
        let Response::Record(Some(record)) = response else { return Err(Error::Unintelligible) };
        Ok((record.outcome == Outcome::Committed).then_some(record.timestamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::actions::Operation;

    #[test]
    fn specimens() {
        tally_specimens::newly_stored::<OpeningTerms>("opening-terms");
    }

    #[test]
    fn a_client_cannot_change_or_leave_out_any_row_of_an_opening() {
        let named = AccountSpec::named("alice".parse().unwrap());
        let spec = AccountSpec { credit_limit: Some(5), metadata: "{}".into(), ..named };
        let honest = spec.opening(AccountId(7), None).transaction(&TransferId::new("n").unwrap());
        let commit = |it: &Transaction| DataRequest::Commit(it.clone().into()).into();
        assert_eq!(crate::admit(&commit(&honest)), Ok(()));
        assert!(Operation::of(&commit(&honest)).unwrap().needs_treasurer());

        for place in 0..honest.ops.len() {
            let (mut shorter, mut blind) = (honest.clone(), honest.clone());
            shorter.ops.remove(place);
            blind.ops[place].expect = Expect::Anything;
            assert!(crate::admit(&commit(&shorter)).is_err());
            assert!(crate::admit(&commit(&blind)).is_err());
        }
        // Under a transfer's id it would be left out of the action log.
        let id = keys::transfer(AccountId(7), &TransferId::new("n").unwrap());
        assert!(crate::admit(&commit(&Transaction { id, ..honest })).is_err());
    }
}
