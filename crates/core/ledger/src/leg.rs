//! Legs, and the rules that those of one transfer must keep.

use smallvec::SmallVec;
use tally_types::{Action, Expect, Op};

use crate::{AccountId, Currency, Invalid, State, keys, row_value};

/// The most legs that a transfer can have.
pub const MAX_LEGS: usize = 4096;

/// One account's part in a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leg {
    /// The account.
    pub account: AccountId,
    /// In minor units; negative for a debit.
    pub amount: i64,
    /// Must be the account's.
    pub currency: Currency,
}

impl Leg {
    /// A leg in the default currency.
    pub fn new(account: AccountId, amount: i64) -> Self {
        Self { account, amount, currency: Currency::USD }
    }

    pub(crate) fn canonical_place(&self) -> (bool, AccountId, i64) {
        (self.amount >= 0, self.account, self.amount)
    }

    #[inline]
    pub(crate) fn op(&self) -> Op {
        self.doing(Action::Add(self.amount))
    }

    /// An operation that needs the account open, and in this currency.
    #[inline]
    pub(crate) fn doing(&self, action: Action) -> Op {
        Op {
            key: keys::account(self.account),
            expect: Expect::Value(row_value(self.currency, State::Open)),
            action,
        }
    }

    /// As [`Self::doing`], but the account may be frozen.
    pub(crate) fn forcing(&self, action: Action) -> Op {
        let values = [State::Open, State::Frozen].map(|state| row_value(self.currency, state));
        Op { key: keys::account(self.account), expect: Expect::Either(values.into()), action }
    }
}

pub(crate) type Legs = SmallVec<[Leg; 3]>;

/// Checks the rules, and returns whether an account is in several legs.
pub(crate) fn check(legs: &[Leg]) -> Result<bool, Invalid> {
    if !(2..=MAX_LEGS).contains(&legs.len()) {
        return Err(Invalid::new("legs", format!("there must be 2 to {MAX_LEGS}")));
    }

    if let [one, other] = legs
        && one.account != other.account
        && one.currency == other.currency
        && one.amount.checked_add(other.amount) == Some(0)
    {
        return Ok(false);
    }
    let mut sorted = Legs::from_slice(legs);
    sorted.sort_unstable_by_key(|leg| leg.account);
    let has_repeats = sorted.windows(2).any(|pair| pair[0].account == pair[1].account);
    if has_repeats {
        let mut accounts = sorted.chunk_by(|a, b| a.account == b.account);
        accounts.try_for_each(|own| check_account(own, legs))?;
    }

    sorted.sort_unstable_by_key(|leg| leg.currency);
    for group in sorted.chunk_by(|a, b| a.currency == b.currency) {
        let sum: i128 = group.iter().map(|leg| i128::from(leg.amount)).sum();
        if sum != 0 {
            let problem = format!("the {} amounts sum to {sum}, not zero", group[0].currency);
            return Err(Invalid::new("legs", problem));
        }
    }
    Ok(has_repeats)
}

/// Checks the legs that one account has among `all`.
#[cold]
fn check_account(own: &[Leg], all: &[Leg]) -> Result<(), Invalid> {
    let Leg { account, currency, .. } = own[0];
    let sum = |part: fn(i64, i64) -> i64| {
        own.iter().try_fold(0, |sum, leg| part(leg.amount, 0).checked_add(sum))
    };
    let problem = if own.len() == all.len() {
        "is in every leg"
    } else if own.iter().any(|leg| leg.currency != currency) {
        "is given two currencies"
    } else if sum(i64::min).and(sum(i64::max)).is_none() {
        "is moved by more than 64 bits"
    } else {
        return Ok(());
    };
    let index = all.iter().rposition(|leg| leg.account == account).unwrap_or_default();
    Err(Invalid::new(format!("legs[{index}].account"), format!("account {account} {problem}")))
}
