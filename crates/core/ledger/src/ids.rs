//! The names by which things are found in the books: numbers and names of accounts, ids and references of transfers.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};
use tally_types::SmallBytes;

use crate::Invalid;

/// The longest transfer id, in bytes.
pub const MAX_ID_BYTES: usize = 128;

/// Names an account. The client chooses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountId(pub u64);

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The user's own name for an account, such as `customer/7f3a/usd`. Names are compared byte for byte.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct AccountName(String);

impl AccountName {
    /// The name as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for AccountName {
    type Error = Invalid;

    /// Takes any text of 1 to [`MAX_ID_BYTES`] bytes that has no control characters.
    fn try_from(text: String) -> Result<Self, Invalid> {
        check_label("name", &text).map(|()| Self(text))
    }
}

impl FromStr for AccountName {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for AccountName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Checks text that users choose, and that goes into the key of an index.
pub(crate) fn check_label(field: &str, text: &str) -> Result<(), Invalid> {
    if !(1..=MAX_ID_BYTES).contains(&text.len()) {
        return Err(Invalid::new(field, format!("must be 1 to {MAX_ID_BYTES} bytes long")));
    }
    if text.contains(char::is_control) {
        return Err(Invalid::new(field, "must have no control characters"));
    }
    Ok(())
}

/// A transfer's idempotency key, which the client chooses. It is unique among the transfers and
/// holds that debit an account.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TransferId(SmallBytes<38>);

impl TransferId {
    /// Takes any text of 1 to [`MAX_ID_BYTES`] bytes.
    pub fn new(id: &str) -> Result<Self, Invalid> {
        if !(1..=MAX_ID_BYTES).contains(&id.len()) {
            return Err(Invalid::new("id", format!("must be 1 to {MAX_ID_BYTES} bytes long")));
        }
        Ok(Self(SmallBytes::new(id.as_bytes())))
    }

    /// The id as text.
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("an id is made from text")
    }

    /// The id as bytes.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl TryFrom<String> for TransferId {
    type Error = Invalid;

    fn try_from(id: String) -> Result<Self, Invalid> {
        Self::new(&id)
    }
}

impl From<TransferId> for String {
    fn from(id: TransferId) -> Self {
        id.as_str().into()
    }
}

impl fmt::Display for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for TransferId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

/// The identity of a transfer or a hold.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransferKey {
    /// The debited account with the lowest number. In a look-up, any debited account will do.
    pub payer: AccountId,
    /// Unique among that account's.
    pub id: TransferId,
}

/// A name for a transfer or a hold that is unique in the whole ledger, such as an order's number.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Reference(String);

impl Reference {
    /// Takes any text of 1 to [`MAX_ID_BYTES`] bytes.
    pub fn new(text: &str) -> Result<Self, Invalid> {
        text.to_owned().try_into()
    }

    /// The reference as text.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Reference {
    type Error = Invalid;

    fn try_from(text: String) -> Result<Self, Invalid> {
        match text.len() {
            1..=MAX_ID_BYTES => Ok(Self(text)),
            _ => Err(Invalid::new("reference", format!("must be 1 to {MAX_ID_BYTES} bytes long"))),
        }
    }
}

impl fmt::Display for Reference {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&self.0)
    }
}
