//! The names of [named cursors](crate::named_cursor), and their keys.

use std::fmt;

use tally_types::{Action, Key, Op};

use crate::{AccountId, Invalid, keys};

/// The longest name, in bytes.
const MAX_NAME_BYTES: usize = 64;

/// What a cursor is kept under.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CursorName {
    /// The first account of the tenant whose name it is, if any.
    pub namespace: Option<AccountId>,
    text: String,
}

impl CursorName {
    /// Checks a name.
    pub fn new(text: &str, namespace: Option<AccountId>) -> Result<Self, Invalid> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        if !text.bytes().all(is_plain) || !(1..=MAX_NAME_BYTES).contains(&text.len()) {
            let problem = format!("must be 1 to {MAX_NAME_BYTES} letters, digits or -_.");
            return Err(Invalid::new("name", problem));
        }
        Ok(Self { namespace, text: text.into() })
    }

    /// The name within its namespace.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// The key of its row.
    pub fn key(&self) -> Key {
        let text = self.text.as_bytes();
        match self.namespace {
            None => Key::concat(&[&[keys::CURSOR_PREFIX], text]),
            Some(it) => Key::concat(&[&[keys::TENANT_CURSOR_PREFIX], &it.0.to_be_bytes(), text]),
        }
    }

    /// The inverse of [`Self::key`].
    pub fn of_key(key: &[u8]) -> Option<Self> {
        let (namespace, text) = match key.split_first()? {
            (&keys::CURSOR_PREFIX, text) => (None, text),
            (&keys::TENANT_CURSOR_PREFIX, rest) => {
                let (first, text) = rest.split_first_chunk()?;
                (Some(AccountId(u64::from_be_bytes(*first))), text)
            }
            _ => return None,
        };
        Self::new(str::from_utf8(text).ok()?, namespace).ok()
    }

    /// The name that `op` removes, if it does.
    pub fn removed_by(op: &Op) -> Option<Self> {
        (op.action == Action::Delete).then(|| Self::of_key(&op.key))?
    }
}

impl fmt::Display for CursorName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.text)?;
        self.namespace.map_or(Ok(()), |first| write!(f, " of tenant {first}"))
    }
}
