//! Opening accounts and reading their balances.

use std::{fmt, str::FromStr};

use tally_types::{
    Action, DataRequest, Expect, Head, Limits, Op, Refusal, Request, Response, Row, Timestamp,
    Value, When,
};

use crate::{AccountId, Difference, Error, Invalid, keys};

/// A code of three to eight capital letters or digits that starts with a letter, such as `USD` or
/// `USDC`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Currency([u8; 8]);

impl Currency {
    /// The default.
    pub const USD: Self = Self(*b"USD\0\0\0\0\0");

    #[inline]
    pub(crate) fn from_bytes(code: &[u8]) -> Option<Self> {
        // The usual length is known when compiled, which makes the copy cheaper.
        if let [a @ b'A'..=b'Z', b @ b'A'..=b'Z', c @ b'A'..=b'Z'] = *code {
            return Some(Self([a, b, c, 0, 0, 0, 0, 0]));
        }
        let mut padded = [0; 8];
        padded.get_mut(..code.len())?.copy_from_slice(code);
        let is_code = code.len() >= 3
            && code[0].is_ascii_uppercase()
            && code.iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        is_code.then_some(Self(padded))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        let padding = u64::from_le_bytes(self.0).leading_zeros() / 8;
        &self.0[..8 - padding as usize]
    }

    /// The code.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("a currency is ASCII")
    }
}

impl Default for Currency {
    fn default() -> Self {
        Self::USD
    }
}

impl FromStr for Currency {
    type Err = Invalid;

    fn from_str(code: &str) -> Result<Self, Invalid> {
        let problem = "must be a capital letter and 2 to 7 more or digits, such as USD or USDC";
        Self::from_bytes(code.as_bytes()).ok_or_else(|| Invalid::new("currency", problem))
    }
}

impl fmt::Display for Currency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for Currency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Whether an account takes part in transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// The account takes part in transfers.
    Open = 0,
    /// Transfers are declined until the account is unfrozen.
    Frozen = 1,
    /// Transfers are declined for good.
    Closed = 2,
}

impl State {
    /// The name that the HTTP and gRPC interfaces give it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Open => "open",
            Self::Frozen => "frozen",
            Self::Closed => "closed",
        }
    }
}

/// The value of an account's row. A leg expects the whole value, which tests the currency and the
/// state at once.
#[inline]
pub(crate) fn row_value(currency: Currency, state: State) -> Value {
    match currency.0 {
        // The usual length is known when compiled, which makes the copy cheaper.
        [a, b, c, 0, ..] => Value::new(&[a, b, c, state as u8]),
        _ => Value::concat(&[currency.as_bytes(), &[state as u8]]),
    }
}

/// Reads the value of an account's row.
#[inline]
pub fn parse_row_value(value: &[u8]) -> Result<(Currency, State), Error> {
    let (state, currency) = match value.split_last() {
        Some((0, currency)) => (State::Open, currency),
        Some((1, currency)) => (State::Frozen, currency),
        Some((2, currency)) => (State::Closed, currency),
        _ => return Err(Error::Unintelligible),
    };
    Ok((Currency::from_bytes(currency).ok_or(Error::Unintelligible)?, state))
}

/// An account to open, with a balance of zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewAccount {
    /// Its id.
    pub id: AccountId,
    /// Its currency, for good.
    pub currency: Currency,
    /// Whether its balance may fall below zero. Money enters the books from such accounts.
    pub allow_negative: bool,
}

/// The answer to opening an account: the account exists, on the terms that were asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Opened {
    /// A moment at which it existed: its opening, if `created`.
    pub timestamp: Timestamp,
    /// False if the account existed already, perhaps through a duplicate of this very request.
    pub created: bool,
    /// Its state then. An account that existed already may have been frozen, or closed.
    pub state: State,
}

impl NewAccount {
    /// An account in the default currency that cannot be overdrawn.
    pub fn new(id: AccountId) -> Self {
        Self { id, currency: Currency::USD, allow_negative: false }
    }

    fn minimum(&self) -> i64 {
        if self.allow_negative { i64::MIN } else { 0 }
    }

    pub(crate) fn op(&self) -> Op {
        let value = row_value(self.currency, State::Open);
        let action = Action::Put { value, minimum: self.minimum() };
        Op { key: keys::account(self.id), expect: Expect::Absent, action }
    }

    /// The request that opens it.
    pub fn request(&self) -> Request {
        DataRequest::Write(Box::new(self.op())).into()
    }

    /// Reads the answer to [`Self::request`].
    pub fn opened(&self, response: Response) -> Result<Opened, Error> {
        match response {
            Response::Written { timestamp, refusal: None } => {
                Ok(Opened { timestamp, created: true, state: State::Open })
            }
            Response::Written {
                timestamp,
                refusal: Some(Refusal::Mismatch { value, minimum }),
            } => {
                let (currency, state) = parse_row_value(&value)?;
                if currency != self.currency {
                    return Err(Error::IdConflict(Difference::Currency));
                }
                // A credit limit comes later, and is no part of the opening.
                if (minimum == i64::MIN) != self.allow_negative {
                    return Err(Error::IdConflict(Difference::AllowNegative));
                }
                Ok(Opened { timestamp, created: false, state })
            }
            _ => Err(Error::Unintelligible),
        }
    }
}

/// Something that was read, and the moment of which it is true.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AsOf<T> {
    /// It reflects exactly the commits at or before this timestamp.
    pub timestamp: Timestamp,
    /// What was read.
    pub value: T,
}

impl<T> AsOf<Option<T>> {
    /// What was found, and when, if anything was.
    pub fn transpose(self) -> Option<AsOf<T>> {
        Some(AsOf { timestamp: self.timestamp, value: self.value? })
    }
}

/// An account at some moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Account {
    /// Its id.
    pub id: AccountId,
    /// Its currency.
    pub currency: Currency,
    /// Whether its balance may fall below zero without limit.
    pub allow_negative: bool,
    /// Without `allow_negative`, how far below zero a debit or a hold may take what is available.
    pub credit_limit: i64,
    /// Whether it takes part in transfers.
    pub state: State,
    /// In minor units.
    pub balance: i64,
    /// The balance, less the holds in force.
    pub available: i64,
    /// Its limits.
    pub limits: Limits,
    /// If it has a daily limit, what has been debited today, since that limit was set.
    pub debited_today: Option<i64>,
}

impl Account {
    /// The request that reads an account.
    #[inline]
    pub fn request(id: AccountId, when: When) -> Request {
        DataRequest::Read { key: keys::account(id), when }.into()
    }

    /// Reads the answer to [`Self::request`]: `None` if the account did not exist.
    #[inline]
    pub fn from_response(id: AccountId, response: Response) -> Result<AsOf<Option<Self>>, Error> {
        let Response::Row { at, head } = response else { return Err(Error::Unintelligible) };
        Self::from_head(id, at, &head)
    }

    /// The same, for the fields of that answer.
    #[inline]
    pub fn from_head(
        id: AccountId,
        at: Timestamp,
        head: &Head,
    ) -> Result<AsOf<Option<Self>>, Error> {
        let Some(row) = &head.row else { return Ok(AsOf { timestamp: at, value: None }) };
        Ok(AsOf { timestamp: at, value: Some(Self::from_row(id, row, at)?) })
    }

    /// Reads an account's row as of `at`, which decides which of its holds have expired. It fails for a row that
    /// [needs an index](tally_types::Head::needs_index), which the client's reads provide.
    #[inline]
    pub fn from_row(id: AccountId, row: &Row, at: Timestamp) -> Result<Self, Error> {
        let (currency, state) = parse_row_value(&row.value)?;
        let limits = row.restraints().map(|it| it.limits).unwrap_or_default();
        Ok(Self {
            id,
            currency,
            allow_negative: row.minimum == i64::MIN,
            credit_limit: row.minimum.checked_neg().unwrap_or(0),
            state,
            balance: row.total,
            available: row
                .unreserved(at)
                .and_then(|it| it.try_into().ok())
                .ok_or(Error::Unintelligible)?,
            limits,
            debited_today: limits
                .daily_debits
                .and(row.restraints())
                .map(|it| it.debited(at).try_into().unwrap_or(i64::MAX)),
        })
    }
}
