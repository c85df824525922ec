//! Accounts' own names.
//!
//! A name is an entry of a unique secondary index: a row that holds the account's number, and that the
//! account's [`Opening`](crate::Opening) writes. It never changes, so whoever has seen it may keep it
//! for good. Transfers are stored by number, and a name costs them nothing.

use tally_types::{Head, Key, Position, Span, Value};

use crate::{AccountId, AccountName, Error, Invalid, ids::check_label, keys};

/// An entry of the index of names.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NameEntry {
    /// The name.
    pub name: AccountName,
    /// The [namespace](keys::name) in which it is unique.
    pub namespace: Option<AccountId>,
    /// The account that has it.
    pub account: AccountId,
}

impl NameEntry {
    /// Reads the rows that a scan of the index found.
    pub fn from_rows(rows: &[(Key, Head)]) -> Result<Vec<Self>, Error> {
        rows.iter().map(|(key, head)| Self::from_row(key, head)).collect()
    }

    fn from_row(key: &[u8], head: &Head) -> Result<Self, Error> {
        let (name, namespace) = keys::parse_name(key).ok_or(Error::Unintelligible)?;
        Ok(Self { name, namespace, account: Self::account_in(head)?.ok_or(Error::Unintelligible)? })
    }

    /// The account that a name's row holds, if the row exists.
    pub fn account_in(head: &Head) -> Result<Option<AccountId>, Error> {
        let Some(row) = &head.row else { return Ok(None) };
        let number = row.value[..].try_into().or(Err(Error::Unintelligible))?;
        Ok(Some(AccountId(u64::from_be_bytes(number))))
    }

    pub(crate) fn value_of(account: AccountId) -> Value {
        Value::new(&account.0.to_be_bytes())
    }

    /// The cursor of a list that goes on with this entry. It needs no escaping in a URL.
    pub fn cursor(&self) -> String {
        hex::encode(&*keys::name(self.name.as_str(), self.namespace))
    }

    /// The entries whose names start with `prefix`, from the one with this `cursor` on.
    pub fn span(prefix: &str, cursor: Option<&str>) -> Result<Span, Invalid> {
        if !prefix.is_empty() {
            check_label("prefix", prefix)?;
        }
        let all = keys::names_starting(prefix);
        let Some(cursor) = cursor else { return Ok(all) };
        match hex::decode(cursor) {
            Ok(key) if keys::parse_name(&key).is_some() && all.contains_key(&key) => {
                Ok(Span { start: Position::of(Key::new(&key)), end: all.end })
            }
            _ => Err(Invalid::new("cursor", "must be the `next` of a page with the same prefix")),
        }
    }
}
